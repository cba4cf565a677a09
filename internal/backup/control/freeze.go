package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// Freeze returns once every shard has committed an entry after which it records no request, and the membership service has stored that.
func (c *Cluster) Freeze(ctx context.Context) error { return c.switchAll(ctx, record.Freeze, nil) }

// Thawing says which closed shards a thaw opens, beside the frozen ones.
type Thawing struct {
	// WithoutRestore opens those that await a restore as they are, which is empty.
	WithoutRestore bool
	// TakeBack gives up every promotion that the cluster is seen to have ceded to. It fails if there has never been one.
	TakeBack bool
	// WithoutArchiver opens those that wait to hear whether a standby has been promoted.
	WithoutArchiver bool
}

// Thaw lets every shard take writes again. It refuses a cluster that would stay closed.
func (c *Cluster) Thaw(ctx context.Context, how Thawing) error {
	seen := c.glance(ctx)
	known := c.cessionsIn(seen)
	var takeBack cluster.Cessions
	switch {
	case how.TakeBack && len(known) == 0:
		return errNotCeded
	case how.TakeBack:
		takeBack = known.TakenBack()
	case known.Ceded():
		return errCeded
	}
	if how.WithoutArchiver && !c.Newest().Current {
		return errors.New("only the membership service can end the wait for an archiver, and it has no quorum")
	} else if how.WithoutArchiver || how.TakeBack && known.Ceded() && c.Newest().Current {
		// The archive of a promotion is closed for good.
		if err := c.ForgetStandbys(ctx, ""); err != nil {
			return err
		}
	}
	var access []cluster.Access
	for shard, origin := range seen {
		access = append(access, origin.Access(c.Settings.Closes(shard)))
	}
	if !how.WithoutRestore {
		if err := whyClosed(access); err != nil {
			return err
		}
		return c.switchAll(ctx, record.Thaw, takeBack)
	}
	// One empty shard that is opened would spoil a restore that has begun on others.
	access, err := c.Probe(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(access, cluster.Restoring) {
		return errRestoring
	}
	return c.switchAll(ctx, record.OpenEmpty, takeBack)
}

var (
	errCeded = errors.New("a standby has been promoted in this cluster's place, and a thaw would leave two clusters that take writes; " +
		"if this one is to go on, stop the other for good, and add --take-back")
	errNotCeded = errors.New("this cluster is not known to have ceded to a standby, so there is nothing to take back, and a plain `catena thaw` opens it. " +
		"If a standby was promoted all the same, stop it for good, and also the closed archive's `catena backup --follow`, which would have this cluster cede")
	errSwitching     = errors.New("another freeze or thaw is under way")
	errRestoring     = errors.New("the cluster is closed until its restore has finished: run the same `catena restore` again")
	errAwaitsRestore = errors.New("the cluster is closed until it is restored: run `catena restore`, or open its empty shards for good with --without-restore")
)

// glanceFor is how long shards that hang can keep a command from the others.
const glanceFor = 2 * time.Second

// glance returns the origins of the shards that answer at once.
func (c *Cluster) glance(ctx context.Context) map[cluster.ShardID]record.Origin {
	client := c.Network.HTTPClient()
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, glanceFor)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	seen := map[cluster.ShardID]record.Origin{}
	for _, shard := range c.AllShards() {
		asking.Go(func() {
			var answer protocol.RestoreAnswer
			if c.Post(ctx, client, shard, nil, &answer) == nil {
				mu.Lock()
				defer mu.Unlock()
				seen[shard] = answer.Origin
			}
		})
	}
	asking.Wait()
	return seen
}

// SwitchShard has a shard take a switch, unless another has come since its answer. It replaces that answer.
func (c *Cluster) SwitchShard(ctx context.Context, client *http.Client, shard cluster.ShardID, to record.Switch, answer *protocol.RestoreAnswer) error {
	to.After = answer.Switches
	step := record.EncodeStep(&to, time.Now())
	*answer = protocol.RestoreAnswer{}
	return c.Post(ctx, client, shard, step, answer)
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
func (c *Cluster) switchAll(ctx context.Context, kind record.SwitchKind, takeBack cluster.Cessions) error {
	return c.UntilAllKnown(func() (int, error) { return c.switchKnown(ctx, kind, takeBack) })
}

// switchKnown returns the number of shards, going by their range tables.
func (c *Cluster) switchKnown(ctx context.Context, kind record.SwitchKind, takeBack cluster.Cessions) (int, error) {
	access, named := make([]cluster.Access, c.Shards), make([]int, c.Shards)
	switches := make([]uint64, c.Shards)
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var now protocol.RestoreAnswer
		if err := c.Post(ctx, client, shard, nil, &now); err != nil {
			return err
		}
		if err := c.noteCessions(ctx, client, shard, takeBack, &now); err != nil {
			return err
		}
		// A shard that a thaw would leave closed keeps its freeze, for the time after its restore.
		if access[shard] = now.Access(c.Settings.Closes(shard)); kind == record.Thaw && access[shard].LacksRestore() {
			return nil
		} else if now.Cessions.Ceded() && kind != record.Freeze {
			return retry.Final(errCeded)
		}
		if err := c.SwitchShard(ctx, client, shard, record.Switch{Kind: kind}, &now); err != nil {
			return err
		}
		if now.Frozen != (kind == record.Freeze) || kind == record.OpenEmpty && now.Stage == record.Empty {
			return errSwitching
		}
		named[shard], switches[shard] = now.Shards, now.Switches
		return nil
	})
	if err == nil {
		err = c.checkSwitched(ctx, kind, access)
	}
	if err != nil {
		return 0, fmt.Errorf("%w\nSome shards may be frozen and others not. Run `catena freeze` or `catena thaw` again", err)
	} else if closed := whyClosed(access); kind == record.Thaw && closed != nil {
		return 0, fmt.Errorf("%w\nAny shards that are not closed have been thawed", closed)
	} else if kind == record.Freeze {
		if err := c.awaitStored(ctx, func(s admin.Shard) bool { return hasFreeze(s, switches) }); err != nil {
			return 0, fmt.Errorf("the shards are frozen, but %w; run `catena freeze` again", err)
		}
	}
	return slices.Max(named), nil
}

// hasFreeze goes by the last switch alone if the status has no count, as that of release 0.8.0.
func hasFreeze(s admin.Shard, switches []uint64) bool {
	return int(s.ID) >= len(switches) || s.Switches >= max(switches[s.ID], 1) || s.Switches == 0 && s.LastFrozen
}

// ErrNotStored is for a freeze or a cession that only the shards' logs have.
var ErrNotStored = errors.New("the membership service has not stored that, so a shard that lost its disks would serve again")

// awaitStored returns once the service has stored something for every shard.
func (c *Cluster) awaitStored(ctx context.Context, stored func(admin.Shard) bool) error {
	return c.Persist(ctx, func() error {
		_, _ = c.renew(ctx) // An older status shows no more than is stored.
		if slices.ContainsFunc(c.Newest().Shards, func(s admin.Shard) bool { return !stored(s) }) {
			return ErrNotStored
		}
		return nil
	})
}

// checkSwitched comes after all shards have switched. So a freeze and a thaw that both pass it came in one order on every shard.
func (c *Cluster) checkSwitched(ctx context.Context, kind record.SwitchKind, before []cluster.Access) error {
	return c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		if kind == record.Thaw && before[shard].LacksRestore() {
			return nil
		}
		var now protocol.RestoreAnswer
		err := c.Post(ctx, client, shard, nil, &now)
		if err == nil && now.Frozen != (kind == record.Freeze) {
			return retry.Final(errors.New("another freeze or thaw has undone this one"))
		}
		return err
	})
}

// Probe commits an empty entry on each shard, which leaves a new cluster fit for a restore, and returns each one's access.
func (c *Cluster) Probe(ctx context.Context) ([]cluster.Access, error) {
	access := make([]cluster.Access, c.Shards)
	return access, c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var origin protocol.RestoreAnswer
		err := c.Post(ctx, client, shard, nil, &origin)
		access[shard] = origin.Access(c.Settings.Closes(shard))
		return err
	})
}

// EachShard makes rounds of attempts on all shards that are not done, so that those which are unavailable keep no other from its turn.
func (c *Cluster) EachShard(ctx context.Context, attempt func(context.Context, *http.Client, cluster.ShardID) error) error {
	client := c.Network.HTTPClient()
	defer client.CloseIdleConnections()
	done := make([]bool, c.Shards)
	return c.Persist(ctx, func() error {
		failures := make([]error, len(done))
		err := parallel.Do(ctx, len(done), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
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
