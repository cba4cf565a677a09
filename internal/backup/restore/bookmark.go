package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/storage/store/record"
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

func bookmarkOf(p record.ReplayPoint) bookmark {
	return bookmark{p.Entry & math.MaxUint32, uint32(p.Entry >> 32)}
}

func (b bookmark) stored() uint64 { return uint64(b.seal)<<32 | b.next }

func sealOf(e *format.Entry) uint32 { return max(uint32(e.Hash), 1) }

func errRewritten(before int64) error {
	return retry.Final(fmt.Errorf("the archive has lost the entry from which the cluster has the changes up to %s, and has another in its place; only a new cluster can be brought past that time", format.LastInstant(before)))
}

// provenWindow is window for entries that go on from those which the shards have replayed. A standby can be
// opened after any round, so each of its rounds must also end with every value.
func (r *replay) provenWindow(ctx context.Context, at record.ReplayPoint, limit int64, last uint64) (records format.Period, entries []*format.Entry, err error) {
	var (
		p     format.Proof
		known []*format.Entry
	)
	// A backup needs no entry from before its cut.
	if at.Entry > r.base.Number+1 {
		if known, err = r.archive.Entries(ctx, &p, at.Entry-2, at.Entry-1); err != nil {
			return records, nil, err
		}
		if err := r.checkDone(ctx, known[0], at.From); err != nil {
			return records, nil, err
		}
	}
	if records.From = at.From; at.From == 0 {
		records = r.base.UpTo(0)
	}
	if records.Before, entries, err = r.window(ctx, &p, at, limit, last); err == nil {
		err = r.checkSeals(records, append(known, entries...))
	}
	for i := 0; err == nil && r.staging != nil && i < len(entries); i++ {
		err = p.ReadValues(ctx, r.archive, records, entries[i])
	}
	if err != nil {
		return records, nil, err
	}
	return records, entries, p.CheckValues()
}

// checkDone needs no seal: the entries that the shards are done with have nothing after their time.
func (r *replay) checkDone(ctx context.Context, last *format.Entry, time int64) (err error) {
	later := format.Period{From: time, Before: changes.Now}
	for e := last; err == nil; e, err = r.archive.Entry(ctx, e.Number-1) {
		if e.Through > time || len(later.SectionsOf(e)) > 0 {
			return errRewritten(time)
		} else if e.Latest() < time || e.Number <= r.base.Number+1 {
			return nil
		}
	}
	if errors.As(err, new(format.LostEntry)) {
		return nil
	}
	return err
}

// checkSeals covers the shards whose points lie in a round, or at its ends.
func (r *replay) checkSeals(round format.Period, entries []*format.Entry) error {
	for _, o := range r.origins {
		to, seal := o.Replayed.To, bookmarkOf(o.Replayed.ReplayPoint).seal
		if seal != 0 && round.From <= to && to <= round.Before && !slices.ContainsFunc(entries, func(e *format.Entry) bool { return sealOf(e) == seal }) {
			return errRewritten(to)
		}
	}
	return nil
}
