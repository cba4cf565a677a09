package store

import (
	"context"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// minTimelyFile is the least number of IDs that are worth a file of their own.
const minTimelyFile = 2000

// Flush has all that is applied written after the other shards that have asked. Shards
// that ask together so drift apart, and the disk sees an even stream.
func (s *Shard) Flush() {
	if s.usable() && s.frozenAt != s.applied.position {
		s.database().flushSoon()
	}
}

// AwaitFlush returns when all that is applied is on disk. Any goroutine but the owner may call it.
func (s *tenant) AwaitFlush(ctx context.Context) error { return s.database().awaitFlush(ctx) }

// flushSoon has the owner flush, when that suits the other shards.
func (d *database) flushSoon() { d.backing.flushSoon() }

// flushIsQueued reports whether a flushSoon has yet to be served.
func (d *database) flushIsQueued() bool { return d.queued.Load() }

// enqueueFlush stores frozen changes, after the tasks before it.
func (d *database) enqueueFlush(g *generation) {
	d.enqueue(func() error { return d.backing.store(g) })
}

// progress returns how many flushes have ended, and the position of the last. If the owner may freeze, it
// also hands over those who wait for a flush. The owner must close each channel in a task that follows one.
func (d *database) progress(mayFreeze func() bool) (_ flushCount, durable cluster.Position, waiters []chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.flushWaiters) > 0 && mayFreeze() {
		waiters, d.flushWaiters = d.flushWaiters, nil
	}
	return d.flushed, d.durable, waiters
}

func (d *database) flushInOrder() {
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
func (d *database) askForFlush() <-chan struct{} {
	flushed := make(chan struct{})
	d.mu.Lock()
	d.flushWaiters = append(d.flushWaiters, flushed)
	d.mu.Unlock()
	d.shard.wake()
	return flushed
}

func (d *database) awaitFlush(ctx context.Context) error {
	select {
	case <-d.askForFlush():
		return nil
	case <-d.ctx.Done():
		return errGone
	case <-ctx.Done():
		return ctx.Err()
	}
}

// flushNow does not wait for other shards. If a flush is running, the next starts when it has ended.
func (s *Shard) flushNow() {
	if !s.usable() {
		return
	}
	if s.frozen > s.flushed || !s.mayFreeze() {
		s.use.flushWanted.Store(s.frozenAt != s.applied.position)
		return
	}
	s.freeze()
}

// freeze ends the active generation and queues its flush.
func (s *Shard) freeze() {
	defer s.use.flushWanted.Store(false)
	if s.frozenAt == s.applied.position {
		return
	}
	s.breakLatches((*longCall).defers)
	d := s.database()
	g := &generation{s.rows.Freeze(s.applied.version), s.ids.Freeze(), s.applied, s.expiries.swept, d.tail, d.tail.Freeze()}
	s.expiries.swept, g.meta.pending = 0, s.pending.Append(nil)
	s.frozen++
	s.frozenAt = s.applied.position
	s.measure()
	d.enqueueFlush(g)
}

// generation is all that changed between two flushes.
type generation struct {
	rows  *rows.Generation
	ids   *ids.Generation
	meta  meta
	swept wire.Deadline
	tail  *feed.Tail
	feed  *feed.Segment
}

func (d *database) flush(g *generation) error {
	if err := d.disk.WaitForRoom(d.ctx, d.heldUp.Raise); err != nil {
		return err
	}
	if g.meta.level > release.Level0 && !d.writer.tagged {
		if err := d.shard.env.markTagged(d.dir); err != nil {
			return err
		}
		d.writer.tagged = true
	}
	slots := &d.shard.env.flushSlots
	if err := slots.acquire(d.ctx, d.shard); err != nil {
		return err
	}
	defer slots.release()
	drafts, done := d.shard.env.drafts(d.shard.id, g.meta.position.Seq)
	defer done()
	d.collector.Keep(g.meta.feed.KeptValues())
	job, frozen := d.shard.env.classes.flushes.NewJob(d.ctx), d.shard.use.frozen.Load()
	if err := d.write(job, drafts, func(b *disk.Batch) error { return d.writer.write(diskBatch{b}, g) }); err != nil {
		return err
	}
	d.shard.env.flushCost.add(job.Spent(), frozen)
	d.feedStored(g.meta.feed)
	if d.writer.deleted {
		if err := d.noteDeletes(); err != nil {
			return err
		}
	}
	d.noteFlush(g)
	return nil
}

func (d *database) noteFlush(g *generation) {
	d.tail.Drop()
	d.mu.Lock()
	d.flushed++
	d.durable = g.meta.position
	d.mu.Unlock()
	d.shard.wake()
}

// flushWriter is what one flush tells the next. Starting its times from zero costs only some compaction.
type flushWriter struct {
	// timelyEnd is past the last time in spaceTimely.
	timelyEnd ids.Millis
	// expired is the edge up to which IDs have been deleted.
	expired ids.Millis
	packs   packs.Writer
	// tagged says that the folder is known to have the taggedFormatFile.
	tagged bool
	// inline says that there are no packs, so large values stay in their rows.
	inline bool
	// deleted says that the last flush had deletes.
	deleted bool
}

// write makes a file of the IDs that extend spaceTimely, one of deadlines, those of the feed, and one of all else but the large values.
func (w *flushWriter) write(b batch, g *generation) error {
	prefixes := g.rows.DeletedPrefixes()
	if w.deleted = len(prefixes) > 0; !w.inline {
		w.packs.DropPrefixes(prefixes)
	}
	var deadlines []indexed
	if err := b.writeRows(prefixes, func(out rowWriter) error { return w.writeRows(out, g.rows, &deadlines) }); err != nil {
		return err
	}
	if err := b.Set(metaKey, g.meta.append(nil)); err != nil {
		return err
	}
	edge := g.meta.horizon.Edge
	first := max(w.timelyEnd, edge)
	end := first
	if count, newest := g.ids.Timely(); count >= minTimelyFile {
		end = max(first, newest+1)
	}
	sorted := g.ids.Sort()
	writeIDs := func(space rows.Space, first, end ids.Millis) error {
		return writeExpiring(b, sorted, g.meta.position.Seq, space, first, end)
	}
	if err := writeIDs(spaceStray, edge, first); err != nil {
		return err
	}
	if err := writeIDs(spaceStray, end, ids.Never); err != nil {
		return err
	}
	if edge > w.expired {
		for _, space := range [...]rows.Space{spaceStray, spaceTimely} {
			if err := b.DeleteRange(timeKey(nil, space, 0), timeKey(nil, space, edge)); err != nil {
				return err
			}
		}
	}
	w.expired, w.timelyEnd = edge, end
	if err := b.EndFile(); err != nil {
		return err
	}
	if err := writeIDs(spaceTimely, first, end); err != nil {
		return err
	}
	if err := writeDeadlines(b, deadlines, g.swept); err != nil {
		return err
	}
	return w.writeFeed(b, g)
}

func (w *flushWriter) writeRows(out rowWriter, g *rows.Generation, deadlines *[]indexed) error {
	var (
		v               wire.Value
		encoded, buffer []byte
	)
	return g.Each(func(row rows.Row) error {
		key := row.Key()
		if row.Value(&v); v.Deadline != 0 {
			*deadlines = append(*deadlines, indexed{v.Deadline, key})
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
