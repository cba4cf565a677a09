package wal

import (
	"iter"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A shard drops the entries that are not on a new table, because the service has judged its copy first. That judgement
// has not covered what was behind a bookmark. So those entries go to a file, and the service judges the file.

// supersedes reports whether h has taken a newer table than old had.
func (h *holdings) supersedes(old *holdings) bool {
	return h.history.Table.Newest() > old.history.Table.Newest()
}

// setAsideLeftOut saves the writes that later.takeUp(old) would drop.
func (l *Log) setAsideLeftOut(old, later *checkpoint, run cluster.RunID) error {
	for id, h := range old.shards {
		next := later.shards[id]
		if next == nil || !next.supersedes(h) {
			continue
		}
		left := slices.Clone(h.index)
		for _, r := range h.index.onTable(next.history.Table) {
			left.cut(r.Span)
		}
		write, found := left.lastWrite(h.history.Table)
		if !found {
			continue
		}
		// This start ends the table's epoch, so no earlier discard covers the next.
		file := cluster.AsideFile{Shard: id, Epoch: next.history.Table.Newest() + 1, Run: run, Write: write}
		if err := l.setAside(file, l.intact(id, left)); err != nil {
			return err
		}
	}
	return nil
}

// lastWrite returns the last entry that is not an opening of the table. A table that starts late may start with a write.
func (x index) lastWrite(table cluster.EpochTable) (cluster.Position, bool) {
	for _, r := range slices.Backward(x) {
		at := cluster.Position{Epoch: r.epoch, Seq: r.Last}
		if i := slices.Index(table, at); i < 0 || i == 0 && at.Seq > 1 {
			return at, true
		}
	}
	return cluster.Position{}, false
}

// intact yields the runs' entries but for the damaged ones. One that cannot be read ends it with an error.
func (l *Log) intact(id cluster.ShardID, runs index) iter.Seq2[cluster.Entry, error] {
	return func(yield func(cluster.Entry, error) bool) {
		for _, r := range runs {
			more := true
			losses, err := l.siftTo(id, r, func(e cluster.Entry) bool {
				more = yield(e, nil)
				return more
			})
			if i := slices.IndexFunc(losses, Loss.unread); i >= 0 {
				err = losses[i].Cause
			}
			if !more || err != nil && !yield(cluster.Entry{}, err) {
				return
			}
		}
	}
}
