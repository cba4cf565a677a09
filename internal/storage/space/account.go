// Package space is a node's one account of the room on its disk. Everything
// that depends on free space asks it: heads, joiners, merges, the log, and the
// membership service.
//
// The node's room is the file system's free space, less
//
//   - what is committed or claimed, but not written yet;
//   - a second copy of the largest shard, which a merge may need;
//   - slack, for the writes that are on their way when the room ends, and for deletes after that.
//
// Other programs may take the free space at any time. So the node holds some in
// files of its own, which it gives up piece by piece to writes that would otherwise
// fail: a backing for what is committed but not written yet, and a reserve for all else.
package space

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/spares"
)

const (
	// The reserve and the slack are each this part of the disk, up to their limits.
	partsInDisk = 16
	maxReserve  = int64(32 * bytesize.MiB)
	maxSlack    = int64(256 * bytesize.MiB)
	// deepMerge is about the most that a merge below level 0 writes, however large its shard is.
	deepMerge = int64(2 * bytesize.GiB)
	// With less room than scarce, a node can run out within seconds, so it watches more closely.
	scarce = int64(4 * bytesize.GiB)

	measureEvery = 100 * time.Millisecond
	// inFlightFor is how long writes may still arrive after the disk has become full.
	inFlightFor = time.Second
	// reliefWithin is how long the membership service may take to replace a member whose disk has become full.
	reliefWithin = 2 * time.Second
	// A failed write or claim is remembered for this long, which is more than the pause before it is tried again.
	failureLasts = 3 * time.Second
)

// Options configure an account.
type Options struct {
	FS  vfs.FS
	Dir string
	// IsTable tells the files whose writers can give up and try again later.
	IsTable func(name string) bool
	// IsFlush, if set, tells those of the tables that store committed changes.
	IsFlush func(name string) bool
	// IsCopy, if set, tells the files and folders of temporary copies, whose makers can give up.
	IsCopy func(name string) bool
	// LongestLog, if set, is the length that a file which is appended to may reach.
	LongestLog int64
	// Spares count as free space, since they yield to any write. It may be nil.
	Spares *spares.Pool
	// Fatal, if set, is told of a failed sync, so that the process stops whatever its caller makes of the error.
	Fatal  func(error)
	Logger *slog.Logger
}

// Survey is what a node's databases take.
type Survey struct {
	// Shards has the size that each database will have once it is flushed and its merge has ended.
	Shards map[cluster.ShardID]int64
	// Passing is what the merges under way will give back.
	Passing int64
	// Merge is about the most that a merge of any database's level 0 would write now.
	Merge int64
}

// Books are the parts of a node that an account reads and tells.
type Books struct {
	// Survey may be slow, and may wait for the disk.
	Survey func() Survey
	// Unwritten returns the bytes that are logged but not yet in a database. It must be quick.
	Unwritten func() int64
	// Unreplayed, if set, reports whether entries of an earlier run have yet to count in Unwritten. It must be quick.
	Unreplayed func() bool
	// Measured follows each measurement.
	Measured func(*cluster.Disk)
}

// Account is safe for concurrent use. Disk and Logged take no lock.
type Account struct {
	Options
	ctx     context.Context
	reserve reserve
	backing backing
	keepers sync.WaitGroup

	disk atomic.Pointer[cluster.Disk]
	// untilDue is how much may still be logged before the next measurement is due.
	untilDue      atomic.Int64
	due, measured wake.Flag

	mu        sync.Mutex
	size      int64
	free      int64
	unwritten int64
	survey    Survey
	claims    map[*Claim]struct{}
	// refused has each shard's last claim if that failed, and ranOutAt says when a write did.
	refused  map[cluster.ShardID]refusal
	ranOutAt time.Time
	// ranOutWith is the free space that the file system showed then.
	ranOutWith int64
	// dueAfter is the value that untilDue was last given.
	dueAfter int64
	// fullSince is when the disk became full, and overdrawn what has been logged since the slack was used up.
	fullSince time.Time
	overdrawn int64
}

// New returns an account that knows nothing until Start. Its file system works at
// once, and writes that wait for space give up when ctx ends.
func New(ctx context.Context, o Options) *Account {
	a := &Account{Options: o, ctx: ctx, due: wake.New(), measured: wake.New(), claims: map[*Claim]struct{}{}, refused: map[cluster.ShardID]refusal{}}
	a.reserve.find(o.FS, o.Dir)
	a.backing.find(o.FS, o.Dir)
	a.disk.Store(new(cluster.Disk))
	return a
}

// Start takes the first measurement and makes the reserve, for which the folder
// must be locked. It then keeps the account up to date until its context ends.
func (a *Account) Start(b Books) error {
	a.takeSurvey(b)
	if err := a.measure(b); err != nil {
		return fmt.Errorf("measure the disk of %q: %w", a.Dir, err)
	}
	a.keepers.Go(func() { a.keepSurveying(b) })
	a.keepers.Go(func() { a.keepMeasuring(b) })
	a.keepers.Go(a.keepBacking)
	return nil
}

// Wait returns once the context has ended, and the account makes no more files.
func (a *Account) Wait() { a.keepers.Wait() }

func (a *Account) keepMeasuring(b Books) {
	for ticks := time.Tick(measureEvery); ; {
		select {
		case <-ticks:
		case <-a.due:
		case <-a.ctx.Done():
			return
		}
		// A disk that can no longer be measured fails its writes too, and they report it.
		_ = a.measure(b)
	}
}

// keepSurveying spends at most a fiftieth of a core, or a tenth while room is scarce.
func (a *Account) keepSurveying(b Books) {
	for pause := measureEvery; sleep.For(a.ctx, pause); {
		began := time.Now()
		a.takeSurvey(b)
		if pause = max(50*time.Since(began), time.Second); a.Disk().Room < scarce {
			pause = max(10*time.Since(began), measureEvery)
		}
	}
}

func (a *Account) takeSurvey(b Books) {
	a.reserve.forgetRemoved()
	a.backing.forgetRemoved()
	s := b.Survey()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.survey = s
}

// Disk returns the last measurement, which must not be changed.
func (a *Account) Disk() *cluster.Disk { return a.disk.Load() }

// Logged notes new entries. The less room there is, the sooner they cause a measurement.
func (a *Account) Logged(bytes int) {
	if a.untilDue.Add(-int64(bytes)) < 0 {
		a.due.Raise()
	}
}

func (a *Account) measure(b Books) error {
	// In this order, bytes that are flushed meanwhile count twice, rather than not at all.
	unreplayed := b.Unreplayed != nil && b.Unreplayed()
	unwritten, backed := b.Unwritten(), a.backing.held.Load()
	usage, err := a.Usage()
	if err != nil {
		return err
	}
	backed = min(backed, a.backing.held.Load())
	a.backing.setNeed(unwritten, unreplayed)
	defer a.measured.Raise()
	size, free := int64(usage.TotalBytes), int64(usage.AvailBytes)
	if free > 0 {
		a.reserve.withheld.Store(false)
	}
	if a.ranOutLately(free) {
		// A quota, or a lack of inodes, does not show in the free space.
		free = 0
	}
	free += a.Spares.Bytes() - a.reserve.refill(reserveSize(size), free)
	a.stockBlanks(usage, free)

	a.mu.Lock()
	a.size, a.free, a.unwritten = size, free+backed, unwritten
	a.balanceLocked()
	a.mu.Unlock()
	b.Measured(a.Disk())
	return nil
}

func (a *Account) noteRanOut() {
	usage, _ := a.Usage() // a disk that cannot be measured has no space
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ranOutAt, a.ranOutWith = time.Now(), int64(usage.AvailBytes)
}

// ranOutLately reports whether a failed write still says more than the free space does. It no longer
// does once that has grown by more than a failed flush and a failed merge can have given back.
func (a *Account) ranOutLately(free int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.ranOutAt) >= failureLasts {
		return false
	}
	d := a.Disk()
	return free-a.ranOutWith <= a.unwritten+d.Merge(d.Copies())+d.Slack
}

// unpromisedLocked is the free space that nothing has a right to yet.
func (a *Account) unpromisedLocked() int64 {
	left := a.free - a.unwritten
	for c := range a.claims {
		left -= c.unwritten()
	}
	return left
}

// reserveKept is the part of the reserve that no claim may count on.
func reserveKept(wanted int64) int64 { return wanted * 3 / 4 }

// balanceLocked works the room out, and publishes it.
func (a *Account) balanceLocked() {
	d := &cluster.Disk{
		Size: a.size, Free: a.free, Margin: min(a.size/10, scarce), Slack: min(a.size/partsInDisk, maxSlack),
		MergeLimit: max(deepMerge, a.survey.Merge), Shards: map[cluster.ShardID]int64{},
	}
	maps.Copy(d.Shards, a.survey.Shards)
	maps.DeleteFunc(a.refused, func(_ cluster.ShardID, r refusal) bool { return !r.stands(a.Disk()) })
	d.Refused = slices.Sorted(maps.Keys(a.refused))
	passing := a.survey.Passing
	for c := range a.claims {
		// The copy that a snapshot replaces gives its space back.
		passing += a.survey.Shards[c.shard]
		d.Shards[c.shard] = c.bytes
	}
	held, wanted := a.reserve.sizes()
	unpromised := a.unpromisedLocked()
	// Even with no free space, the reserve has room for a small shard.
	d.Claimable = max(unpromised-d.Slack/2, 0) + max(held-reserveKept(wanted), 0)

	last := a.Disk().State
	if last < cluster.DiskFull {
		a.fullSince = time.Now()
	}
	if a.Disk().Size == 0 {
		// The disk may have been full before the start.
		last = cluster.DiskFull
	}
	d.Balance(unpromised+passing-(wanted-held), last)

	due := max(d.Room, d.Slack) / 32
	logged := a.dueAfter - a.untilDue.Swap(due)
	a.dueAfter, d.State = due, a.judgeLocked(d, logged)
	d.JustFilled = d.State >= cluster.DiskFull && time.Since(a.fullSince) < reliefWithin
	a.disk.Store(d)
}

// judgeLocked returns the state of d, which may be worse than its room says. logged is the bytes of the entries since the last call.
func (a *Account) judgeLocked(d *cluster.Disk, logged int64) cluster.DiskState {
	held, wanted := a.reserve.sizes()
	// Neither the last growing writes nor another program may leave deletes with nothing.
	if d.Room >= -d.Slack {
		a.overdrawn = 0
	} else if time.Since(a.fullSince) > inFlightFor {
		a.overdrawn += logged
	}
	switch {
	case d.Free+held < wanted/4:
		return cluster.DiskExhausted
	case a.overdrawn > wanted/8:
		return cluster.DiskOverfull
	}
	return d.State
}

// MayMerge reports whether so many merges fit on the disk at once.
func (a *Account) MayMerge(merges int64) bool {
	d := a.Disk()
	return merges*d.Merge(d.Copies()) < d.Room
}
