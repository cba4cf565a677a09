package take

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store"
)

var (
	errHasCeded  = errors.New("this cluster has ceded its place, and serves no call; retire it, or if it is to go on, stop the other for good, run `catena thaw --take-back`, and archive it into a new target")
	errTakenBack = errors.New("this cluster has been taken back since, and needs a new target")
)

// cedeAfter is for the command of an archive that was closed at a time of this cluster's. It returns what has come of it, which is never nil.
//
// A service may start that command again and again, so an operator's word since that time must stand.
func cedeAfter(ctx context.Context, c *control.Cluster, closed int64) error {
	const byHand = "this cluster may still take writes, so freeze and retire it, or if it is to go on, stop the other for good and archive this one into a new target"
	if err := c.MayCede(); err != nil {
		return fmt.Errorf("%s: %w", byHand, err)
	}
	isTakenBack := func(o store.Origin) bool { return o.TakenBack != 0 && int64(o.TakenBack) >= closed }
	// A shard that was added since has no such time of its own.
	for _, origin := range c.Glance(ctx) {
		if isTakenBack(origin) {
			return errTakenBack
		}
	}
	err := c.UntilAllKnown(func() (int, error) {
		named := make([]int, c.Shards)
		err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
			var now protocol.RestoreAnswer
			err := c.Post(ctx, client, shard, nil, &now)
			if err == nil && !now.Ceded && isTakenBack(now.Origin) {
				return retry.Final(errTakenBack)
			} else if err == nil && !now.Ceded {
				err = c.SwitchShard(ctx, client, shard, store.Cede, &now)
			}
			if named[shard] = now.Shards; err == nil && !now.Ceded {
				return control.ErrSwitching
			}
			return err
		})
		return slices.Max(named), err
	})
	if err != nil {
		return fmt.Errorf("%s: not all shards have ceded: %w", byHand, err)
	}
	return errHasCeded
}
