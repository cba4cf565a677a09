package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/storage/store"
)

// Freeze returns once every shard has committed an entry after which it records no request.
func (c *Cluster) Freeze(ctx context.Context) error { return c.switchAll(ctx, store.Freeze) }

// Thaw lets every shard take writes again. It refuses a cluster that lacks its restore, which
// would stay closed. With withoutRestore it opens shards that await one as they are, which is empty.
func (c *Cluster) Thaw(ctx context.Context, withoutRestore bool) error {
	if !withoutRestore {
		if err := c.checkRestored(ctx); err != nil {
			return err
		}
		return c.switchAll(ctx, store.Thaw)
	}
	// One empty shard that is opened would spoil a restore that has begun on others.
	access, err := c.Probe(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(access, cluster.Restoring) {
		return errRestoring
	}
	return c.switchAll(ctx, store.OpenEmpty)
}

var (
	errRestoring     = errors.New("the cluster is closed until its restore has finished: run the same `catena restore` again")
	errAwaitsRestore = errors.New("the cluster is closed until it is restored: run `catena restore`, or open its empty shards for good with --without-restore")
)

// checkRestored asks only the shards that the status calls closed, so that one which is unavailable keeps no other frozen.
func (c *Cluster) checkRestored(ctx context.Context) error {
	client := c.network.HTTPClient()
	defer client.CloseIdleConnections()
	shards := c.newest().Shards
	access := make([]cluster.Access, len(shards))
	err := parallel.Do(ctx, len(shards), shardsAtOnce, func(ctx context.Context, i int) error {
		var origin restoreAnswer
		if shard := cluster.ShardID(i); shards[i].Access.LacksRestore() && c.post(ctx, client, shard, nil, &origin) == nil {
			access[i] = origin.Access(c.Settings.Closes(shard))
		}
		return nil
	})
	return cmp.Or(err, whyClosed(access))
}

// whyClosed is nil unless a shard lacks its restore.
func whyClosed(access []cluster.Access) error {
	switch {
	case slices.Contains(access, cluster.Restoring):
		return errRestoring
	case slices.Contains(access, cluster.AwaitsRestore):
		return errAwaitsRestore
	}
	return nil
}

// switchAll also finds the shards that the command's status lacked. A frozen shard releases no range, so its answer names all that have had one from it.
func (c *Cluster) switchAll(ctx context.Context, kind store.SwitchKind) error {
	return c.untilAllKnown(func() (int, error) { return c.switchKnown(ctx, kind) })
}

// switchKnown returns the number of shards, going by their range tables.
func (c *Cluster) switchKnown(ctx context.Context, kind store.SwitchKind) (int, error) {
	access, named := make([]cluster.Access, c.Shards), make([]int, c.Shards)
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var before, after restoreAnswer
		if err := c.post(ctx, client, shard, nil, &before); err != nil {
			return err
		}
		// A shard that a thaw would leave closed keeps its freeze, for the time after its restore.
		if access[shard] = before.Access(c.Settings.Closes(shard)); kind == store.Thaw && access[shard].LacksRestore() {
			return nil
		}
		step := &store.Switch{Kind: kind, After: before.Switches}
		if err := c.post(ctx, client, shard, store.EncodeStep(step, time.Now()), &after); err != nil {
			return err
		}
		if after.Frozen != (kind == store.Freeze) || kind == store.OpenEmpty && after.Stage == store.Empty {
			return errors.New("another freeze or thaw is under way")
		}
		named[shard] = after.Shards
		return nil
	})
	if err == nil {
		err = c.checkSwitched(ctx, kind, access)
	}
	if err != nil {
		return 0, fmt.Errorf("%w\nSome shards may be frozen and others not. Run `catena freeze` or `catena thaw` again", err)
	} else if closed := whyClosed(access); kind == store.Thaw && closed != nil {
		return 0, fmt.Errorf("%w\nAny shards that are not closed have been thawed", closed)
	}
	return slices.Max(named), nil
}

// checkSwitched comes after all shards have switched. So a freeze and a thaw that both pass it came in one order on every shard.
func (c *Cluster) checkSwitched(ctx context.Context, kind store.SwitchKind, before []cluster.Access) error {
	return c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		if kind == store.Thaw && before[shard].LacksRestore() {
			return nil
		}
		var now restoreAnswer
		err := c.post(ctx, client, shard, nil, &now)
		if err == nil && now.Frozen != (kind == store.Freeze) {
			return final{errors.New("another freeze or thaw has undone this one")}
		}
		return err
	})
}

// Probe commits an empty entry on each shard, which leaves a new cluster fit for a restore, and returns each one's access.
func (c *Cluster) Probe(ctx context.Context) ([]cluster.Access, error) {
	access := make([]cluster.Access, c.Shards)
	return access, c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var origin restoreAnswer
		err := c.post(ctx, client, shard, nil, &origin)
		access[shard] = origin.Access(c.Settings.Closes(shard))
		return err
	})
}

// eachShard makes rounds of attempts on all shards that are not done, so that those which are unavailable keep no other from its turn.
func (c *Cluster) eachShard(ctx context.Context, attempt func(context.Context, *http.Client, cluster.ShardID) error) error {
	client := c.network.HTTPClient()
	defer client.CloseIdleConnections()
	done := make([]bool, c.Shards)
	return c.persist(ctx, func() error {
		failures := make([]error, len(done))
		err := parallel.Do(ctx, len(done), shardsAtOnce, func(ctx context.Context, i int) error {
			if done[i] {
				return nil
			}
			if err := attempt(ctx, client, cluster.ShardID(i)); err != nil {
				failures[i] = fmt.Errorf("shard %d: %w", i, err)
			}
			done[i] = failures[i] == nil
			return nil
		})
		return cmp.Or(err, cmp.Or(failures...))
	})
}
