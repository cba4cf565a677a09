package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// Inherit gives every shard the step, also one that comes meanwhile, since that may have had its range from one which lacked it.
func (c *Cluster) Inherit(ctx context.Context, step record.Inherit) error {
	if step == (record.Inherit{}) {
		return nil
	}
	for done := 0; ; {
		shards := c.AllShards()[done:]
		answers, err := c.postToEach(ctx, shards, &step)
		if err != nil {
			return err
		}
		done += len(shards)
		if !slices.ContainsFunc(answers, func(a protocol.RestoreAnswer) bool { return a.Shards > done }) {
			return nil
		}
		err = c.Persist(ctx, func() error { _, err := c.Head(cluster.ShardID(done)); return err })
		if err != nil {
			return fmt.Errorf("shard %d: %w", done, err)
		}
	}
}

func (c *Cluster) postToEach(ctx context.Context, shards []cluster.ShardID, step record.Record) ([]protocol.RestoreAnswer, error) {
	client := c.Network.HTTPClient()
	defer client.CloseIdleConnections()
	answers, payload := make([]protocol.RestoreAnswer, len(shards)), record.EncodeStep(step, time.Now())
	return answers, parallel.Do(ctx, len(shards), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		if err := c.Persist(ctx, func() error { return c.Post(ctx, client, shards[i], payload, &answers[i]) }); err != nil {
			return fmt.Errorf("shard %d: %w", shards[i], err)
		}
		return nil
	})
}

// AnnounceGuests goes before and after the arrival of guests whose first call began at a time, which is ids.Never for none.
//
// A check that has ended could not read their parts, and their traces do not name their homes. So each shard that may have the home
// of a lost commit goes by the time of that check, as after a gap. A check that begins later sees the gap by itself.
func (c *Cluster) AnnounceGuests(ctx context.Context, first ids.Millis) error {
	// Below level 3 every check counts as having a gap.
	if first == ids.Never || c.Newest().Level < release.Level3 {
		return nil
	}
	c.Refresh(ctx)
	// A cluster that has had no loss takes guests while other shards are down.
	status, shards := c.Newest(), c.AllShards()
	up := slices.DeleteFunc(slices.Clone(shards), func(s cluster.ShardID) bool { return !status.Shards[s].Available })
	forced := slices.ContainsFunc(status.Shards, func(s admin.Shard) bool { return s.Forced })
	if forced {
		up = shards
	}
	answers, err := c.postToEach(ctx, up, nil)
	var last ids.Millis
	for _, a := range answers {
		if first <= a.Checked+ids.MostAhead {
			last = max(last, a.Checked)
		}
	}
	if err == nil && last != 0 {
		for i, a := range slices.Backward(answers) {
			// No range has ever come to it, so it has no home of another shard's loss.
			if a.Checked == 0 && a.Shards == 0 {
				shards = slices.Delete(shards, int(up[i]), int(up[i])+1)
			}
		}
		_, err = c.postToEach(ctx, shards, &record.Inherit{Lost: last})
	}
	if err != nil && (forced || last != 0) {
		return fmt.Errorf("after a forced recovery all shards must hear of the guests that come back, so bring this one up first: %w", err)
	}
	return err
}

// CheckEdge returns an error if a shard has to remember an expiring ID that is before an edge, and so cannot inherit that.
func (c *Cluster) CheckEdge(ctx context.Context, edge ids.Millis) error {
	cut, err := c.CutAll(ctx)
	if err != nil {
		return err
	}
	defer cut.Close()
	for _, part := range cut.Parts {
		if part.Edge >= edge {
			continue
		}
		err := part.Scan(ctx, engine.Selection{Exported: true, OnlyExpiring: true}, func(block []byte) error {
			return format.Records(block, func(r *record.Row, _ []byte) error {
				if r.Kind != record.ExpiringIDRow || ids.TimeOf(r.Name) >= edge || c.hasExpired(ids.TimeOf(r.Name)) {
					return nil
				}
				return fmt.Errorf("the source has forgotten all expiring IDs up to %s, and this cluster, whose --id-window is longer, must still replay its own from before then. "+
					"It could not tell the source's from new ones\nImport after %s, or into a cluster that is new or has the source's window, or export and import one partition at a time",
					format.LastInstant(int64(edge)), format.LastInstant(int64(edge)+c.Settings.IDWindow.Milliseconds()))
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) hasExpired(at ids.Millis) bool {
	return at < record.ClockAt(time.Now().Add(-c.Settings.IDWindow))
}

// NeedsEdge reports whether the cluster's own window would let IDs from before an edge run.
func (c *Cluster) NeedsEdge(edge ids.Millis) bool { return !c.hasExpired(edge - 1) }
