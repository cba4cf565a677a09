package engine

import (
	"context"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// minTimelyFile is the least number of IDs that are worth a file of their own, of about 1 MB. No merge ever joins
// such files, and each stays for the whole window. Fewer go with the rows, whose merges gather them.
const minTimelyFile = 16_000

// AwaitFlush returns when all that is applied is on disk. Any goroutine but the owner may call it.
func (s *Tenant) AwaitFlush(ctx context.Context) error { return s.Database().awaitFlush(ctx) }

// FlushSoon has the owner flush, when that suits the other shards.
func (d *Database) FlushSoon() { d.backing.flushSoon() }

// FlushIsQueued reports whether a FlushSoon has yet to be served.
func (d *Database) FlushIsQueued() bool { return d.queued.Load() }

// EnqueueFlush stores frozen changes, after the tasks before it.
func (d *Database) EnqueueFlush(g *Memtable) {
	d.Enqueue(func() error { return d.backing.store(g) })
}

// Progress returns how many flushes have ended, and the position of the last. If the owner may freeze, it
// also hands over those who wait for a flush. The owner must close each channel in a task that follows one.
func (d *Database) Progress(mayFreeze func() bool) (_ FlushCount, durable cluster.Position, waiters []chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.flushWaiters) > 0 && mayFreeze() {
		waiters, d.flushWaiters = d.flushWaiters, nil
	}
	return d.flushed, d.durable, waiters
}

func (d *Database) flushInOrder() {
	flush := func() <-chan struct{} {
		d.asked.Store(false)
		return d.askForFlush()
	}
	for d.inTurn(d.shard.env.flushSlot, flush) == nil {
		if d.queued.Store(false); !d.asked.Load() || d.queued.Swap(true) {
			return
		}
	}
}

// askForFlush has the owner flush at its next Poll. The channel is closed when that is on disk.
func (d *Database) askForFlush() <-chan struct{} {
	flushed := make(chan struct{})
	d.mu.Lock()
	d.flushWaiters = append(d.flushWaiters, flushed)
	d.mu.Unlock()
	d.shard.Wake()
	return flushed
}

func (d *Database) awaitFlush(ctx context.Context) error {
	select {
	case <-d.askForFlush():
		return nil
	case <-d.ctx.Done():
		return ErrGone
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Memtable is all that changed between two flushes.
type Memtable struct {
	Rows  *rows.Memtable
	IDs   *ids.Memtable
	Meta  record.Meta
	Swept wire.Deadline
	Tail  *feed.Tail
	Feed  *feed.Segment
}

func (d *Database) flush(g *Memtable) error {
	if err := d.Disk.WaitForRoom(d.ctx, d.heldUp.Raise); err != nil {
		return err
	}
	if g.Meta.Level > release.Level0 && !d.writer.tagged {
		if err := d.shard.env.markTagged(d.Dir); err != nil {
			return err
		}
		d.writer.tagged = true
	}
	slots := &d.shard.env.flushSlots
	if err := slots.acquire(d.ctx, d.shard); err != nil {
		return err
	}
	defer slots.release()
	drafts, done := d.shard.env.Drafts(d.shard.ID, g.Meta.Position.Seq)
	defer done()
	d.Collector.Keep(g.Meta.Feed.KeptValues())
	job, frozen := d.shard.env.Classes.flushes.NewJob(d.ctx), d.shard.Use.frozen.Load()
	if err := d.write(job, drafts, func(b *disk.Batch) error { return d.writer.write(diskBatch{b}, g, d.shard.env.MinTimelyFile) }); err != nil {
		return err
	}
	d.shard.env.flushCost.add(job.Spent(), frozen)
	d.feedStored(g.Meta.Feed)
	if err := d.pruneAfterFlush(d.writer.deleted, d.writer.indexed); err != nil {
		return err
	}
	d.noteFlush(g)
	return nil
}

func (d *Database) noteFlush(g *Memtable) {
	d.Tail.Drop()
	d.mu.Lock()
	d.flushed++
	d.durable = g.Meta.Position
	d.mu.Unlock()
	d.shard.Wake()
}

// flushWriter is what one flush tells the next. Starting its times from zero costs only some compaction.
type flushWriter struct {
	// timelyEnd is past the last time in SpaceTimely.
	timelyEnd ids.Millis
	// expired is the edge up to which IDs have been deleted.
	expired ids.Millis
	packs   packs.Writer
	// tagged says that the folder is known to have the TaggedFormatFile.
	tagged bool
	// inline says that there are no packs, so large values stay in their rows.
	inline bool
	// deleted says that the last flush had deletes, and indexed is the bytes that it added to the index of deadlines.
	deleted bool
	indexed int
}

// write makes a file of the IDs that extend SpaceTimely, one of deadlines, those of the feed, and one of all else but the large values.
func (w *flushWriter) write(b batch, g *Memtable, minTimely int) error {
	prefixes := g.Rows.DeletedPrefixes()
	if w.deleted, w.indexed = len(prefixes) > 0, 0; !w.inline {
		w.packs.DropPrefixes(prefixes)
	}
	var deadlines []IndexItem
	if err := b.writeRows(prefixes, func(out rowWriter) error { return w.writeRows(out, g.Rows, &deadlines) }); err != nil {
		return err
	}
	if err := b.Set(record.MetaKey, g.Meta.Append(nil)); err != nil {
		return err
	}
	edge := g.Meta.Horizon.Edge
	first := max(w.timelyEnd, edge)
	end := first
	if count, newest := g.IDs.Timely(); count >= minTimely {
		end = max(first, newest+1)
	}
	sorted := g.IDs.Sort()
	defer sorted.Free()
	writeIDs := func(space rows.Space, first, end ids.Millis) error {
		return writeExpiring(b, sorted, g.Meta.Position.Seq, space, first, end)
	}
	if err := writeIDs(record.SpaceStray, edge, first); err != nil {
		return err
	}
	if err := writeIDs(record.SpaceStray, end, ids.Never); err != nil {
		return err
	}
	if edge > w.expired {
		for _, space := range [...]rows.Space{record.SpaceStray, record.SpaceTimely} {
			if err := b.DeleteRange(record.TimeKey(nil, space, 0), record.TimeKey(nil, space, edge)); err != nil {
				return err
			}
		}
	}
	w.expired, w.timelyEnd = edge, end
	if err := b.EndFile(); err != nil {
		return err
	}
	if err := writeIDs(record.SpaceTimely, first, end); err != nil {
		return err
	}
	if err := writeDeadlines(b, deadlines, g.Swept); err != nil {
		return err
	}
	return w.writeFeed(b, g)
}

func (w *flushWriter) writeRows(out rowWriter, g *rows.Memtable, deadlines *[]IndexItem) error {
	var (
		v               wire.Value
		encoded, buffer []byte
	)
	return g.Each(func(row rows.Row) error {
		key := row.Key()
		if row.Value(&v); v.Deadline != 0 {
			item := IndexItem{v.Deadline, key}
			*deadlines, w.indexed = append(*deadlines, item), w.indexed+item.size()
		}
		switch {
		case w.inline:
		case v.Kind != wire.Missing && isLarge(key, row.Length()):
			pointer := w.packs.Add(key, v.Version, row.Length(), row.Bytes)
			pointer.Deadline = v.Deadline
			encoded = pointer.Append(encoded[:0])
			return out.Set(key, encoded)
		default:
			w.packs.Drop(key)
		}
		if v.Kind == wire.Missing {
			w.deleted = true
			return out.Delete(key)
		}
		v.Bytes = row.Bytes(&buffer)
		encoded = v.Append(encoded[:0])
		return out.Set(key, encoded)
	})
}

// FlushCount numbers a database's flushes since it was opened, and so its memtables.
type FlushCount uint64
