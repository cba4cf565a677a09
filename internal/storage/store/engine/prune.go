package engine

import (
	"errors"
	"time"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/disk"
)

// A delete does not know the deadlines that its row has had, so it leaves their items in the index, each with the key's name.
// After a flush with deletes, a pass over the index therefore drops the items whose rows the database lacks.
// Its steps are tasks. So no flush comes between a look and its drop, and a later one that brings the row back brings its item too.

const (
	// A step holds up the shard's flushes, so it looks at no further PrunePage of items after PruneStep.
	PruneStep = 10 * time.Millisecond
	// PrunePage is how many items a step looks at between two looks at the clock.
	PrunePage = 32
	// All of a node's passes together take a fiftieth of the time.
	RestsPerPruneStep = 49
)

// pruning is the progress of the passes. Only tasks use it.
type pruning struct {
	// next is where the pass goes on, or zero if none is under way. owed says that a whole pass must yet begin.
	next IndexItem
	owed bool
}

// noteDeletes is for the task of a flush that had some. A small index is done with at once.
func (d *Database) noteDeletes() error {
	p := &d.pruning
	if p.owed = true; p.next.At != 0 || d.shard.env.Disk.Full() {
		d.pruneDue.Raise()
		return nil
	}
	return d.prune()
}

// keepPruning takes the further steps. It begins with a pass, since the last run may have owed one.
func (d *Database) keepPruning() error {
	d.pruneDue.Raise()
	for slot := d.shard.env.pruneSlot; ; {
		select {
		case <-d.pruneDue:
		case <-d.ctx.Done():
			return nil
		}
		// A drop takes space before it frees any, and a full disk needs that for its deletes.
		for d.shard.env.Disk.Full() && sleep.For(d.ctx, writeAgainAfter) {
		}
		err := d.inTurn(slot, func() <-chan struct{} {
			rested := make(chan struct{})
			d.Enqueue(func() error {
				began := time.Now()
				defer func() {
					time.AfterFunc(RestsPerPruneStep*min(time.Since(began), 10*PruneStep), func() { close(rested) })
				}()
				return d.prune()
			})
			return rested
		})
		if err != nil {
			return err
		}
	}
}

// prune takes one step, if any is owed.
func (d *Database) prune() error {
	p := &d.pruning
	if p.next.At == 0 && !p.owed {
		return nil
	}
	orphans, next, err := d.findOrphans(p.next)
	if err == nil && len(orphans) > 0 {
		err = d.dropItems(orphans)
	}
	if err == nil {
		*p = pruning{next: next, owed: p.owed && p.next.At != 0}
	} else if !durable.RanOut(err) {
		return err
	}
	if p.next.At != 0 || p.owed {
		d.pruneDue.Raise()
	}
	return nil
}

// findOrphans returns items without a row, from one on, and the first that it has not looked at.
func (d *Database) findOrphans(from IndexItem) (orphans []IndexItem, next IndexItem, _ error) {
	began := time.Now()
	err := d.backing.read(func(r Reader) error {
		for next = from; ; {
			items, after, err := ReadDeadlines(r, next, 0, PrunePage)
			if err != nil {
				return err
			}
			for _, item := range items {
				if row, err := r.Get(item.Row); err != nil {
					return err
				} else if row == nil {
					orphans = append(orphans, item)
				}
			}
			if next = after; next.At == 0 || time.Since(began) >= PruneStep {
				return nil
			}
		}
	})
	return orphans, next, err
}

// dropItems does not wait for merges. The files of one pass do not overlap, and so add one layer to that of its flush.
func (d *Database) dropItems(items []IndexItem) error {
	return d.Disk.Write(func(b *disk.Batch) (err error) {
		var key []byte
		for i := 0; i < len(items) && err == nil; i++ {
			key = items[i].appendKey(key[:0])
			err = errors.Join(b.MayEndFile(key), b.Delete(key))
		}
		return err
	})
}
