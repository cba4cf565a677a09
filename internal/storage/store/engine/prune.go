package engine

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/disk"
)

// A write does not know the deadline that its row has had, so it leaves that item in the index, with the key's name.
// A pass over the index therefore drops the stale items: those whose rows are gone, or have another deadline.
// Its steps are tasks. So no flush comes between a look and its drop, and a later one that brings the deadline back brings its item too.
//
// A pass is owed after deletes, and once the index has grown by a quarter. It hurries while it finds mostly stale items, or the
// index has doubled. So no load makes items faster than they go, and a hurried pass looks at only a few for each that was written.

const (
	// A step holds up the shard's flushes, so it looks at no further PrunePage of items after PruneStep, or hurriedStep.
	PruneStep   = 10 * time.Millisecond
	hurriedStep = 10 * PruneStep
	// PrunePage is how many items a step looks at between two looks at the clock.
	PrunePage = 32
	// All of a node's unhurried passes together take a fiftieth of the time.
	RestsPerPruneStep = 49
	// stepBytes bounds the items that a step holds, of each kind.
	stepBytes = 1 << 20
	// Fewer stale bytes than leastStale are no cause for hurry, and not worth a file on a full disk.
	leastStale = 32 << 10
	// leastPile is how many small tables of the index are worth writing anew.
	leastPile = 8
)

// pruning is the progress of the passes. Only tasks use it, but for hurried.
type pruning struct {
	// next is where the pass goes on, or zero if none is under way. owed says that a whole pass must yet begin.
	next IndexItem
	owed bool
	// passed says that one has ended since the database was opened.
	passed bool
	// live is the bytes of the items that the last pass has left, and seen those of this one so far.
	live, seen int
	// grown is the bytes that flushes have added since the last pass that has ended began, and earlier those before this one.
	grown, earlier int
	// fruitful says that the last step has found mostly stale items.
	fruitful bool
	hurried  atomic.Bool
}

func (p *pruning) setPace() { p.hurried.Store(p.fruitful || p.grown > max(p.live, p.seen, leastStale)) }

// pruneAfterFlush is for the task of a flush. A small index is done with at once.
func (d *Database) pruneAfterFlush(deleted bool, indexed int) error {
	p := &d.pruning
	p.grown += indexed
	p.owed = p.owed || deleted || indexed > 0 && 4*p.grown > max(p.live, leastStale)
	if p.setPace(); p.next.At != 0 {
		return nil
	}
	return d.prune(PruneStep)
}

// keepPruning takes the further steps. It begins with a pass, since the last run may have owed one.
func (d *Database) keepPruning() error {
	for d.pruneDue.Raise(); ; {
		select {
		case <-d.pruneDue:
		case <-d.ctx.Done():
			return nil
		}
		// On a full disk a pass may leave all as it was, and owe the next.
		if d.shard.env.Disk.Full() && !d.pruning.hurried.Load() {
			sleep.For(d.ctx, writeAgainAfter)
		}
		slot, step, rests := d.shard.env.pruneSlot, PruneStep, time.Duration(RestsPerPruneStep)
		if d.pruning.hurried.Load() {
			slot, step, rests = d.shard.env.hurrySlot, hurriedStep, 0
		}
		err := d.inTurn(slot, func() <-chan struct{} {
			rested := make(chan struct{})
			d.Enqueue(func() error {
				began := time.Now()
				defer func() {
					if d.pruning.hurried.Load() {
						rests = 0
					}
					time.AfterFunc(rests*min(time.Since(began), 10*PruneStep), func() { close(rested) })
				}()
				return d.prune(step)
			})
			return rested
		})
		if err != nil {
			return err
		}
	}
}

// prune takes one step, if any is owed.
func (d *Database) prune(step time.Duration) error {
	p := &d.pruning
	if p.next.At == 0 && !p.owed {
		return nil
	}
	s, err := d.lookAtItems(p.next, step)
	left := false
	if err == nil {
		left, err = d.dropStale(&s)
	}
	switch {
	case err == nil:
		p.moveOn(&s, left)
	case durable.RanOut(err):
		p.hurried.Store(false)
	default:
		return err
	}
	if p.next.At != 0 || p.owed {
		d.pruneDue.Raise()
	}
	return nil
}

// moveOn follows a step. left says that its stale items are still there.
func (p *pruning) moveOn(s *stretch, left bool) {
	if s.from.At == 0 {
		p.owed, p.seen, p.earlier = false, 0, p.grown
	}
	p.next, p.owed, p.seen, p.fruitful = s.next, p.owed || left, p.seen+s.liveBytes, s.mostlyStale()
	if s.next.At == 0 {
		p.passed, p.live, p.grown, p.fruitful = true, p.seen, p.grown-p.earlier, false
	}
	p.setPace()
}

// stretch is the items from one up to the next, where zero stands for an end of the index.
type stretch struct {
	from, next IndexItem
	// stale is incomplete once staleBytes has passed stepBytes.
	live, stale           []IndexItem
	liveBytes, staleBytes int
}

func (s *stretch) mostlyStale() bool { return s.staleBytes > max(s.liveBytes, leastStale) }

func (s *stretch) add(item IndexItem, live bool) {
	if live {
		s.live, s.liveBytes = append(s.live, item), s.liveBytes+item.size()
	} else if s.staleBytes += item.size(); s.staleBytes <= stepBytes {
		s.stale = append(s.stale, item)
	}
}

func (s *stretch) keys() (start, end []byte) {
	if s.next.At == 0 {
		return s.from.appendKey(nil), indexEnd
	}
	return s.from.appendKey(nil), s.next.appendKey(nil)
}

func (d *Database) lookAtItems(from IndexItem, step time.Duration) (stretch, error) {
	s, began := stretch{from: from, next: from}, time.Now()
	err := d.backing.read(func(r Reader) error {
		for {
			items, after, err := ReadDeadlines(r, s.next, 0, PrunePage)
			if err != nil {
				return err
			}
			for _, item := range items {
				at, err := d.deadlineOf(r, item.Row)
				if err != nil {
					return err
				}
				s.add(item, at == item.At)
			}
			if s.next = after; after.At == 0 || s.liveBytes >= stepBytes || time.Since(began) >= step {
				return nil
			}
		}
	})
	return s, err
}

// deadlineOf returns zero for a row that is missing.
func (d *Database) deadlineOf(r Reader, row []byte) (at wire.Deadline, _ error) {
	stored, err := r.Get(row)
	if stored == nil || err != nil {
		return 0, err
	}
	err = d.ReadRow(row, stored, false, func(v wire.Value, _ bool) { at = v.Deadline })
	return at, err
}

// dropStale reports whether it has left them for a later pass.
// It does not wait for merges. The files of one pass do not overlap, and so add one layer to that of its flush.
func (d *Database) dropStale(s *stretch) (left bool, err error) {
	start, end := s.keys()
	anew := s.staleBytes > min(s.liveBytes, stepBytes)
	if d.shard.env.Disk.Full() {
		// A drop takes space before it frees any, and a full disk needs that for its deletes.
		if !s.mostlyStale() {
			return s.staleBytes > 0, nil
		}
	} else if !anew && !d.pruning.passed {
		if anew, err = d.hasPile(start, end); err != nil {
			return false, err
		}
	}
	if !anew && s.staleBytes == 0 {
		return false, nil
	}
	return false, d.Disk.Write(func(b *disk.Batch) error {
		if anew {
			return errors.Join(b.DeleteRange(start, end), writeItems(s.live, b.MayEndFile, func(key []byte) error { return b.Set(key, nil) }))
		}
		return writeItems(s.stale, b.MayEndFile, b.Delete)
	})
}

// hasPile reports whether the index has many small tables, and some between two keys.
// Releases up to 0.8.0 left one for each flush whose deadlines were later than all before, and no merge takes those.
func (d *Database) hasPile(start, end []byte) (bool, error) {
	first := deadlineKey(nil, 1)
	tables, err := d.Disk.Tables(first, indexEnd)
	tables = slices.DeleteFunc(tables, func(t disk.Table) bool { return bytes.Compare(t.First, first) < 0 || t.Size > stepBytes })
	between := func(t disk.Table) bool { return bytes.Compare(t.First, end) < 0 && bytes.Compare(t.Last, start) >= 0 }
	return len(tables) >= leastPile && slices.ContainsFunc(tables, between), err
}
