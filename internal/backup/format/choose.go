package format

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
)

// ProveRemains is prove for records that have been replayed already, and so passes over files that were lost since.
func (a *Archive) ProveRemains(ctx context.Context, after, last uint64, replayed Period) error {
	var p Proof
	unlessLost := func(err error) error {
		if retry.IsMarkedFinal(err) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	for reached := int64(0); after < last && reached < replayed.Before; after += EntriesInRound {
		entries := make([]*Entry, min(EntriesInRound, last-after))
		err := parallel.Do(ctx, len(entries), retry.ShardsAtOnce, func(ctx context.Context, i int) (err error) {
			entries[i], err = a.Entry(ctx, after+1+uint64(i))
			return unlessLost(err)
		})
		for _, e := range entries {
			if err == nil && e != nil {
				reached, err = e.Through, unlessLost(p.ReadValues(ctx, a, replayed, e))
			}
		}
		if err != nil {
			return err
		}
	}
	return p.CheckValues()
}

// BoundAt returns zero for the zero time.
func BoundAt(at time.Time) int64 {
	if at.IsZero() {
		return 0
	}
	return max(at.UnixMilli(), 0) + 1
}

// Choose returns the backup from which a time is reached, with the entry that passes it. A bound of zero becomes the latest,
// unless the archive shows that the cluster went on after that.
func (a *Archive) Choose(ctx context.Context, before int64) (b Base, end *Entry, _ int64, err error) {
	limit := before
	if limit == 0 {
		limit = changes.Now
	}
	b, end, gap, err := a.ReachedBase(ctx, limit)
	if err != nil {
		return b, nil, 0, err
	}
	switch leap, leapt := end.leapOver(before); {
	case before == 0 && gap:
		return b, nil, 0, fmt.Errorf("the archive goes on after a gap, and has no full backup since; wait for `catena backup --follow` to finish one, or give up the later writes with --at %s", LastInstant(end.Through))
	case before == 0:
		return b, end, end.Through, nil
	case before > end.Through && gap:
		return b, nil, 0, fmt.Errorf("the archive has a gap from %s until its next full backup", LastInstant(end.Through))
	case before > end.Through:
		return b, nil, 0, fmt.Errorf("the archive reaches only to %s", LastInstant(end.Through))
	case leapt:
		return b, nil, 0, fmt.Errorf("the cluster's time leapt from %s to %s, as when most of its clocks are ahead, so no time in between can be told from another; `catena changes` prints the time of each write",
			LastInstant(leap.From), LastInstant(leap.Until))
	}
	if i := slices.IndexFunc(end.Blurs, func(b Blur) bool { return b.Spoils(before) }); i >= 0 {
		return b, nil, 0, fmt.Errorf("the archive lacks large values that were replaced before it had them; choose a time up to %s, or from %s on",
			LastInstant(end.Blurs[i].From), LastInstant(end.Blurs[i].Until))
	}
	return b, end, before, nil
}

// ReachedBase returns the newest backup before a time, and what reach does. An index that has lost its newest entries
// may end before a backup's cut, and then an older one is taken.
func (a *Archive) ReachedBase(ctx context.Context, limit int64) (b Base, end *Entry, gap bool, _ error) {
	last, err := a.LastNumber(ctx)
	if err != nil {
		return b, nil, false, err
	}
	var passed error
	for cutBefore := limit; ; {
		if b, err = a.BaseBefore(ctx, cutBefore); err != nil {
			return b, nil, false, err
		} else if b.Manifest == nil && limit == changes.Now {
			return b, nil, false, cmp.Or(passed, fmt.Errorf("the archive %v has no finished full backup yet", a.Target))
		} else if b.Manifest == nil {
			return b, nil, false, cmp.Or(passed, fmt.Errorf("the archive %v has no full backup from %s or earlier", a.Target, LastInstant(cutBefore)))
		}
		cutBefore = int64(b.Manifest.ShardTime())
		end, gap, err = a.Reach(ctx, b.Number, b.Number+1, limit)
		if short := b.Number >= last && errors.Is(err, fs.ErrNotExist); !short && (err != nil || end.Through > cutBefore) {
			return b, end, gap, err
		}
		why := fmt.Errorf("the archive has lost the entries that reach %v; as a plain backup, that restores the state as of %s", a.BaseOptions(b.Number).Target, LastInstant(cutBefore+1))
		fmt.Fprintf(a.Progress, "passing over a full backup: %v\n", why)
		passed = cmp.Or(passed, why)
	}
}

// NoteGap tells whoever has accepted a loss that the cluster went on after the gap.
func (a *Archive) NoteGap(end *Entry, gap bool) {
	if gap {
		fmt.Fprintf(a.Progress, "the archive goes on after a gap, so this state lacks the writes after %s; a restore into a new cluster has them once there is a later full backup\n", LastInstant(end.Through))
	}
}
