package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store"
)

// A promotion ends its archive by creating the next entry itself. Only one command can create an entry, so
// from then on the archive takes no record that the standby lacks, however slow or paused its command was.

var errStillWritten = errors.New("the archive is still being written; freeze or stop its cluster, stop `catena backup --follow`, and try again")

var errEndsShort = errors.New("it cannot come to the archive's end, as after a promotion that was begun without the archive; a new standby can")

var errWithoutArchive = errors.New("without the archive, the old cluster cannot be found")

var errUnproved = errors.New("nothing proves that there are none")

// allow is the one rule of all promotions: any doubt needs the operator's word. The standby would have the records before a time.
func (r *replay) allow(before int64, doubts ...error) error {
	if len(doubts) == 0 {
		return nil
	}
	loss := fmt.Errorf("the standby lacks any writes that were confirmed after %s, and %w:\n%w", lastInstant(before), errUnproved, errors.Join(doubts...))
	if !r.acceptLoss {
		return fmt.Errorf("%w\nTo open it without them, make sure that no other cluster with this data takes writes, and add --accept-loss", loss)
	}
	fmt.Fprintln(r.Progress, loss)
	return nil
}

// closeArchive refuses while there is any sign that another cluster with the same data takes writes.
// It returns the time that the standby must reach to have every write, or zero if the operator has accepted a loss.
func (r *replay) closeArchive(ctx context.Context, to aim) (proved int64, _ error) {
	a, isOwn := r.archive, func(heir site) bool { return heir.Cluster == r.ID }
	if err := a.beginWriting(ctx); err != nil {
		return 0, fmt.Errorf("a promotion must write to the archive, to close it: %w", err)
	}
	for {
		last, err := a.lastEntry(ctx)
		if err != nil {
			return 0, err
		}
		closed := slices.ContainsFunc(last.Heirs, isOwn)
		if len(last.Heirs) == 0 {
			err = a.watchAfter(ctx, last)
		}
		if err == nil {
			proved, err = r.proveEnd(ctx, last, to.base)
		}
		if err == nil && !closed {
			end := last.next()
			end.Window, end.Servers, end.Heirs = last.Window, last.Servers, append(last.Heirs, r.site())
			err = a.add(ctx, end)
		}
		if !errors.Is(err, errEntryTaken) {
			return proved, err
		}
		// Another promotion may have come first.
		if next, err := a.entry(ctx, last.Number+1); err != nil {
			return 0, err
		} else if len(next.Heirs) == 0 {
			return 0, errStillWritten
		}
	}
}

func (r *replay) proveEnd(ctx context.Context, last *entry, base uint64) (proved int64, _ error) {
	doubts, err := r.doubts(ctx, last, base)
	before, ending := r.furthest(), r.highestPhase() == store.Ending || r.count(store.Restored) > 0
	if ending && before < last.Through {
		doubts = append(doubts, errEndsShort)
	}
	if err != nil || len(doubts) == 0 {
		return last.Through, err
	}
	// The replay reports any damage that is in its way.
	if end, _, _ := r.reachable(ctx); end != nil && !ending {
		before = max(before, end.Through)
	}
	return 0, r.allow(before, doubts...)
}

// watchAfter looks for an entry after the last. That is the only sign of a cluster which reaches the archive, and which this command does not reach.
func (a *Archive) watchAfter(ctx context.Context, last *entry) error {
	for began := time.Now(); time.Since(began) < 3*waveEvery; {
		if !sleep.For(ctx, waveEvery/2) {
			return context.Cause(ctx)
		}
		if now, err := a.lastNumber(ctx); err != nil {
			return err
		} else if now > last.Number {
			return errEntryTaken
		}
	}
	return nil
}

// checkOpen is for a command that would write after an entry.
func (a *Archive) checkOpen(e *entry) error {
	if len(e.Heirs) == 0 {
		return nil
	}
	return final{fmt.Errorf("the archive %v is closed, since its standby %s has been promoted; retire this cluster, or if it is to go on, stop the other and archive this one into a new target",
		a.Target, e.Heirs[len(e.Heirs)-1].Cluster)}
}
