package partition

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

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

// takeReceipt passes over that of an emptied partition. To go back before it only makes its commits whole again.
func (r *rewinder) takeReceipt(record *changes.Record) error {
	found, err := record.AppendReceipt(nil)
	if len(found) > 0 && found[0].Before != 0 {
		r.receipts = append(r.receipts, found...)
	}
	return err
}

// wanted describes the state to which this run goes.
func (r *rewinder) wanted() changes.Receipt {
	return changes.Receipt{Time: r.own.Time, Version: r.own.Version, Before: r.before, Late: r.held.late()}
}

func (r *rewinder) receipt(listed bool) []byte {
	own := r.wanted()
	own.Unlisted = !listed
	return own.Encode()
}

// listedReceipts returns those of the restores whose lists are not to come again.
func (r *rewinder) listedReceipts() []changes.Receipt {
	return slices.DeleteFunc(slices.Clone(r.receipts), func(earlier changes.Receipt) bool { return earlier.Unlisted || r.Relist })
}

func (u *Undone) isIn(stretches []changes.Stretch) bool {
	return slices.ContainsFunc(stretches, func(s changes.Stretch) bool { return s.Has(u.Version, u.Time.UnixMilli()) })
}

// eachIn visits the transactions of some stretches, and counts the others that the wanted state lacks.
func (r *rewinder) eachIn(stretches []changes.Stretch, visit func(*Undone) error) (passed int, err error) {
	lacked, _, _ := changes.Fork(nil, r.wanted())
	for _, all := range []*transactions{&r.earlier, &r.later} {
		err := all.each(func(encoded []byte) error {
			var u Undone
			if err := json.Unmarshal(encoded, &u); err != nil {
				return err
			} else if u.isIn(stretches) {
				return visit(&u)
			} else if u.isIn(lacked) {
				passed++
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return passed, nil
}

// checkSplits refuses to change only one part of a commit over several partitions, unless the operator has said so.
func (r *rewinder) checkSplits(ctx context.Context) error {
	if r.As != "" || r.SplitCommits {
		return nil
	} else if err := r.readBackToFork(ctx); err != nil {
		return err
	}
	const advice = "--as makes a copy to look at. --split-commits restores the partition all the same, and lists the commits for you to settle"
	undone, redone, _ := changes.Fork(r.receipts, r.wanted())
	split, others := 0, map[string]bool{}
	_, err := r.eachIn(slices.Concat(undone, redone), func(u *Undone) error {
		split += min(len(u.Partitions), 1)
		for _, name := range u.Partitions {
			if string(name) != r.Partition {
				others[fmt.Sprintf("%q", name)] = true
			}
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case split > 0:
		return fmt.Errorf("the restore would undo, or bring back, the parts in %q of %d commits with %s, and leave the other parts as they are; "+
			"what those commits have moved could then exist twice, or not at all\n%s", r.Partition, split, admin.Some(slices.Sorted(maps.Keys(others))), advice)
	case r.forkUnknown:
		return errors.New("without that history, the restore may undo only one part of a commit over several partitions\n" + advice)
	}
	return nil
}

// list gives the operator what this run has undone.
func (r *rewinder) list(ctx context.Context) error {
	if err := r.readBackToFork(ctx); err != nil {
		return err
	}
	undone, redone, _ := changes.Fork(r.listedReceipts(), r.wanted())
	passed, err := r.eachIn(undone, r.Undone.Add)
	if err != nil {
		return err
	}
	if passed > 0 {
		fmt.Fprintf(r.notes, "an earlier restore has undone and listed %d more transactions since that time; --relist lists those too\n", passed)
	}
	for _, s := range slices.Backward(redone) {
		fmt.Fprintf(r.notes, "what an earlier restore undid between %s and %s applies again\n", format.LastInstant(max(s.From.Before, s.From.Time)), format.LastInstant(s.To.Before))
	}
	return r.Undone.Close()
}

// readBackToFork is for a time whose own history an earlier restore has left. That may have brought back
// transactions from before the time, which an even earlier one had undone.
func (r *rewinder) readBackToFork(ctx context.Context) error {
	if len(r.receipts) == r.readBackFor {
		return nil
	}
	defer func() { r.readBackFor = len(r.receipts) }()
	// The list goes by fewer receipts than the state does.
	forks := func() ([]changes.Stretch, int64) {
		undone, redone, at := changes.Fork(r.receipts, r.wanted())
		listed, _, listedAt := changes.Fork(r.listedReceipts(), r.wanted())
		return slices.Concat(undone, redone, listed), min(at, listedAt)
	}
	// first is the backup since which all receipts are known.
	first, whole := r.base, true
	read := func(take func(*changes.Record) error) error {
		return r.eachArchived(ctx, first.Number, r.scanned, func(record *changes.Record) error {
			if string(record.Partition) != r.Partition || record.Time >= r.before {
				return nil
			}
			return take(record)
		}, func(e *format.Entry) ([]format.Section, error) {
			whole = whole && e.Run <= first.Number
			return r.ownSections(e), nil
		})
	}
	differing, at := forks()
	for ; whole && int64(first.Manifest.ShardTime()) >= at; differing, at = forks() {
		older, err := r.archive.BaseBefore(ctx, at)
		if whole = older.Manifest != nil; whole {
			first = older
			err = read(r.takeReceipt)
		}
		if err != nil {
			return err
		}
	}
	if r.forkUnknown = !whole; r.forkUnknown {
		fmt.Fprintf(r.notes, "the archive lacks some history since %s, to which an earlier restore went; what that one brought back may be missing from the list\n", format.LastInstant(at))
	}
	if !slices.ContainsFunc(differing, func(s changes.Stretch) bool { return max(s.From.Before, s.From.Time) < r.before }) {
		return nil
	}
	err := r.earlier.close()
	r.earlier = transactions{}
	return errors.Join(err, read(r.earlier.take))
}
