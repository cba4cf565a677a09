package restore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

// A refill is a restore into the shards that a loss has emptied, while the others have the backup already and have gone on from it.

func (r *restore) stageOf(partition []byte) record.Stage {
	return r.stageOfShard(r.targets.Locate(cluster.HashOfBytes(partition)))
}

// stageOfShard counts an added one as Restored, since its ranges came from shards that were.
func (r *restore) stageOfShard(shard cluster.ShardID) record.Stage {
	if int(shard) >= len(r.origins) {
		return record.Restored
	}
	return r.origins[shard].Stage
}

// forgottenDecisions returns the backup's decisions that the shards to be filled need from homes which are open. Those homes
// may have forgotten them, and would then call the guests' parts off although they have their own.
func (r *restore) forgottenDecisions(ctx context.Context) ([]*cross.Decision, error) {
	if r.count(record.Restored) == 0 {
		return nil, nil
	}
	all, err := r.decisionsInBackup(ctx)
	if err == nil && r.laterDecisions != nil {
		all, err = r.laterDecisions(ctx, all)
	}
	return slices.DeleteFunc(all, func(d *cross.Decision) bool {
		toBeFilled := func(g cross.Guest) bool { return r.stageOf(g.Partition) <= record.Restoring }
		return r.stageOf(d.Label.Home()) != record.Restored || !slices.ContainsFunc(d.Guests, toBeFilled)
	}), err
}

func (r *restore) decisionsInBackup(ctx context.Context) ([]*cross.Decision, error) {
	bySource := make([][]*cross.Decision, len(r.Manifest.Shards))
	err := r.EachSource(ctx, "searched", func(ctx context.Context, source cluster.ShardID, read *atomic.Int64) error {
		for _, piece := range r.Manifest.PiecesOf(source) {
			if piece.Others == 0 {
				read.Add(piece.Size)
				continue
			}
			err := r.EachRow(ctx, piece, read, func(row *record.Row, _ []byte) error {
				if row.Kind != record.DecisionRow {
					return nil
				}
				decision, d := new(cross.Decision), wire.NewDecoder(row.Value.Bytes)
				decision.Decode(&d)
				bySource[source] = append(bySource[source], decision)
				return d.Err()
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(bySource...), nil
}

// openedAt is the end of the replay in the shards that are open, or zero.
func (r *restore) openedAt() (before int64) {
	for _, o := range r.origins {
		if o.Stage == record.Restored {
			before = o.Replayed.From
		}
	}
	return before
}

// hasGoneBack reports whether a shard is short of that end, which all had reached before the first was opened.
func (r *restore) hasGoneBack() bool {
	end := r.openedAt()
	return slices.ContainsFunc(r.origins, func(o record.Origin) bool { return o.Replayed.From < end })
}

// rejoin is for shards that have the backup, and are closed while others are open. A recovery may have taken them
// back to before their opening, so they need all that a refill gives beside rows.
func (r *replay) rejoin(ctx context.Context) error {
	if r.count(record.Restored) == 0 {
		return nil
	}
	// A standby outlives its backup, and any other leads to the same decisions.
	b, err := r.archive.BaseBefore(ctx, r.openedAt())
	if err != nil {
		return err
	} else if b.Manifest == nil {
		return fmt.Errorf("the archive no longer has the commits that were under way at %s, when the other shards were opened", format.LastInstant(r.openedAt()))
	}
	from := &replay{restore: new(*r.restore), archive: r.archive, base: b}
	from.Reading, from.laterDecisions = &control.Reading{Options: r.archive.BaseOptions(b.Number), Manifest: b.Manifest}, from.replayDecisions
	decisions, err := from.forgottenDecisions(ctx)
	if err != nil {
		return err
	} else if err := r.redecide(ctx, decisions); err != nil {
		return err
	}
	return r.keepFrozen(ctx)
}

// replayDecisions takes those of the backup to the time at which the other shards were opened.
func (r *replay) replayDecisions(ctx context.Context, first []*cross.Decision) ([]*cross.Decision, error) {
	var table cross.Table
	for _, d := range first {
		table.AddDecision(d)
	}
	needed := r.base.UpTo(r.openedAt())
	end, _, err := r.archive.Reach(ctx, r.base.Number, r.base.Number+1, needed.Before)
	if err != nil {
		return nil, err
	}
	choose := func(e *format.Entry) ([]format.Section, error) { return needed.SectionsOf(e), nil }
	err = r.archive.Walk(ctx, r.base.Number, end.Number, choose, func(content []byte) error {
		return format.EachRecord(content, func(rec *changes.Record) error {
			switch c := rec.Changes; {
			case len(c) == 0 || c[0].Space != record.DecisionSpace || !needed.Has(rec):
			case c[0].Value.Kind != wire.Missing:
				return table.LoadDecision(c[0].Value.Bytes)
			default:
				table.EndDecision(cross.Name(c[0].Key))
			}
			return nil
		})
	})
	return table.Decisions(), err
}

// redecide needs the guests to be Restoring. They answer no home until they are opened, so each keeps its decision until then.
func (r *restore) redecide(ctx context.Context, decisions []*cross.Decision) error {
	decisions = r.rehome(decisions)
	return parallel.Do(ctx, len(decisions), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		home := r.targets.Locate(cluster.HashOfBytes(decisions[i].Label.Home()))
		_, err := r.take(ctx, home, &record.Redecide{Decision: decisions[i].Append(nil)})
		return err
	})
}

// rehome makes each guest the home of its own decision, if the real home has no owner. That one would call the part off once it was opened.
func (r *restore) rehome(decisions []*cross.Decision) (all []*cross.Decision) {
	for _, d := range decisions {
		home := cluster.HashOfBytes(d.Label.Home())
		if !slices.ContainsFunc(r.leftOut, func(lost cluster.HashRange) bool { return lost.Has(home) }) {
			all = append(all, d)
			continue
		}
		for _, g := range d.Guests {
			if r.stageOf(g.Partition) != record.Restored {
				all = append(all, &cross.Decision{Label: d.Label.At(g.Partition), Guests: []cross.Guest{g}})
			}
		}
	}
	return all
}
