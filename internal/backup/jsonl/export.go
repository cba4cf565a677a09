package jsonl

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// ExportOptions adjust an export.
type ExportOptions struct {
	// Partition, if not empty, is the only one.
	Partition string
	// IDs adds the named request IDs, what those that have gone leave behind, and markers for the expiring ones.
	IDs bool
	// Bookended is for an output that others may read although it is not complete.
	Bookended bool
	// Empty, if it is set, takes back all output, so that an export which loses a shard's copy can begin again.
	Empty func() error
	// Progress takes lines for people.
	Progress io.Writer
}

// Export writes the keys as they were at one instant, and returns the number of keys and IDs.
func Export(ctx context.Context, c *control.Cluster, out io.Writer, o ExportOptions) (int64, error) {
	const mostCuts = 3
	for cuts := 1; ; cuts++ {
		cut, err := sweptCut(ctx, c, o)
		if err != nil {
			return 0, err
		}
		keys, err := ExportCut(ctx, c, cut, out, o)
		if !errors.As(err, new(control.LostError)) || o.Empty == nil || cuts == mostCuts {
			return keys, err
		}
		fmt.Fprintf(o.Progress, "starting again from a new cut, because %v\n", err)
		if err := o.Empty(); err != nil {
			return 0, err
		}
	}
}

// ExportCut is Export from a cut that has the wanted shards, and perhaps others. It closes the cut.
func ExportCut(ctx context.Context, c *control.Cluster, cut *control.Cut, out io.Writer, o ExportOptions) (int64, error) {
	defer cut.Close()
	partition := o.Partition
	if err := cut.CheckWhole(); err != nil {
		return 0, err
	}
	settlements, err := cut.Settle(partition)
	if err != nil {
		return 0, err
	}
	var keys, finished atomic.Int64
	defer progress.Show(o.Progress, func() string {
		return fmt.Sprintf("exported %d keys, %d of %d shards", keys.Load(), finished.Load(), len(cut.Parts))
	})()
	lines := &lineWriter{out: out, bookended: o.Bookended, window: c.Settings.IDWindow}
	flush := func(err error) error {
		keys.Store(lines.lines - lines.idRemnants)
		return lines.flush(err)
	}
	var all record.Carried
	for i, part := range cut.Parts {
		// The other shards are in the cut only for their decisions. Their bounds say nothing of the partition's IDs.
		if partition != "" && !c.Owns(part, partition) {
			finished.Add(1)
			continue
		}
		wanted := engine.Selection{KeysOnly: true, Partition: []byte(partition)}
		if o.IDs {
			wanted, lines.edge = engine.Selection{Exported: true, Of: []byte(partition)}, part.Edge
			lines.earliest, lines.lost = part.Earliest, part.LostElsewhere()
			all = all.Join(part.Carried)
		}
		lines.enter([]byte(partition))
		err := part.Scan(ctx, wanted, func(block []byte) error {
			return flush(format.Records(block, func(r *record.Row, _ []byte) error {
				switch {
				case partition != "" && string(r.Partition) != partition:
				case r.Kind == record.NamedIDRow && isOwnID(r.Name):
				case r.Kind == record.KeyRow:
					return settlements[i].Pass(r, lines.add)
				case r.Kind == record.ExpiringIDRow:
					lines.addID(r)
				// A tombstone only speaks of an expiring ID's verdict, which stays behind.
				case r.Kind == record.NamedIDRow && (!record.IsTombstone(&r.Value) || record.IsMarker(&r.Value)):
					return lines.add(r)
				}
				return nil
			}))
		})
		if err == nil {
			err = settlements[i].Finish(lines.add)
			for j := 0; o.IDs && j < len(settlements[i].Traces); j++ {
				lines.addID(&settlements[i].Traces[j])
			}
			err = flush(err)
		}
		if err != nil {
			return 0, fmt.Errorf("the export is incomplete: %w", err)
		}
		finished.Add(1)
	}
	if partition == "" {
		lines.addWhole(all)
	}
	if o.IDs && lines.lines > 0 && !lines.hasID {
		lines.addLine(exportMark([]byte(lines.first)))
	}
	return keys.Load(), lines.finish()
}

// sweptCut takes cuts until one lacks all keys that were overdue at the first. Those that fall due meanwhile cannot keep it from ending.
func sweptCut(ctx context.Context, c *control.Cluster, o ExportOptions) (*control.Cut, error) {
	// Each cut pauses writes and makes the heads flush.
	const firstWait, longestWait = 250 * time.Millisecond, 8 * time.Second
	overdue := map[cluster.ShardID]wire.Deadline{}
	for wait := firstWait; ; wait = min(2*wait, longestWait) {
		cut, err := cutFor(ctx, c, o.Partition)
		if err != nil {
			return nil, err
		}
		behind := 0
		for _, part := range cut.Parts {
			if overdue[part.Shard] = overdue[part.Shard].Earlier(part.Arrears.Overdue); part.Arrears.SweptIn(o.Partition).Before(overdue[part.Shard]) {
				behind++
			}
		}
		if behind == 0 {
			return cut, nil
		}
		cut.Close()
		fmt.Fprintf(o.Progress, "waiting for %d shards to delete keys that have expired\n", behind)
		if !sleep.For(ctx, wait) {
			return nil, context.Cause(ctx)
		}
	}
}

func cutFor(ctx context.Context, c *control.Cluster, partition string) (*control.Cut, error) {
	if partition == "" {
		return c.CutAll(ctx)
	}
	return c.CutPartition(ctx, partition)
}

// lineWriter keeps the end of its newest line back, since it does not know yet whether that is the last.
type lineWriter struct {
	out        io.Writer
	bookended  bool
	lines      int64
	idRemnants int64
	hasID      bool
	pending    []byte
	// edge is the oldest time of an expiring ID that the shard remembers, and window is for how long it does.
	edge   ids.Millis
	window time.Duration
	// earliest is the shard's earliest call, lost its record.Carried.LostElsewhere, and partition that of the newest line.
	earliest, lost ids.Millis
	partition      []byte
	// first is the partition of the first line.
	first string
}

func (w *lineWriter) add(r *record.Row) error {
	w.enter(r.Partition)
	w.addLine(r)
	return nil
}

// enter gives each partition that time, since each may be imported into another shard.
func (w *lineWriter) enter(partition []byte) {
	if len(partition) == 0 || bytes.Equal(partition, w.partition) {
		return
	}
	if w.partition = append(w.partition[:0], partition...); w.earliest != 0 {
		w.addLine(record.BareEarliestCallRow(partition, w.earliest))
	}
	if w.lost != 0 {
		w.addLine(record.LossRow(partition, w.lost))
	}
	if w.edge > ids.Millis(wire.MinDeadline) {
		w.addMarker(partition, record.MarkerBefore(partition, w.edge, w.window))
	}
}

// addID enters no partition, since expiring IDs come in the order of their times.
func (w *lineWriter) addID(r *record.Row) {
	if r.Kind == record.ExpiringIDRow {
		w.addMarker(r.Partition, record.Marker(r.Partition, r.Name, r.Value.Bytes, w.window))
	} else {
		w.addLine(r)
	}
}

func (w *lineWriter) addMarker(partition []byte, row txn.Write) {
	w.addLine(&record.Row{Kind: record.NamedIDRow, Partition: partition, Name: row.Key, Value: row.Value})
}

func (w *lineWriter) addLine(r *record.Row) {
	if w.lines > 0 {
		w.endLine(firstBookend, w.lines == 1)
	} else {
		w.first = string(r.Partition)
	}
	w.pending = appendFields(w.pending, r)
	w.hasID = w.hasID || r.Kind == record.NamedIDRow
	if w.lines++; r.Kind == record.NamedIDRow && r.IsFence() {
		w.idRemnants++
	}
}

// flush writes the lines that have been added, unless that has failed.
func (w *lineWriter) flush(failed error) error {
	if failed != nil || len(w.pending) == 0 {
		return failed
	}
	_, err := w.out.Write(w.pending)
	w.pending = w.pending[:0]
	return err
}

func (w *lineWriter) endLine(bookend string, due bool) {
	if w.bookended && due {
		w.pending = append(w.pending, bookend...)
	}
	w.pending = append(w.pending, lineEnd...)
}

func (w *lineWriter) finish() error {
	if w.lines == 0 {
		return nil
	}
	w.endLine(lastBookend, w.lines > 1)
	return w.flush(nil)
}
