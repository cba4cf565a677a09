package reshard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/replication/replica"
)

const (
	// Each question to a head costs its chain an empty entry. The pause before the next is a quarter of the wait so far, within these bounds.
	soonestPoll, latestPoll = 50 * time.Millisecond, time.Second
	orderTimeout            = 5 * time.Second
	// The status and the list of old clients take a question to every node. They are used for the longer of these times.
	viewLasts, viewLastsPerNode = 500 * time.Millisecond, 10 * time.Millisecond
	// mostPlans ends a command that another keeps undoing.
	mostPlans = 4
	// mostCopies ends a command whose copies of one range are all given up. Each counts as progress, so patience would not.
	mostCopies = 3
)

// Progress says how far a command has come.
type Progress struct {
	Moved, Planned int
	// Bytes counts what the heads have copied.
	Bytes int64
	// WaitsFor is the last obstacle, if there has been no progress since.
	WaitsFor error
}

// Command is one run. Its fields must be set before any method is called.
type Command struct {
	Operator *admin.Client
	// Patience is how long it waits without progress.
	Patience time.Duration

	viewing sync.Mutex
	view    atomic.Pointer[datedView]

	weighing sync.Mutex
	largest  []partitions.Partition

	mu         sync.Mutex
	progress   Progress
	advancedAt time.Time
}

// Progress may be called at any time.
func (c *Command) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress
}

func (c *Command) advance(change func(*Progress)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.progress)
	c.progress.WaitsFor, c.advancedAt = nil, time.Now()
}

// errUnderWay is no obstacle.
var errUnderWay = errors.New("a move is under way")

// final is an error that no wait would remove.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// persist repeats a step until it returns nil or a final error, or the whole command has made no progress for too long.
func (c *Command) persist(ctx context.Context, step func() error) error {
	for began := time.Now(); ; {
		err := step()
		if _, isFinal := errors.AsType[final](err); err == nil || isFinal {
			return err
		}
		c.mu.Lock()
		if !errors.Is(err, errUnderWay) && ctx.Err() == nil {
			c.progress.WaitsFor = err
		}
		stalled, obstacle := time.Since(c.advancedAt) > c.Patience, cmp.Or(c.progress.WaitsFor, err)
		c.mu.Unlock()
		if stalled && !errors.Is(obstacle, err) {
			return fmt.Errorf("no progress for %v: %w; earlier, %w", c.Patience, err, obstacle)
		} else if stalled {
			return fmt.Errorf("no progress for %v: %w", c.Patience, obstacle)
		}
		if !sleep.For(ctx, min(max(time.Since(began)/4, soonestPoll), latestPoll)) {
			return context.Cause(ctx)
		}
	}
}

func (c *Command) begin(ctx context.Context) error {
	c.advance(func(*Progress) {})
	view, err := c.overview(ctx)
	if err != nil {
		return err
	}
	if view.Status.Shards[0].Epoch == 0 {
		return cluster.ErrNotPlaced
	}
	return view.Status.Level.Allows("moving ranges", release.Lowest)
}

// Run moves ranges until the heads show that the goal is met, and returns what they own then. If
// it ends early, it cancels the moves that have not released their ranges. Those that are done stay.
func (c *Command) Run(ctx context.Context, goal Goal) (Layout, error) {
	if err := c.begin(ctx); err != nil {
		return nil, err
	}
	for range mostPlans {
		layout, moves, err := c.plan(ctx, goal)
		if err != nil {
			return nil, err
		}
		if len(moves) == 0 {
			c.awaitStatus(ctx, layout)
			return layout, nil
		}
		c.advance(func(p *Progress) { p.Planned = p.Moved + len(moves) })
		if err := c.prepare(ctx, moves); err != nil {
			return nil, err
		}
		if err := c.moveAll(ctx, moves); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("the ranges keep changing, so another command must be moving them")
}

// plan waits for no silent head if there are moves to make, since each source checks its own order.
// That none is left, or that a range has no owner, takes the word of every head.
func (c *Command) plan(ctx context.Context, goal Goal) (layout Layout, moves []Move, err error) {
	err = c.persist(ctx, func() (err error) {
		layout, err = c.tellAll(ctx, c.tellOrRecall, replica.MoveOrder{})
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if checkOwners(layout) != nil {
		layout = nil
	} else if moves = goal(layout); len(moves) > 0 {
		return layout, moves, nil
	}
	if layout, err = c.settledLayout(ctx, layout); err == nil {
		err = checkOwners(layout)
	}
	if err != nil {
		return nil, nil, err
	}
	return layout, goal(layout), nil
}

// OpenLost opens, empty, the ranges that no shard owns, and returns them.
func (c *Command) OpenLost(ctx context.Context) ([]cluster.HashRange, error) {
	if err := c.begin(ctx); err != nil {
		return nil, err
	}
	layout, err := c.settledLayout(ctx, nil)
	if err != nil {
		return nil, err
	}
	lost, _ := layout.unowned()
	err = c.persist(ctx, func() (err error) {
		if gaps, _ := layout.unowned(); len(gaps) == 0 {
			return nil
		}
		// The next pass shows whether the order has arrived.
		_, _ = c.tellAll(ctx, c.insist, replica.MoveOrder{OpenLost: true})
		if layout, err = c.settledLayout(ctx, nil); err != nil {
			return final{err}
		}
		return checkOwners(layout)
	})
	if err == nil {
		c.awaitStatus(ctx, layout)
	}
	return lost, err
}
