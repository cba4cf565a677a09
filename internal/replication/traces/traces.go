// Package traces is the job that checks a shard after a forced recovery. It reads the parts that guests have applied since the
// shard's last surviving time, gives their homes the guests' traces of those request IDs, and then ends the shard's wait.
//
// It runs in the head's node, keeps no state, and can begin anew at any time. The head alone decides whether its end counts.
package traces

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/dispatch"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store/record"
)

const (
	// lookEvery is how often a job that waits for its own shard looks at it.
	lookEvery = 50 * time.Millisecond
	// patience is how long another shard may take before the status names it.
	patience = 2 * time.Second
	// A check that has failed begins again after firstPause, which doubles.
	firstPause, longestPause = 50 * time.Millisecond, time.Second
)

// Checker runs the jobs of one node.
type Checker struct {
	Replicas *replica.Set
	// Client says how to reach the cluster, and Map gives its newest map.
	Client dispatch.Options
	Map    func() *cluster.Map
	Logger *slog.Logger
}

// Run returns when ctx ends.
func (c *Checker) Run(ctx context.Context) {
	var running sync.Map
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.Replicas.ChecksDue:
		}
		for _, shard := range c.Replicas.Unchecked() {
			if _, has := running.LoadOrStore(shard, true); !has {
				go func() {
					defer running.Delete(shard)
					c.persist(ctx, shard)
				}()
			}
		}
	}
}

// persist returns once the shard is checked, or has another head.
func (c *Checker) persist(ctx context.Context, shard cluster.ShardID) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		check, err := c.awaitShard(ctx, shard, func(check *record.Check) bool { return check.Open })
		if err != nil {
			return
		}
		if err = c.check(ctx, shard, &check); err == nil {
			return
		}
		if c.Replicas.NoteCheck(shard, err.Error()); !sleep.For(ctx, pause) {
			return
		}
	}
}

var errChecked = errors.New("the shard needs no check")

func (c *Checker) awaitShard(ctx context.Context, shard cluster.ShardID, ready func(*record.Check) bool) (record.Check, error) {
	for {
		switch check, err := c.Replicas.Check(ctx, shard); {
		case err != nil:
			return check, err
		case !check.Due:
			return check, errChecked
		case ready(&check):
			return check, nil
		}
		if !sleep.For(ctx, lookEvery) {
			return record.Check{}, context.Cause(ctx)
		}
	}
}

// check makes one attempt.
func (c *Checker) check(ctx context.Context, shard cluster.ShardID, check *record.Check) error {
	options, chart := c.Client, c.Map()
	options.Cluster, options.Timeout = chart.Cluster, patience
	p := pass{Checker: c, shard: shard, check: check, dispatcher: dispatch.New(options), window: chart.Settings.IDWindow}
	defer p.dispatcher.Close()
	began := time.Now()
	if err := p.run(ctx); err != nil {
		return err
	}
	if _, err := c.Replicas.Commit(ctx, shard, check.End(p.gap != nil)); err != nil {
		return fmt.Errorf("its end was not logged: %w", err)
	}
	c.Logger.Info("the shard has learnt what its guests have applied", "shard", shard, "traces", p.adopted.Load(), "took", time.Since(began).Round(time.Millisecond))
	if p.gap != nil {
		c.Logger.Warn("the check after a forced recovery has a gap: an update, a resolve or a commit over several partitions that began before the recovery is too old to tell",
			"shard", shard, "gap", p.gap)
	}
	return nil
}
