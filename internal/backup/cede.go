package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store"
)

// A cluster cedes its place to a standby by an entry in each shard's log. It then serves no call until an operator takes it back.

func (c *Cluster) mayCede() error {
	return c.newest().Level.Allows("ceding to a standby", release.Level3)
}

// cede makes final the freezes that the inquiry saw. It fails if any shard may have taken a write since.
func (c rival) cede(ctx context.Context, notes io.Writer) error {
	if c.mayCede() != nil || len(c.frozen) == 0 {
		return nil
	}
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		seen, frozen := c.frozen[shard]
		if !frozen || seen.Ceded {
			return nil
		}
		now := seen
		if err := c.switchShard(ctx, client, shard, store.Cede, &now); err != nil {
			return err
		} else if !now.Ceded || now.Switches != seen.Switches+1 {
			return finalErr(errors.New("it has been thawed or frozen anew since this command looked"))
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("cluster %s has not ceded its place: %w\nSome of its shards may serve no call. Run this command again, or give the promotion up with `catena thaw --take-back` there", c.ID, err)
	}
	fmt.Fprintf(notes, "cluster %s has ceded its place: %d of its %d shards serve no call until `catena thaw --take-back`\n", c.ID, len(c.frozen), c.Shards)
	return nil
}

var (
	errHasCeded  = errors.New("this cluster has ceded its place, and serves no call; retire it, or if it is to go on, stop the other for good, run `catena thaw --take-back`, and archive it into a new target")
	errTakenBack = errors.New("this cluster has been taken back since, and needs a new target")
)

// cedeAfter is for the command of an archive that was closed at a time of this cluster's. It returns what has come of it, which is never nil.
//
// A service may start that command again and again, so an operator's word since that time must stand.
func (c *Cluster) cedeAfter(ctx context.Context, closed int64) error {
	const byHand = "this cluster may still take writes, so freeze and retire it, or if it is to go on, stop the other for good and archive this one into a new target"
	if err := c.mayCede(); err != nil {
		return fmt.Errorf("%s: %w", byHand, err)
	}
	isTakenBack := func(o store.Origin) bool { return o.TakenBack != 0 && int64(o.TakenBack) >= closed }
	// A shard that was added since has no such time of its own.
	for _, origin := range c.glance(ctx) {
		if isTakenBack(origin) {
			return errTakenBack
		}
	}
	err := c.untilAllKnown(func() (int, error) {
		named := make([]int, c.Shards)
		err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
			var now restoreAnswer
			err := c.post(ctx, client, shard, nil, &now)
			if err == nil && !now.Ceded && isTakenBack(now.Origin) {
				return finalErr(errTakenBack)
			} else if err == nil && !now.Ceded {
				err = c.switchShard(ctx, client, shard, store.Cede, &now)
			}
			if named[shard] = now.Shards; err == nil && !now.Ceded {
				return errSwitching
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
