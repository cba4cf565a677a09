package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/record"
)

// StandBy fills an empty cluster and keeps it up to date, until ctx ends or it is promoted. It waits out any failure that may pass.
func StandBy(ctx context.Context, c *control.Cluster, a *format.Archive) error {
	r, to, err := beginReplay(ctx, c, a.Options, a)
	if err != nil {
		return err
	}
	defer r.http.CloseIdleConnections()
	if to.archive == "" || to.before != 0 {
		b, _, _, err := a.ReachedBase(ctx, changes.Now)
		if err != nil {
			return err
		}
		to = aim{archive: a.ID, base: b.Number}
	}
	if err := r.takeUp(ctx, to); err != nil {
		return err
	} else if err := r.chooseBase(ctx); err != nil {
		return err
	}
	announced, stop := r.announce(ctx)
	defer stop()
	loan := a.BorrowFor(ctx, string(c.ID), r.base.Number)
	defer loan.Leave()
	if err := r.loadBase(ctx); err != nil {
		return err
	} else if err := r.proveUnsealed(ctx); err != nil {
		return err
	}
	trouble, caughtUp := retry.Complainer{Notes: a.Progress}, false
	for unsure := false; ctx.Err() == nil; sleep.For(ctx, format.WaveEvery/2) {
		err := r.keepUp(ctx, unsure)
		switch unsure = err != nil; {
		case errors.Is(err, errPromoted):
			fmt.Fprintln(a.Progress, "the standby is being promoted, so this command ends")
			return nil
		case err != nil && ctx.Err() == nil && retry.IsLasting(err) && !errors.Is(err, release.ErrLevel):
			return err
		case err != nil && ctx.Err() == nil:
			trouble.Say("the standby waits", err)
		case err == nil && !caughtUp:
			caughtUp = true
			loan.End(ctx)
			<-announced
			fmt.Fprintf(a.Progress, "the standby has all up to %s, and follows the archive\n", format.LastInstant(r.reached.Load()))
		case err == nil:
			trouble.Over("the standby goes on")
		}
	}
	return nil
}

// reachable returns the last entry that the standby can come to, and whether a gap follows.
func (r *replay) reachable(ctx context.Context) (end *format.Entry, gap bool, _ error) {
	from := r.base.Number + 1
	for i := range r.origins {
		from = max(from, r.pointOf(i).Entry-1)
	}
	return r.archive.Reach(ctx, r.base.Number, from, changes.Now)
}

func (r *replay) keepUp(ctx context.Context, unsure bool) error {
	if unsure || time.Since(r.probed) > retry.ComplainEvery {
		r.probed = time.Now()
		if err := r.everywhere(ctx, nil); err != nil {
			return err
		}
	}
	end, gap, err := r.reachable(ctx)
	if err == nil {
		err = r.advance(ctx, end.Through, end.Number)
	}
	if err == nil && r.furthest() > end.Through {
		return load.ErrMoved
	} else if err == nil && gap {
		return retry.Final(fmt.Errorf("the archive has a gap from %s on, which a standby cannot cross; this one can still be promoted, and a new one follows from the next full backup", format.LastInstant(end.Through)))
	}
	return err
}

// Consent is what the operator lets a promotion give up.
type Consent struct {
	// AcceptLoss opens a standby that may lack writes of the old cluster.
	AcceptLoss bool
	// StopShort, with AcceptLoss, opens one that cannot replay all of the archive.
	StopShort bool
}

// Promote brings a standby to the end of its archive and opens it. It returns the time that it has, even if it was open already.
// It needs AcceptLoss unless it can prove that the standby then has every write.
func Promote(ctx context.Context, c *control.Cluster, a *format.Archive, consent Consent) (string, error) {
	return promoteBy(ctx, c, a.Options, a, consent, (*replay).promoteAtEnd)
}

// PromoteWithoutArchive is Promote with what the standby has, which proves nothing.
func PromoteWithoutArchive(ctx context.Context, c *control.Cluster, o format.Options, consent Consent) (string, error) {
	return promoteBy(ctx, c, o, nil, consent, (*replay).promoteAsItIs)
}

// promoteBy starts again whenever another command has taken the promotion further, so all end with one time.
func promoteBy(ctx context.Context, c *control.Cluster, o format.Options, a *format.Archive, consent Consent, attempt func(*replay, context.Context, aim) error) (string, error) {
	var last *replay
	for failure := error(nil); ; {
		r, to, err := beginReplay(ctx, c, o, a)
		if err != nil {
			return "", cmp.Or(failure, err)
		}
		defer r.http.CloseIdleConnections()
		r.Consent = consent
		switch isStandby := to.archive != "" && to.before == 0; {
		case !isStandby && a == nil:
			return "", errors.New("the cluster is not a standby")
		case !isStandby:
			return "", fmt.Errorf("the cluster is not a standby of %v; `catena restore --follow` makes a new cluster one", a.Target)
		case r.hasCeded():
			return "", errReplaced
		case r.isOpen():
			fmt.Fprintln(o.Progress, "the standby is open already, and keeps all that was written to it since")
			if err := r.vouchForOpen(ctx, to); err != nil {
				return "", err
			}
			return format.LastInstant(r.furthest()), nil
		case failure != nil && !errors.Is(failure, errPromoted) && !r.hasOvertaken(last):
			return "", failure
		}
		if last, failure = r, attempt(r, ctx, to); failure == nil && r.hasCeded() {
			return "", errReplaced
		} else if failure == nil {
			return format.LastInstant(r.furthest()), nil
		}
	}
}

var errReplaced = errors.New("another standby has been promoted in this one's place; if this one is to go on, stop the other for good, and run `catena thaw --take-back`")

func (r *replay) hasCeded() bool {
	return slices.ContainsFunc(r.origins, func(o record.Origin) bool { return o.Cessions.Ceded() })
}

func (r *replay) isOpen() bool { return r.count(record.Restored) == len(r.origins) }

// vouchForOpen holds an open standby to the rule of all promotions, since a drill may have opened it.
func (r *replay) vouchForOpen(ctx context.Context, to aim) error {
	if r.archive == nil {
		return r.allow(r.furthest(), errWithoutArchive)
	}
	r.base = format.Base{Number: to.base}
	_, err := r.closeArchive(ctx, to)
	return err
}

// proveHalfOpen lets the operator's word overrule every refusal, which would only leave the other shards closed.
func (r *replay) proveHalfOpen(ctx context.Context, to aim) (proved int64, err error) {
	fmt.Fprintf(r.Progress, "%d of the standby's %d shards are open already\n", r.count(record.Restored), len(r.origins))
	if proved, err = r.closeArchive(ctx, to); err == nil || errors.Is(err, errUnproved) || ctx.Err() != nil {
		return proved, err
	}
	return 0, r.allow(r.furthest(), err)
}

func (r *replay) hasOvertaken(last *replay) bool {
	return last.phase > record.Following &&
		!slices.EqualFunc(r.origins, last.origins, func(a, b record.Origin) bool { return a.Stage == b.Stage && a.Replayed == b.Replayed })
}

func (r *replay) promoteAtEnd(ctx context.Context, to aim) error {
	if err := r.takeUp(ctx, to); err != nil {
		return err
	} else if err := r.proveUnsealed(ctx); err != nil {
		return err
	}
	prove := r.closeArchive
	if r.count(record.Restored) > 0 {
		prove = r.proveHalfOpen
	}
	proved, err := prove(ctx, to)
	if err != nil {
		return err
	}
	if r.stoppedShort {
		return r.promote(ctx)
	}
	// Only a standby that has begun to open, or has lost a shard just now, still has work here.
	if err := r.survey(ctx); err != nil {
		return err
	} else if err := r.loadBase(ctx); err != nil {
		return err
	}
	if err := r.enter(ctx, record.Promoting); err != nil {
		return unfinished(err)
	}
	end, gap, err := r.replayRest(ctx)
	if err != nil && r.settle(ctx) == nil {
		return fmt.Errorf("%w, or run `catena promote --without-archive --accept-loss` for the state as of %s", unfinished(err), format.LastInstant(r.furthest()))
	} else if err != nil {
		return unfinished(err)
	}
	r.archive.NoteGap(end, gap)
	if r.furthest() < proved {
		if err := r.allow(r.furthest(), errEndsShort); err != nil {
			return err
		}
	}
	return r.promote(ctx)
}

func (r *replay) promoteAsItIs(ctx context.Context, to aim) error {
	if err := r.takeUp(ctx, to); err != nil {
		return err
	}
	if i := slices.IndexFunc(r.origins, func(o record.Origin) bool { return o.Replayed.From == 0 }); i >= 0 {
		return fmt.Errorf("the standby has no whole state yet: shard %d lacks some of the full backup, or the first changes after it", i)
	}
	if r.hasGoneBack() {
		return errors.New("a shard has gone back since others were opened, and needs the archive to make its commits whole")
	} else if err := r.allow(r.furthest(), errWithoutArchive); err != nil {
		return err
	}
	return r.promote(ctx)
}

func (r *replay) highestPhase() (phase record.Phase) {
	for _, o := range r.origins {
		phase = max(phase, o.Replayed.Phase)
	}
	return phase
}

// enter shuts out the commands that are in an earlier phase.
func (r *replay) enter(ctx context.Context, phase record.Phase) error {
	r.phase = max(phase, r.highestPhase())
	return r.everywhere(ctx, &record.StopReplay{Backup: r.name, Phase: r.phase})
}

// replayRest goes to the end of the archive, or else as close to its first damage as it can. It returns what reachable does.
func (r *replay) replayRest(ctx context.Context) (end *format.Entry, gap bool, _ error) {
	end, gap, lost := r.reachable(ctx)
	if end == nil {
		return nil, false, lost
	} else if r.phase == record.Ending {
		return end, false, r.advance(ctx, r.furthest(), end.Number)
	}
	err := r.advanceVisibly(ctx, end.Through, end.Number)
	if err != nil && retry.IsLasting(err) && r.settle(ctx) == nil {
		r.stride = 1
		err = r.advanceVisibly(ctx, end.Through, end.Number)
	}
	return end, gap, cmp.Or(err, lost)
}

// promote ends at the furthest round, which is the same for every command once no round can begin.
func (r *replay) promote(ctx context.Context) error {
	err := r.enter(ctx, record.Ending)
	if err == nil {
		err = r.settle(ctx)
	}
	if err == nil {
		// A round may have been staged and never begun.
		err = parallel.Do(ctx, len(r.origins), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
			at := r.origins[i].Replayed.ReplayPoint
			return r.replayInto(ctx, nil, at, r.newJob(cluster.ShardID(i), at))
		})
	}
	if err == nil {
		err = r.open(ctx)
	}
	return unfinished(err)
}
