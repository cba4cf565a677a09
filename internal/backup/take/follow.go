package take

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

// Retention says which times an archive can be restored to, and how quickly.
type Retention struct {
	// FullEvery is the time between two full backups.
	FullEvery time.Duration
	// Keep is how far back, or zero for ever.
	Keep time.Duration
}

// follower is the command that writes an archive.
type follower struct {
	*control.Cluster
	*format.Archive
	Retention
	trouble retry.Complainer

	// last is the newest entry, which is never changed. current says that no place was behind or stuck in it.
	last    atomic.Pointer[format.Entry]
	current atomic.Bool
	// base is the number of the run's newest finished backup, or zero. spoiled is the last that has failed an audit.
	base, spoiled atomic.Uint64
	auditor       auditor
	// harmed is when the command last met damage or a gap.
	harmed atomic.Int64
}

// gapError says that the feed no longer has what the archive needs next.
type gapError struct{ error }

// Follow archives the cluster until ctx ends, and then up to that moment. It returns how far the archive can be restored.
// It waits out any failure that may pass. If a standby has been promoted, it has the cluster cede.
func Follow(ctx context.Context, c *control.Cluster, o format.Options, r Retention) (through string, err error) {
	through, err = follow(ctx, c, o, r)
	if closed, is := errors.AsType[format.ClosedError](err); is {
		err = fmt.Errorf("%w; %w", closed, cedeTo(ctx, c, closed, o.Progress))
	}
	return through, err
}

func follow(ctx context.Context, c *control.Cluster, o format.Options, r Retention) (through string, err error) {
	o.Patience = c.Patience
	f := &follower{Cluster: c, Retention: r, trouble: retry.Complainer{Notes: o.Progress}}
	if err := f.open(ctx, o); err != nil {
		return "", err
	}
	next := f.last.Load().Next()
	for {
		err = f.followRun(ctx, next)
		gap, isGap := errors.AsType[gapError](err)
		if !isGap {
			break
		} else if errors.Is(gap.error, errFeedLost) {
			if err = f.giveFeedBack(ctx); err != nil {
				break
			}
		}
		next = f.last.Load().Next()
		fmt.Fprintf(o.Progress, "the archive has a gap from %s until its next full backup, because %v\n", format.LastInstant(next.Through), gap)
		f.harmed.Store(time.Now().UnixMilli())
		next.Places = nil
	}
	if ctx.Err() != nil && !errors.As(err, new(format.ClosedError)) {
		err = f.finish(context.WithoutCancel(ctx))
	}
	if err == nil {
		err = f.auditLast(context.WithoutCancel(ctx))
	}
	if err == nil && f.base.Load() == 0 {
		err = errors.New("the archive has no finished full backup since its start, its last gap or a loss; run the same command again")
	}
	return format.LastInstant(f.last.Load().Through), err
}

func (f *follower) open(ctx context.Context, o format.Options) (err error) {
	if f.Archive, err = format.OpenArchive(ctx, o); err != nil {
		return err
	}
	if f.Archive == nil {
		if f.Archive, err = f.newArchive(ctx, o); err != nil {
			return err
		}
	}
	if f.ArchiveInfo.Cluster != f.Cluster.ID {
		return fmt.Errorf("%v is the archive of cluster %s; this one needs a target of its own", o.Target, f.ArchiveInfo.Cluster)
	}
	if err := f.BeginWriting(ctx); err != nil {
		return err
	}
	last, err := f.LastEntry(ctx)
	if err != nil {
		return err
	} else if last.Number > 0 && len(last.Places) == 0 {
		f.harmed.Store(time.Now().UnixMilli())
		fmt.Fprintf(o.Progress, "the archive has a gap until its next full backup, because %s is lost or damaged\n", target.Path(o.Target, format.EntryFile(last.Number)))
	}
	f.last.Store(last)
	return f.CheckOpen(last)
}

func (f *follower) newArchive(ctx context.Context, o format.Options) (*format.Archive, error) {
	if names, err := o.List(ctx); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, format.ErrNotEmpty(o.Target)
	}
	reaches, err := f.Feed(ctx, nil)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(reaches, func(r changes.Reach) bool { return !r.On() }) {
		return nil, errFeedOff
	} else if others := control.Archives(reaches); len(others) >= control.MaxArchives {
		return nil, fmt.Errorf("the cluster keeps changes for %d archives already, which is the most; `catena feed` lists them, and the command that gives one up", len(others))
	}
	a := &format.Archive{Options: o, ArchiveInfo: format.ArchiveInfo{Format: format.FirstArchiveFormat, Cluster: f.Cluster.ID, ID: rand.Text()[:26]}}
	return a, o.Create(ctx, format.ArchiveFile, a.Encode())
}

var errFeedOff = retry.Final(errors.New("an archive needs the change feed; turn it on with `catena feed --keep 4h`"))

var errFeedLost = errors.New("has lost its change feed with its data")

// giveFeedBack gives all shards the settings of those that still have a feed.
func (f *follower) giveFeedBack(ctx context.Context) error {
	reaches, err := f.Feed(ctx, nil)
	if common := control.Widest(reaches); err == nil && common.On() {
		_, err = f.Feed(ctx, &common)
		return err
	}
	return cmp.Or(err, errFeedOff)
}

// followRun begins a run if next has no places.
func (f *follower) followRun(ctx context.Context, next *format.Entry) error {
	if len(next.Places) == 0 {
		next.Run, next.Blurs = next.Number, nil
		owners := f.Owners()
		for _, shard := range f.AllShards() {
			for _, r := range owners.RangesOf(shard, cluster.AllHashes) {
				next.Places = append(next.Places, format.Place{Place: changes.Place{HashRange: r, Shard: shard, Stage: changes.Starting}})
			}
		}
	}
	f.base.Store(0)
	f.current.Store(false)
	tending, stop := context.WithCancel(ctx)
	var tender sync.WaitGroup
	defer tender.Wait()
	defer stop()
	run := next.Run
	tender.Go(func() { f.tendBases(tending, run) })
	// The first takes seconds where the second takes hours.
	tender.Go(func() { f.keepAuditing(tending, f.auditor.check) })
	tender.Go(func() { f.keepAuditing(tending, scrub) })
	// An entry that is cut off might still be stored, so an interruption lets the wave end.
	waves, cancel := withGrace(ctx, f.Patience)
	defer cancel()
	for ; ctx.Err() == nil; next = next.Next() {
		if err := f.wave(waves, next); err != nil {
			return err
		}
	}
	return nil
}

// withGrace returns a context that ends so long after its parent.
func withGrace(parent context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(grace, func() { cancel(context.Cause(parent)) }) })
	return ctx, func() { stop(); cancel(nil) }
}

// finish goes on until the archive can be restored with all that was committed before the call.
func (f *follower) finish(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, f.Patience+4*format.WaveEvery, errors.New("the time ran out"))
	defer cancel()
	for goal := int64(0); f.base.Load() > 0 && (goal == 0 || f.last.Load().Through < goal); {
		next := f.last.Load().Next()
		if err := cmp.Or(f.wave(ctx, next), context.Cause(ctx)); err != nil {
			return fmt.Errorf("the archive lacks what came after %s: %w", format.LastInstant(f.last.Load().Through), err)
		}
		if goal == 0 && f.current.Load() {
			goal = next.Latest() + 1
		}
	}
	return nil
}

// auditLast does not let a long index keep the command from ending.
func (f *follower) auditLast(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	err := f.audit(ctx, scrub)
	if err != nil && ctx.Err() != nil {
		fmt.Fprintln(f.Progress, "there was no time to look for lost or damaged files once more; `catena restore --check-only` does")
		return nil
	}
	return err
}
