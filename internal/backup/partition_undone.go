package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

// Each restore of a partition forks its history. A restore undoes what the present state has and the wanted one lacks,
// so both are followed back, through the earlier restores, until they meet.

// Undone is a transaction that the restore of a partition has taken back.
type Undone struct {
	// ID is the caller's name if Named is set, and otherwise the bytes of a UUID.
	ID      []byte
	Named   bool
	Version wire.Version
	Time    time.Time
	// Partitions is set if it named others, which keep their parts.
	Partitions [][]byte
}

// MayRunAgain reports whether the ID is forgotten. One that named other partitions would apply there a second time.
func (u *Undone) MayRunAgain() bool { return u.Named && len(u.Partitions) == 0 }

func undoneBy(record *changes.Record) *Undone {
	return &Undone{record.ID, record.Named, record.Version, time.UnixMilli(record.Time).UTC(), record.Joint.Partitions}
}

// UndoneList is given each, once the partition is open again. The operator has them once Close has succeeded.
type UndoneList interface {
	Add(*Undone) error
	Close() error
}

// transactions has those of a partition in their order, in a temporary file.
type transactions struct {
	spool
	last wire.Version
}

func (t *transactions) take(record *changes.Record) error {
	// A large record is archived in parts.
	if record.Cause != changes.Committed || len(record.ID) == 0 || record.Version == t.last {
		return nil
	}
	t.last = record.Version
	encoded, _ := json.Marshal(undoneBy(record)) // its time is one of the cluster's
	return t.add(encoded)
}

// receipt is what a restore leaves in the feed once its list is out. Without one, the next restore lists the same again.
type receipt struct {
	// Time and Version are those of the restore's lock.
	Time    int64        `json:"time"`
	Version wire.Version `json:"version"`
	// The restored state has the records from Before this time, and the Late ones, whose homes had decided by then.
	Before int64          `json:"before"`
	Late   []wire.Version `json:"late,omitempty"`
}

// stretch is a part of the history with no restore in it. It begins after one, or at a time if that has no version.
type stretch struct{ from, to receipt }

func (s *stretch) has(u *Undone) bool {
	within := func(r *receipt) bool { return u.Time.UnixMilli() < r.Before || slices.Contains(r.Late, u.Version) }
	if s.from.Version != 0 {
		return u.Version > s.from.Version && within(&s.to)
	}
	return !within(&s.from) && within(&s.to)
}

// fork returns what only the present state has, and only the wanted one, and the time before which they are the same.
func fork(receipts []receipt, wanted receipt) (undone, redone []stretch, at int64) {
	ends := [2]receipt{{Before: changes.Now}, wanted}
	var own [2][]stretch
	for ends[0].Before != ends[1].Before {
		later := 0
		if ends[1].Before > ends[0].Before {
			later = 1
		}
		end, other := ends[later], ends[1-later]
		from := receipt{Before: other.Before, Late: other.Late}
		for _, r := range receipts {
			if r.Time >= other.Before && r.Time < end.Before && r.Before < end.Before && r.Version > from.Version {
				from = r
			}
		}
		own[later], ends[later] = append(own[later], stretch{from, end}), from
	}
	return own[0], own[1], ends[0].Before
}

func (r *rewinder) takeReceipt(record *changes.Record) error {
	encoded := store.ReceiptIn(record)
	if encoded == nil {
		return nil
	}
	r.receipts = append(r.receipts, receipt{})
	return json.Unmarshal(encoded, &r.receipts[len(r.receipts)-1])
}

// report lists what this run has undone, and leaves its receipt.
func (r *rewinder) report(ctx context.Context) error {
	r.own.Late = r.held.late()
	if err := r.list(ctx); err != nil {
		return fmt.Errorf("the list of what was undone is incomplete: %w", err)
	}
	encoded, _ := json.Marshal(&r.own) // it has only numbers
	if err := r.persist(ctx, func() error { return r.postRewrite(ctx, &store.Rewrite{Receipt: encoded}) }); err != nil {
		return fmt.Errorf("a later restore may list the same transactions again: %w", err)
	}
	return nil
}

func (r *rewinder) list(ctx context.Context) error {
	if r.Relist {
		r.receipts = nil
	}
	if err := r.readBackToFork(ctx); err != nil {
		return err
	}
	undone, redone, _ := fork(r.receipts, r.own)
	passed := 0
	for _, all := range []*transactions{&r.earlier, &r.later} {
		err := all.each(func(encoded []byte) error {
			var u Undone
			if err := json.Unmarshal(encoded, &u); err != nil {
				return err
			} else if slices.ContainsFunc(undone, func(s stretch) bool { return s.has(&u) }) {
				return r.Undone.Add(&u)
			} else if all == &r.later {
				passed++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if passed > 0 {
		fmt.Fprintf(r.notes, "an earlier restore has undone and listed %d more transactions since that time; --relist lists those too\n", passed)
	}
	for _, s := range slices.Backward(redone) {
		fmt.Fprintf(r.notes, "what an earlier restore undid between %s and %s applies again\n", lastInstant(max(s.from.Before, s.from.Time)), lastInstant(s.to.Before))
	}
	return r.Undone.Close()
}

// readBackToFork is for a time whose own history an earlier restore has left. That may have brought back
// transactions from before the time, which an even earlier one had undone.
func (r *rewinder) readBackToFork(ctx context.Context) error {
	// first is the backup since which all receipts are known.
	first, whole := r.base, true
	read := func(take func(*changes.Record) error) error {
		return r.eachArchived(ctx, first.number, r.scanned, func(record *changes.Record) error {
			if string(record.Partition) != r.Partition || record.Time >= r.before {
				return nil
			}
			return take(record)
		}, func(e *entry) ([]section, error) {
			whole = whole && e.Run <= first.number
			return r.ownSections(e), nil
		})
	}
	undone, _, at := fork(r.receipts, r.own)
	for ; whole && int64(first.manifest.shardTime()) >= at; undone, _, at = fork(r.receipts, r.own) {
		older, err := r.archive.baseBefore(ctx, at)
		if whole = older.manifest != nil; whole {
			first = older
			err = read(r.takeReceipt)
		}
		if err != nil {
			return err
		}
	}
	if !whole {
		fmt.Fprintf(r.notes, "the archive lacks some history since %s, to which an earlier restore went; what that one brought back may be missing from the list\n", lastInstant(at))
	}
	if !slices.ContainsFunc(undone, func(s stretch) bool { return max(s.from.Before, s.from.Time) < r.before }) {
		return nil
	}
	return read(r.earlier.take)
}
