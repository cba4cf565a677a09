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
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
)

type datedView struct {
	*admin.Overview
	until time.Time
}

// overview goes on with the last one while there is no other, since moves that have begun need no membership service.
// Only one caller waits for a new one, which takes long if any node is silent.
func (c *Command) overview(ctx context.Context) (*admin.Overview, error) {
	last := c.view.Load()
	if last != nil {
		if time.Now().Before(last.until) || !c.viewing.TryLock() {
			return last.Overview, nil
		}
		defer c.viewing.Unlock()
	}
	view, err := c.Operator.Overview(ctx)
	if err == nil && len(view.Status.Shards) == 0 {
		err = errors.New("the cluster has no shards yet")
	}
	if err != nil && last == nil {
		return nil, final{err}
	} else if err != nil {
		view = last.Overview
	}
	c.view.Store(&datedView{view, time.Now().Add(max(viewLasts, time.Duration(len(view.Status.Nodes))*viewLastsPerNode))})
	return view, nil
}

func (c *Command) tell(ctx context.Context, view *admin.Overview, shard cluster.ShardID, o replica.MoveOrder) (status store.MoveStatus, err error) {
	if int(shard) >= len(view.Status.Shards) || view.Status.HeadAddress(shard) == "" {
		return status, fmt.Errorf("shard %d has no head", shard)
	}
	if err = c.Operator.Post(ctx, view.Status.Cluster, view.Status.HeadAddress(shard), path, orderTimeout, order{shard, o}, &status); err == nil {
		return status, nil
	}
	if err = fmt.Errorf("shard %d: %w", shard, err); !admin.Passing(err) {
		return status, final{err}
	}
	return status, err
}

// teller is a way to deal with a head that does not answer. Among thousands, some head is always changing or starved.
type teller func(context.Context, cluster.ShardID, replica.MoveOrder) (answer, error)

type answer struct {
	store.MoveStatus
	// recalled says that the head was silent.
	recalled bool
}

func ownersBy(view *admin.Overview, s *store.MoveStatus) cluster.Owners {
	return cluster.Owners{Founders: view.Status.Settings.Shards, Moved: s.Ranges}
}

// insist repeats an order until the shard answers.
func (c *Command) insist(ctx context.Context, shard cluster.ShardID, o replica.MoveOrder) (status answer, err error) {
	err = c.persist(ctx, func() error {
		view, err := c.overview(ctx)
		if err == nil {
			status.MoveStatus, err = c.tell(ctx, view, shard, o)
		}
		return err
	})
	return status, err
}

// tellOrRecall tries once, and then takes the ranges that the shard last reported to the membership service.
func (c *Command) tellOrRecall(ctx context.Context, shard cluster.ShardID, o replica.MoveOrder) (answer, error) {
	view := c.view.Load().Overview
	status, err := c.tell(ctx, view, shard, o)
	if _, isFinal := errors.AsType[final](err); err == nil || isFinal || ctx.Err() != nil || int(shard) >= len(view.Status.Shards) {
		return answer{MoveStatus: status}, err
	}
	return answer{store.MoveStatus{Ranges: view.Status.Shards[shard].Ranges}, true}, nil
}

// tellAll also returns what the shards own, unless any is still busy.
func (c *Command) tellAll(ctx context.Context, tell teller, o replica.MoveOrder) (Layout, error) {
	view, err := c.overview(ctx)
	if err != nil {
		return nil, err
	}
	layout, answers := make(Layout, len(view.Status.Shards)), make([]answer, len(view.Status.Shards))
	err = parallel.Do(ctx, len(layout), quota.OpenFiles().Questions(), func(ctx context.Context, i int) error {
		shard := cluster.ShardID(i)
		status, err := tell(ctx, shard, o)
		for _, r := range ownersBy(view, &status.MoveStatus).RangesOf(shard, cluster.AllHashes) {
			layout.add(shard, r)
		}
		answers[i] = status
		return err
	})
	return layout, cmp.Or(err, checkIdle(answers))
}

// checkIdle passes over a copy from a silent source. Only that could end it, and it holds up only the moves to its target.
func checkIdle(answers []answer) error {
	for i, a := range answers {
		if slices.ContainsFunc(a.Ranges, func(o cluster.Ownership) bool { return int(o.Shard) >= len(answers) }) {
			return errors.New("the status lacks a shard that has been added")
		}
		if from := a.Receiving; from != nil && int(from.Shard) < len(answers) && answers[from.Shard].recalled {
			a.Receiving = nil
		}
		if err := busyWith(cluster.ShardID(i), &a.MoveStatus); err != nil {
			return err
		}
	}
	return nil
}

func busyWith(shard cluster.ShardID, s *store.MoveStatus) error {
	switch {
	case s.Surveying:
		return fmt.Errorf("shard %d is comparing its ranges with the others', and waits for the shards %v", shard, s.Awaited)
	case s.Sending != nil:
		return fmt.Errorf("shard %d is handing a range to shard %d", shard, s.Sending.Shard)
	case s.Receiving != nil:
		return fmt.Errorf("shard %d has an unfinished copy from shard %d", shard, s.Receiving.Shard)
	case s.Keeping:
		return final{fmt.Errorf("shard %d keeps rows that it no longer owns under an alarm, and `catena status` says how to end that", shard)}
	case s.Erasing:
		return fmt.Errorf("shard %d is erasing rows that it no longer owns", shard)
	}
	return nil
}

// settledLayout waits until no shard is busy. The heads answer at different moments, so it must find the same twice.
// layout is what the last pass has found, or nil.
func (c *Command) settledLayout(ctx context.Context, layout Layout) (Layout, error) {
	err := c.persist(ctx, func() (err error) {
		last := layout
		if layout, err = c.tellAll(ctx, c.insist, replica.MoveOrder{}); err != nil {
			layout = nil
		} else if !slices.EqualFunc(layout, last, slices.Equal) {
			return errUnderWay
		}
		return err
	})
	return layout, err
}

func checkOwners(layout Layout) error {
	switch gaps, shared := layout.unowned(); {
	case shared != nil:
		return fmt.Errorf("%w, so one has gone back to older folders; try again once the membership service has heard both", shared)
	case len(gaps) > 0:
		return fmt.Errorf("a forced recovery has left the hashes %s without a shard; restore the cluster, or open them empty with `catena open-lost-ranges`", admin.Some(texts(gaps)))
	}
	return nil
}

func texts(ranges []cluster.HashRange) (all []string) {
	for _, r := range ranges {
		all = append(all, r.String())
	}
	return all
}
