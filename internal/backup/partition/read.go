package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func (r *rewinder) prepare(ctx context.Context, o format.Options) (at string, err error) {
	defer progress.Show(r.notes, func() string { return "read " + humanize.IBytes(uint64(r.read.Load())) })()
	var end *format.Entry
	if r.archive != nil {
		if r.base, end, r.before, err = r.archive.Choose(ctx, format.BoundAt(r.At)); err != nil {
			return "", err
		}
		defer r.archive.Borrow(ctx, r.base.Number).End(ctx)
		o, r.scanned = r.archive.BaseOptions(r.base.Number), r.base.Number
	}
	from, err := control.BeginReading(ctx, o)
	if err == nil {
		err = r.readBackup(ctx, from)
	}
	if err != nil {
		return "", err
	}
	if at = from.Manifest.Taken.Format(time.RFC3339); r.archive != nil {
		r.expiry = format.Expiry{Window: end.Window, Before: ids.Millis(r.before - 1 - end.Window.Milliseconds())}
		r.losses = r.losses.Join(record.Carried{Lost: ids.Millis(end.Losses.At(r.before)), Checked: ids.Millis(min(end.Losses.Unchecked, r.before))})
		at, err = format.LastInstant(r.before), r.scanTo(ctx, end.Number)
	}
	if err == nil {
		err = r.proof.CheckValues()
	}
	if err == nil {
		err = r.findDecisions(ctx, from)
	}
	if err == nil {
		err = r.settleHolds()
	}
	switch {
	case err != nil:
		return "", err
	case r.lockedThen:
		return "", fmt.Errorf("the partition %q was being restored at %s; choose another time", r.Partition, at)
	}
	return at, nil
}

func (r *rewinder) readBackup(ctx context.Context, from *control.Reading) error {
	m := from.Manifest
	r.origin, r.expiry = m.Cluster, m.Expiry
	for i, file := range m.Shards {
		// An older backup does not say what each shard owned.
		if m.Format >= format.PiecedFormat && !slices.ContainsFunc(file.Ranges, func(owned cluster.HashRange) bool { return owned.Has(r.hash) }) {
			continue
		}
		r.floor, r.newest, r.edge = file.Version, max(r.newest, file.Version), max(r.edge, file.Edge)
		r.taken = max(r.taken, cmp.Or(file.Time, record.ClockAt(m.Taken)))
		r.earliest = max(r.earliest, file.Earliest, min(r.taken, record.ClockAt(m.Taken)))
		r.losses = r.losses.Join(record.Carried{Lost: file.Lost, Checked: file.Checked})
		for _, piece := range m.PiecesOf(cluster.ShardID(i)) {
			if err := from.EachRow(ctx, piece, &r.read, r.takeRow); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rewinder) takeRow(row *record.Row, _ []byte) error {
	switch {
	case string(row.Partition) != r.Partition:
	case row.Kind == record.KeyRow:
		return r.state.write(row.Name, row.Value)
	case row.Kind == record.NamedIDRow && r.wantsIDs():
		return r.ids.takeEarlier(row.Name, row.Value)
	case row.Kind == record.ExpiringIDRow:
		return r.ids.takeExpiring(row.Name, row.Value.Bytes)
	case row.IsLock():
		r.lockedThen = true
	case row.Kind == record.HoldRow:
		return r.held.take(row.Name, row.Value, 0)
	}
	return nil
}

// scanUntil reads the archive to its end, and then as it grows. done is told how many entries have come since that first end.
func (r *rewinder) scanUntil(ctx context.Context, patience time.Duration, done func(entries int) (bool, error)) error {
	first, err := r.archive.LastNumber(ctx)
	for last, grown := first, time.Now(); err == nil; last, err = r.archive.LastNumber(ctx) {
		if last > r.scanned {
			if err := r.scanTo(ctx, last); err != nil {
				return err
			}
			grown = time.Now()
		}
		if is, err := done(int(last - first)); is || err != nil {
			return err
		} else if time.Since(grown) > patience+2*format.WaveEvery {
			return errors.New("the archive is not being written; `catena backup --follow` must run, so that all that is undone is known")
		} else if !sleep.For(ctx, format.WaveEvery/4) {
			return context.Cause(ctx)
		}
	}
	return err
}

func (r *rewinder) scanTo(ctx context.Context, last uint64) error {
	var afterGap *format.Entry
	err := r.eachArchived(ctx, r.scanned, last, r.takeRecord, func(e *format.Entry) ([]format.Section, error) {
		if afterGap == nil && e.Run > max(r.base.Number, r.gaps.run) {
			afterGap = e
		}
		if afterGap != nil {
			return nil, nil
		}
		r.held.noteEntry(e)
		return r.ownSections(e), r.proof.TakeEntry(r.archive, e)
	})
	if err != nil {
		return err
	} else if afterGap == nil {
		r.scanned = max(r.scanned, last)
		return r.checkGaps(r.lastLock)
	} else if err := r.crossGap(afterGap); err != nil {
		return err
	}
	return r.scanTo(ctx, last)
}

func (r *rewinder) ownSections(e *format.Entry) []format.Section {
	return slices.DeleteFunc(e.Sections, func(s format.Section) bool { return !s.Has(r.hash) })
}

// eachArchived visits the records in the chosen sections of the entries after one, up to the last.
func (r *rewinder) eachArchived(ctx context.Context, after, last uint64, visit func(*changes.Record) error, choose func(*format.Entry) ([]format.Section, error)) error {
	return r.archive.Walk(ctx, after, last, choose, func(content []byte) error {
		r.read.Add(int64(len(content)))
		return format.EachRecord(content, visit)
	})
}

func (r *rewinder) takeRecord(rec *changes.Record) (err error) {
	if string(rec.Partition) != r.Partition || rec.Version <= r.floor {
		return nil
	}
	r.newest = max(r.newest, rec.Version)
	wanted := rec.Time < r.before
	if wanted {
		r.proof.TakeRecord(rec)
	}
	for i := 0; i < len(rec.Changes) && err == nil; i++ {
		c := &rec.Changes[i]
		if lock, isLock := record.LockIn(rec.Partition, c); isLock {
			r.lastLock, r.lockedThen = lock, wanted && lock != nil || !wanted && r.lockedThen
			r.own = changes.Receipt{Time: rec.Time, Version: rec.Version}
		}
		switch {
		case !wanted && c.Space == record.NamedIDSpace && r.As == "":
			err = r.ids.takeLater(c.Key, c.Value, rec.Time, rec.Version == r.own.Version)
		case !wanted && c.Space == record.HoldSpace:
			r.held.noteEnd(c.Key, rec.Version)
		case !wanted:
		case c.Space == record.HoldSpace && rec.Version != r.own.Version:
			err = r.held.take(c.Key, c.Value, rec.Time)
		case c.Space == changes.Keys && c.Prefix:
			err = r.state.deletePrefix(c.Key)
		case c.Space == changes.Keys:
			err = r.state.write(c.Key, c.Value)
		case c.Space == record.NamedIDSpace && r.wantsIDs():
			err = r.ids.takeEarlier(c.Key, c.Value)
		}
	}
	verdict := wire.Value{Kind: wire.Bytes, Bytes: rec.Verdict}
	if err == nil && len(rec.Verdict) > 0 && rec.Named && wanted && r.wantsIDs() {
		err = r.ids.takeEarlier(rec.ID, verdict)
	} else if err == nil && len(rec.Verdict) > 0 && !rec.Named && wanted {
		err = r.ids.takeExpiring(rec.ID, rec.Verdict)
	}
	if err != nil || r.As != "" {
		return err
	}
	switch {
	case len(rec.Verdict) == 0, wanted:
	case rec.Named:
		err = r.ids.takeLater(rec.ID, verdict, rec.Time, false)
	case record.Undoable(rec.Verdict):
		err = r.ids.expiring.add(rec.ID)
	}
	if err == nil && !wanted {
		err = r.later.take(rec)
	}
	return errors.Join(err, r.takeReceipt(rec))
}
