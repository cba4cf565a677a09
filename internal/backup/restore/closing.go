package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/record"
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
	loss := fmt.Errorf("the standby lacks any writes that were confirmed after %s, and %w:\n%w", format.LastInstant(before), errUnproved, errors.Join(doubts...))
	if !r.AcceptLoss {
		return fmt.Errorf("%w\nTo open it without them, make sure that no other cluster with this data takes writes, and add --accept-loss", loss)
	}
	fmt.Fprintln(r.Progress, loss)
	return nil
}

// closeArchive refuses while there is any sign that another cluster with the same data takes writes, and has those that answer cede.
// It returns the time that the standby must reach to have every write, or zero if the operator has accepted a loss.
func (r *replay) closeArchive(ctx context.Context, to aim) (proved int64, _ error) {
	a, isOwn := r.archive, func(heir format.Site) bool { return heir.Cluster == r.ID }
	if err := a.BeginWriting(ctx); err != nil {
		return 0, fmt.Errorf("a promotion must write to the archive, to close it: %w", err)
	}
	for {
		last, err := a.LastEntry(ctx)
		if err != nil {
			return 0, err
		}
		if len(last.Heirs) == 0 {
			err = watchAfter(ctx, a, last)
		}
		var promotion cluster.Promotion
		if err == nil {
			proved, promotion, err = r.proveEnd(ctx, last, to.base)
		}
		if err == nil && promotion != last.Promotion {
			end := last.Next()
			end.Window, end.Servers, end.Heirs, end.Promotion = last.Window, last.Servers, last.Heirs, promotion
			if !slices.ContainsFunc(end.Heirs, isOwn) {
				end.Heirs = append(end.Heirs, r.Site())
			}
			err = a.Add(ctx, end)
		}
		if !errors.Is(err, format.ErrEntryTaken) {
			return proved, err
		}
		// Another promotion may have come first.
		if next, err := a.Entry(ctx, last.Number+1); err != nil {
			return 0, err
		} else if len(next.Heirs) == 0 {
			return 0, errStillWritten
		}
	}
}

// proveEnd has the rivals cede only once nothing else stands in the promotion's way.
// No earlier proof counts, since the old cluster may have been taken back and written to.
func (r *replay) proveEnd(ctx context.Context, last *format.Entry, base uint64) (proved int64, _ cluster.Promotion, _ error) {
	var q inquiry
	defer q.close()
	if err := r.inquire(ctx, &q, last, base); err != nil {
		return 0, "", err
	}
	before, ending := r.furthest(), r.highestPhase() == record.Ending || r.count(record.Restored) > 0
	if ending && before < last.Through {
		q.doubts = append(q.doubts, errEndsShort)
	}
	if len(q.doubts) == 0 {
		proved = last.Through
	} else if end, _, _ := r.reachable(ctx); end != nil && !ending { // The replay reports any damage that is in its way.
		before = max(before, end.Through)
	}
	if err := r.allow(before, q.doubts...); err != nil {
		return 0, "", err
	}
	if !ending {
		if err := r.catchUp(ctx, last); err != nil {
			return 0, "", err
		}
	}
	promotion := q.promotionOf(r.ID)
	for _, other := range q.rivals {
		if err := other.cede(ctx, promotion, r.Progress); errors.Is(err, errCededMeanwhile) {
			return r.proveEnd(ctx, last, base)
		} else if errors.Is(err, control.ErrNotStored) && r.AcceptLoss && ctx.Err() == nil {
			fmt.Fprintln(r.Progress, err)
		} else if err != nil {
			return 0, "", err
		}
	}
	return proved, promotion, nil
}

// catchUp replays the archive up to its last entry, so that nothing is left to fail once the old cluster has ceded.
// It does what `restore --follow` would, and so a standby that it refuses can go on following.
func (r *replay) catchUp(ctx context.Context, last *format.Entry) error {
	// The command that follows may have gone on meanwhile.
	if err := r.survey(ctx); err != nil {
		return err
	} else if err := r.loadBase(ctx); err != nil {
		return err
	}
	if r.highestPhase() > record.Following {
		if err := r.enter(ctx, record.Promoting); err != nil {
			return err
		}
	}
	_, _, err := r.replayRest(ctx)
	switch {
	case err == nil:
	case errors.Is(err, errPromoted) || !retry.IsLasting(err) || r.settle(ctx) != nil:
		return fmt.Errorf("%w\n%s", err, closedNothing)
	case !r.StopShort:
		return fmt.Errorf("%w\n%s. Mend that or promote another standby, or add --accept-loss --stop-short to open this one as of %s", err, closedNothing, format.LastInstant(r.furthest()))
	default:
		r.stoppedShort = true
		if err := r.allow(r.furthest(), err); err != nil {
			return err
		}
	}
	if now, err := r.archive.LastNumber(ctx); err != nil || now <= last.Number {
		return err
	}
	return format.ErrEntryTaken
}

const closedNothing = "This command has closed neither the old cluster nor the archive"

// watchAfter looks for an entry after the last. That is the only sign of a cluster which reaches the archive, and which this command does not reach.
func watchAfter(ctx context.Context, a *format.Archive, last *format.Entry) error {
	for began := time.Now(); time.Since(began) < 3*format.WaveEvery; {
		if !sleep.For(ctx, format.WaveEvery/2) {
			return context.Cause(ctx)
		}
		if now, err := a.LastNumber(ctx); err != nil {
			return err
		} else if now > last.Number {
			return format.ErrEntryTaken
		}
	}
	return nil
}
