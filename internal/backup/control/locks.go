package control

import (
	"errors"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
)

// ErrNoLocks is for a head whose answer lacks the shard's locks.
var ErrNoLocks = errors.New("its head has not heard of the upgrade yet")

// OnShard adds the shard's number to an error, if there is one.
func OnShard(shard cluster.ShardID, err error) error {
	if err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	return nil
}
