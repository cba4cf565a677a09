package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/storage/store"
)

// An archive that has lost its newest entry gets another with the same number, and other records. So a shard
// remembers which entry it has replayed, and not only its number. Through the chain that stands for all before.

// bookmark is what a command keeps in the Entry of a shard's point, which the shard only compares.
type bookmark struct {
	// next is the first entry that has a record which the shard lacks.
	next uint64
	// seal is that of the first entry that reaches the point's To. A standby of release 0.6.0 has zero,
	// but amid a round that was not staged, where nothing else shows in which order the records were counted.
	seal uint32
}

func bookmarkOf(p store.ReplayPoint) bookmark {
	return bookmark{p.Entry & math.MaxUint32, uint32(p.Entry >> 32)}
}

func (b bookmark) stored() uint64 { return uint64(b.seal)<<32 | b.next }

func (e *entry) seal() uint32 { return max(uint32(e.hash), 1) }

func errRewritten(before int64) error {
	return finalErr(fmt.Errorf("the archive has lost the entry from which the cluster has the changes up to %s, and has another in its place; only a new cluster can be brought past that time", lastInstant(before)))
}

// endUnsealed sees to it that no count without a seal is applied to the archive, which may have the records in
// another order by now. Shards that have staged such a round take it from there. It reports whether any has.
func (r *replay) endUnsealed(ctx context.Context, shards []cluster.ShardID, from, to int64) (bool, error) {
	var ended atomic.Bool
	lead := r.lead()
	staged := r.staging != nil && from > 0 && to == lead.To && slices.ContainsFunc(r.origins, func(o store.Origin) bool {
		return o.Replayed.To == to && bookmarkOf(o.Replayed.ReplayPoint).seal == 0
	})
	err := parallel.Do(ctx, len(shards), r.Parallel, func(ctx context.Context, i int) error {
		at := r.origins[shards[i]].Replayed.ReplayPoint
		if at.Count > 0 && bookmarkOf(at).seal != 0 {
			return nil
		}
		if staged {
			if err := r.replayStaged(ctx, shards[i], lead); !errors.Is(err, errNotStaged) {
				ended.Store(true)
				return err
			}
		}
		if at = r.origins[shards[i]].Replayed.ReplayPoint; at.Count == 0 {
			return nil
		}
		// Another command may have ended the round, and so deleted what was staged.
		if now, err := r.take(ctx, shards[i], nil); err != nil || now.Replayed.ReplayPoint != at {
			return cmp.Or(err, errMoved)
		}
		return finalErr(fmt.Errorf("shard %d was left amid some changes, as by the command of release 0.6.0, and nothing shows that the archive still has them in that order; take a new cluster", shards[i]))
	})
	return ended.Load(), err
}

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
		if err := r.checkDone(ctx, known[0], at.From); err != nil {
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

// checkDone needs no seal: the entries that the shards are done with have nothing after their time.
func (r *replay) checkDone(ctx context.Context, last *entry, time int64) (err error) {
	later := period{from: time, before: changes.Now}
	for e := last; err == nil; e, err = r.archive.entry(ctx, e.Number-1) {
		if e.Through > time || len(later.sectionsOf(e)) > 0 {
			return errRewritten(time)
		} else if e.latest() < time || e.Number <= r.base.number+1 {
			return nil
		}
	}
	if errors.As(err, new(lostEntry)) {
		return nil
	}
	return err
}

// checkSeals covers the shards whose points lie in a round, or at its ends.
func (r *replay) checkSeals(round period, entries []*entry) error {
	for _, o := range r.origins {
		to, seal := o.Replayed.To, bookmarkOf(o.Replayed.ReplayPoint).seal
		if seal != 0 && round.from <= to && to <= round.before && !slices.ContainsFunc(entries, func(e *entry) bool { return e.seal() == seal }) {
			return errRewritten(to)
		}
	}
	return nil
}

// proveUnsealed checks what release 0.6.0 may have replayed into a standby, as far as the archive still has it.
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
	} else if !wasMarkedFinal(err) {
		return err
	}
	last, err := r.archive.lastNumber(ctx)
	if err != nil {
		return err
	}
	return r.archive.proveRemains(ctx, after, last, replayed)
}

// proveRemains is prove for records that have been replayed already, and so passes over files that were lost since.
func (a *Archive) proveRemains(ctx context.Context, after, last uint64, replayed period) error {
	var p proof
	unlessLost := func(err error) error {
		if wasMarkedFinal(err) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	for reached := int64(0); after < last && reached < replayed.before; after += entriesInRound {
		entries := make([]*entry, min(entriesInRound, last-after))
		err := parallel.Do(ctx, len(entries), shardsAtOnce, func(ctx context.Context, i int) (err error) {
			entries[i], err = a.entry(ctx, after+1+uint64(i))
			return unlessLost(err)
		})
		for _, e := range entries {
			if err == nil && e != nil {
				reached, err = e.Through, unlessLost(p.readValues(ctx, a, replayed, e))
			}
		}
		if err != nil {
			return err
		}
	}
	return p.checkValues()
}
