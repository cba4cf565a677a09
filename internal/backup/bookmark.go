package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/catena/internal/storage/store"
)

// An archive that has lost its newest entry gets another with the same number, and other records. So a shard
// remembers which entry it has replayed, and not only its number. Through the chain that stands for all before.

// bookmark is what a command keeps in the Entry of a shard's point, which the shard only compares.
type bookmark struct {
	// next is the first entry that has a record which the shard lacks.
	next uint64
	// seal is that of the first entry that reaches the point's To. It is zero if release 0.6.0 wrote the point.
	seal uint32
}

func bookmarkOf(p store.ReplayPoint) bookmark {
	return bookmark{p.Entry & math.MaxUint32, uint32(p.Entry >> 32)}
}

func (b bookmark) stored() uint64 { return uint64(b.seal)<<32 | b.next }

func (e *entry) seal() uint32 { return max(uint32(e.hash), 1) }

// provenWindow is window for entries that go on from those which the shards have replayed. A standby can be
// opened after any round, so each of its rounds must also end with every value.
func (r *replay) provenWindow(ctx context.Context, at store.ReplayPoint, limit int64, last uint64) (records period, entries []*entry, err error) {
	var (
		p     proof
		known []*entry
	)
	// A backup needs no entry from before its cut.
	if at.Entry > r.base.number+1 {
		if known, err = r.archive.entries(ctx, &p, at.Entry-2, at.Entry-1); err != nil {
			return records, nil, err
		}
	}
	if records.from = at.From; at.From == 0 {
		records = r.base.upTo(0)
	}
	if records.before, entries, err = r.window(ctx, &p, at, limit, last); err == nil {
		err = r.checkSeals(records, append(known, entries...))
	}
	for i := 0; err == nil && r.staging != nil && i < len(entries); i++ {
		err = p.readValues(ctx, r.archive, records, entries[i])
	}
	if err != nil {
		return records, nil, err
	}
	return records, entries, p.checkValues()
}

// checkSeals covers the shards whose points lie in a round, or at its ends.
func (r *replay) checkSeals(round period, entries []*entry) error {
	for i, o := range r.origins {
		to, seal := o.Replayed.To, bookmarkOf(o.Replayed.ReplayPoint).seal
		if seal != 0 && round.from <= to && to <= round.before && !slices.ContainsFunc(entries, func(e *entry) bool { return e.seal() == seal }) {
			return final{fmt.Errorf("the archive has lost the entry from which shard %d has the changes up to %s, and has another in its place; only a new cluster can be brought past that time", i, lastInstant(to))}
		}
	}
	return nil
}

// proveUnsealed checks what release 0.6.0 has replayed into a standby, as far as the archive still has it.
func (r *replay) proveUnsealed(ctx context.Context) error {
	lead := r.lead()
	if lead.To == 0 || bookmarkOf(lead).seal != 0 {
		return nil
	}
	// Pruning keeps all entries after the oldest backup.
	numbers, err := r.archive.numbersIn(ctx, basesFolder)
	i, _ := slices.BinarySearch(numbers, r.base.number)
	if err != nil || i == len(numbers) || numbers[i] >= lead.Entry {
		return err
	}
	after, replayed := numbers[i], period{before: lead.To}
	if b, err := r.archive.readBase(ctx, r.base.number); err == nil {
		replayed = b.upTo(lead.To)
	} else if !errors.As(err, new(final)) {
		return err
	}
	end, _, err := r.archive.reach(ctx, r.base.number, after+1, lead.To)
	if err != nil {
		return err
	}
	return r.archive.prove(ctx, after, end.Number, replayed)
}
