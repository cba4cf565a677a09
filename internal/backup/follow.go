package backup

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

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/owned"
	"example.com/catena/internal/storage/store/feed"
)

// waveEvery is how often an archive that keeps up takes the new records of all shards, and adds an entry.
const waveEvery = time.Second

var (
	archiveIDs   = owned.Matching(`[A-Z2-7]{26}`)
	changesFiles = owned.Matching(changesFolder + `/\d+/\d+-[A-Z2-7]+\.zst`)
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
	*Cluster
	*Archive
	Retention
	trouble complainer

	// last is the newest entry, which is never changed. current says that no place was behind or stuck in it.
	last    atomic.Pointer[entry]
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
func (c *Cluster) Follow(ctx context.Context, o Options, r Retention) (through string, err error) {
	through, err = c.follow(ctx, o, r)
	if closed, is := errors.AsType[closedError](err); is {
		err = fmt.Errorf("%w; %w", closed, c.cedeAfter(context.WithoutCancel(ctx), closed.last.Through))
	}
	return through, err
}

func (c *Cluster) follow(ctx context.Context, o Options, r Retention) (through string, err error) {
	o.Patience = c.patience
	f := &follower{Cluster: c, Retention: r, trouble: complainer{notes: o.Progress}}
	if err := f.open(ctx, o); err != nil {
		return "", err
	}
	next := f.last.Load().next()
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
		next = f.last.Load().next()
		fmt.Fprintf(o.Progress, "the archive has a gap from %s until its next full backup, because %v\n", lastInstant(next.Through), gap)
		f.harmed.Store(time.Now().UnixMilli())
		next.Places = nil
	}
	if ctx.Err() != nil {
		err = f.finish(context.WithoutCancel(ctx))
	}
	if err == nil {
		err = f.auditLast(context.WithoutCancel(ctx))
	}
	if err == nil && f.base.Load() == 0 {
		err = errors.New("the archive has no finished full backup since its start, its last gap or a loss; run the same command again")
	}
	return lastInstant(f.last.Load().Through), err
}

func (f *follower) open(ctx context.Context, o Options) (err error) {
	if f.Archive, err = OpenArchive(ctx, o); err != nil {
		return err
	}
	if f.Archive == nil {
		if f.Archive, err = f.newArchive(ctx, o); err != nil {
			return err
		}
	}
	if f.archiveInfo.Cluster != f.Cluster.ID {
		return fmt.Errorf("%v is the archive of cluster %s; this one needs a target of its own", o.Target, f.archiveInfo.Cluster)
	}
	if err := f.beginWriting(ctx); err != nil {
		return err
	}
	last, err := f.lastEntry(ctx)
	if err != nil {
		return err
	} else if last.Number > 0 && len(last.Places) == 0 {
		f.harmed.Store(time.Now().UnixMilli())
		fmt.Fprintf(o.Progress, "the archive has a gap until its next full backup, because %s is lost or damaged\n", target.Path(o.Target, entryFile(last.Number)))
	}
	f.last.Store(last)
	return f.checkOpen(last)
}

func (f *follower) newArchive(ctx context.Context, o Options) (*Archive, error) {
	if names, err := o.list(ctx); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, errNotEmpty(o.Target)
	}
	reaches, err := f.Feed(ctx, nil)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(reaches, func(r changes.Reach) bool { return !r.On() }) {
		return nil, errFeedOff
	} else if others := Archives(reaches); len(others) >= maxArchives {
		return nil, fmt.Errorf("the cluster keeps changes for %d archives already, which is the most; `catena feed` lists them, and the command that gives one up", len(others))
	}
	a := &Archive{o, archiveInfo{firstArchiveFormat, f.Cluster.ID, rand.Text()[:26]}}
	return a, o.create(ctx, archiveFile, a.encode())
}

var errFeedOff = finalErr(errors.New("an archive needs the change feed; turn it on with `catena feed --keep 4h`"))

var errFeedLost = errors.New("has lost its change feed with its data")

// giveFeedBack gives all shards the settings of those that still have a feed.
func (f *follower) giveFeedBack(ctx context.Context) error {
	reaches, err := f.Feed(ctx, nil)
	if common := widest(reaches); err == nil && common.On() {
		_, err = f.Feed(ctx, &common)
		return err
	}
	return cmp.Or(err, error(errFeedOff))
}

// next begins the entry that follows.
func (e *entry) next() *entry {
	return &entry{
		Number: e.Number + 1, Follows: e.hash, Run: e.Run, Through: e.Through, Level: e.Level, Places: slices.Clone(e.Places),
		Blurs: slices.DeleteFunc(slices.Clone(e.Blurs), func(b blur) bool { return b.Until <= e.Through }),
		Leaps: slices.DeleteFunc(slices.Clone(e.Leaps), func(l feed.Leap) bool { return l.Until <= e.Through }),
	}
}

// followRun begins a run if next has no places.
func (f *follower) followRun(ctx context.Context, next *entry) error {
	if len(next.Places) == 0 {
		next.Run, next.Blurs = next.Number, nil
		owners := f.owners()
		for _, shard := range f.AllShards() {
			for _, r := range owners.RangesOf(shard, cluster.AllHashes) {
				next.Places = append(next.Places, place{Place: changes.Place{HashRange: r, Shard: shard, Stage: changes.Starting}})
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
	waves, cancel := withGrace(ctx, f.patience)
	defer cancel()
	for ; ctx.Err() == nil; next = next.next() {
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
	ctx, cancel := context.WithTimeoutCause(ctx, f.patience+4*waveEvery, errors.New("the time ran out"))
	defer cancel()
	for goal := int64(0); f.base.Load() > 0 && (goal == 0 || f.last.Load().Through < goal); {
		next := f.last.Load().next()
		if err := cmp.Or(f.wave(ctx, next), context.Cause(ctx)); err != nil {
			return fmt.Errorf("the archive lacks what came after %s: %w", lastInstant(f.last.Load().Through), err)
		}
		if goal == 0 && f.current.Load() {
			goal = next.latest() + 1
		}
	}
	return nil
}

// auditLast does not let a long index keep the command from ending.
func (f *follower) auditLast(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, f.patience)
	defer cancel()
	err := f.audit(ctx, scrub)
	if err != nil && ctx.Err() != nil {
		fmt.Fprintln(f.Progress, "there was no time to look for lost or damaged files once more; `catena restore --check-only` does")
		return nil
	}
	return err
}
