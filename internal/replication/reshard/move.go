package reshard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
)

// mayMove returns what speaks against a further move.
func (c *Command) mayMove(ctx context.Context, view *admin.Overview) error {
	if err := c.checkUnrestricted(ctx, view); err != nil {
		return err
	}
	if view.Status.WithAccess(cluster.Surveying) > 0 {
		return errors.New("a shard that may have lost entries is comparing its ranges with the others'")
	}
	return nil
}

var errRestricted = errors.New("no range moves while the cluster is frozen, or waits for a restore")

// checkUnrestricted asks the shards that the status calls restricted. The status lags behind
// a thaw or a restore, and a head that has restarted first reports what its database had.
func (c *Command) checkUnrestricted(ctx context.Context, view *admin.Overview) error {
	if view.Status.Restriction() == cluster.Unrestricted {
		return nil
	}
	shards := view.Status.Shards
	silences := make([]error, len(shards))
	err := parallel.Do(ctx, len(shards), quota.OpenFiles().Questions(), func(ctx context.Context, i int) error {
		if reported := shards[i].Access; !reported.IsFrozen() && !reported.LacksRestore() {
			return nil
		}
		status, err := c.tell(ctx, view, cluster.ShardID(i), replica.MoveOrder{})
		if err != nil {
			silences[i] = fmt.Errorf("a shard that was frozen, or waited for a restore, does not say whether it is open now: %w", err)
		} else if !status.TellsAccess || status.Access != cluster.Unrestricted {
			return final{errRestricted}
		}
		return nil
	})
	return cmp.Or(err, cmp.Or(silences...))
}

// prepare has the service add the shards that the moves need.
func (c *Command) prepare(ctx context.Context, moves []Move) error {
	needed := int(slices.MaxFunc(moves, func(a, b Move) int { return cmp.Compare(a.To, b.To) }).To) + 1
	if needed > cluster.MaxShards {
		return fmt.Errorf("a cluster has at most %d shards, and this needs %d", cluster.MaxShards, needed)
	}
	var firstRefused time.Time
	return c.persist(ctx, func() error {
		view, err := c.overview(ctx)
		if err != nil {
			return err
		}
		if err := c.mayMove(ctx, view); err != nil {
			return err
		}
		if err := checkMemory(view, needed); err != nil {
			return final{err}
		}
		if err = c.Operator.Call(ctx, admin.AddShardsPath, admin.Request{Shards: needed}); transport.Refused(err) {
			// The service goes by reports, which may be older than the heads' answers.
			if firstRefused = cmp.Or(firstRefused, time.Now()); time.Since(firstRefused) > reportsWithin {
				return final{err}
			}
		}
		return err
	})
}

// errGivenUp is part of the error of a range that was copied too often.
var errGivenUp = errors.New("given up")

// move gives its order again whenever the source's head does not have it. It leaves an outdated move to the next plan.
func (c *Command) move(ctx context.Context, m Move) error {
	var last store.MoveStatus
	var givenUp int
	part := cluster.Ownership{HashRange: m.HashRange, Shard: m.To}
	err := c.persist(ctx, func() error {
		view, err := c.overview(ctx)
		if err != nil {
			return err
		}
		var o replica.MoveOrder
		obstacle := c.mayMove(ctx, view)
		if shards := view.Status.Shards; last.Sending == nil && obstacle == nil && (int(m.To) >= len(shards) || len(shards[m.To].Members) == 0) {
			return fmt.Errorf("shard %d has no chain yet", m.To)
		}
		if last.Sending == nil && obstacle == nil {
			if err := c.checkFit(ctx, view, m); err != nil {
				return err
			}
			o.Begin = &part
		} else if obstacle != nil {
			o.Cancel = true
		}
		status, err := c.tell(ctx, view, m.From, o)
		if err != nil {
			return err
		}
		if sent := status.Sent - last.Sent; sent > 0 {
			c.advance(func(p *Progress) { p.Bytes += sent })
		}
		if last.Sent > 0 && status.Sending == nil && status.Obstacle != "" && obstacle == nil {
			givenUp++
		}
		last = status
		left := ownersBy(view, &status).RangesOf(m.From, m.HashRange)
		switch {
		case status.Sending == nil && width(left...) < width(m.HashRange)/2:
			c.advance(func(p *Progress) { p.Moved++ })
			return nil
		case obstacle != nil:
			return obstacle
		case givenUp == mostCopies:
			return final{fmt.Errorf("the copy from shard %d to shard %d was %w %d times: %s", m.From, m.To, errGivenUp, givenUp, status.Obstacle)}
		case status.Obstacle != "" && c.isOutdated(ctx, view, m, &status):
			if status.Sending != nil && *status.Sending == part {
				c.cancel(ctx, m)
			}
			return nil
		case status.Obstacle != "":
			return fmt.Errorf("the move from shard %d to shard %d: %s", m.From, m.To, status.Obstacle)
		}
		return errUnderWay
	})
	if err != nil {
		c.cancel(ctx, m)
	}
	return err
}

// isOutdated reports whether another command has taken a part of the range, or has isolated a partition in the target.
func (c *Command) isOutdated(ctx context.Context, view *admin.Overview, m Move, source *store.MoveStatus) bool {
	var owned []cluster.Ownership
	for _, r := range ownersBy(view, source).RangesOf(m.From, m.HashRange) {
		owned = append(owned, cluster.Ownership{HashRange: r, Shard: m.From})
	}
	if gone, _ := cluster.Unowned(owned, m.HashRange); len(gone) > 0 {
		return source.Sending == nil
	}
	target, err := c.tell(ctx, view, m.To, replica.MoveOrder{})
	return err == nil && cluster.IsOneHash(ownersBy(view, &target).RangesOf(m.To, cluster.AllHashes))
}

// cancel is only a courtesy: a move that it does not reach ends by itself, and does no harm.
func (c *Command) cancel(ctx context.Context, m Move) {
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), orderTimeout)
	defer stop()
	if view, err := c.overview(ctx); err == nil {
		_, _ = c.tell(ctx, view, m.From, replica.MoveOrder{Cancel: true})
	}
}
