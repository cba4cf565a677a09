package control

import (
	"errors"
	"fmt"

	"example.com/catena/internal/base/cluster"
)

var ErrNoLocks = errors.New("its head has not heard of the upgrade yet")

func OnShard(shard cluster.ShardID, err error) error {
	if err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	return nil
}
