package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// One partition is restored into a serving cluster in two parts. First all that it needs is read and checked, into
// temporary files. Only then is it closed, cleared and filled. An attempt that is killed leaves it closed, and the next begins anew.

// Rewind says what is to be restored.
type Rewind struct {
	Partition string
	// As is the partition that gets a copy of the keys. Without it, Partition itself is replaced, with its named IDs.
	As string
	// At is for an archive. Zero is the latest time.
	At time.Time
	// Undone gets what this restore takes back, or with Relist all since the time.
	Undone UndoneList
	Relist bool
	// SplitCommits lets it undo its parts of commits over several partitions.
	SplitCommits bool
}

// wantsIDs is false for a copy under another name, to which no call of the source comes again.
func (r *Rewind) wantsIDs() bool { return r.As == "" || r.As == r.Partition }

// rewinder is the part of a run that reads.
type rewinder struct {
	Rewind
	notes  io.Writer
	source string
	// origin is the cluster that the partition comes from, and newest the last version of it that has been read.
	origin cluster.ID
	newest wire.Version
	// taken is the time of the partition's shard in the full backup, and earliest is at least that shard's earliest call.
	taken, earliest ids.Millis
	// The backup lacks the expiring IDs before edge. expiry is as of the time.
	edge   ids.Millis
	expiry format.Expiry
	// losses has only the Lost and the Checked of the partition's shard.
	losses record.Carried
	hash   cluster.Hash
	// The steps of state make the wanted keys.
	state stepSpool
	ids   rewoundIDs
	read  atomic.Int64
	held  heldParts

	archive *format.Archive
	base    format.Base
	proof   format.Proof
	// floor is the version up to which the backup has the partition, and scanned the last entry that has been read.
	floor   wire.Version
	before  int64
	scanned uint64
	gaps    gaps
	// lockedThen says that the partition had a lock at the time. lastLock is the one that it has as of scanned, or nil.
	lockedThen bool
	lastLock   *record.Lock
	// own has the time and the version of the last step of any restore, which in the end is this run's.
	own changes.Receipt
	// later has the transactions since the time, and earlier those before it if any of them is undone.
	earlier, later transactions
	receipts       []changes.Receipt
	// readBackFor is how many receipts were known when earlier was read. forkUnknown says that the archive lacks some of that.
	readBackFor int
	forkUnknown bool
}

// RestorePartition takes a partition from an archive, or from a backup if that is nil. It returns the time that it has,
// also with an error that came after the partition was restored.
func RestorePartition(ctx context.Context, c *control.Cluster, o format.Options, a *format.Archive, goal Rewind) (at string, err error) {
	if goal.As == "" && (a == nil || a.ArchiveInfo.Cluster != c.ID) {
		return "", errNotOwnArchive
	}
	r := &replacement{door: doorOf(c, cmp.Or(goal.As, goal.Partition)), rewinder: newRewinder(o, a, goal)}
	defer r.http.CloseIdleConnections()
	defer func() { err = errors.Join(err, r.close()) }()
	// Reading may take long, so it asks before and after.
	if err = r.checkVacantEarly(ctx); err != nil {
		return "", err
	} else if at, err = r.prepare(ctx, o); err != nil {
		return "", err
	} else if r.As == r.Partition && r.origin == c.ID && !r.SplitCommits {
		return "", errCopyGoesBack
	} else if r.As == "" {
		// An entry that is added from now on shows that the archive is alive.
		err = r.scanUntil(ctx, r.Patience, func(entries int) (bool, error) { return entries > 0, nil })
	}
	for _, step := range []func(context.Context) error{r.checkRead, r.checkEdge, r.checkLoss, r.checkVacantEarly, r.announceGuest, r.run} {
		if err == nil {
			err = step(ctx)
		}
	}
	if err != nil {
		return "", err
	} else if r.As != "" {
		return at, nil
	} else if err := r.list(ctx); err != nil {
		return at, fmt.Errorf("the list of what was undone is incomplete: %w", err)
	}
	listed := &record.Rewrite{Receipt: r.receipt(true), Effects: record.Effects{Partition: r.name}}
	if err := r.send(ctx, record.EncodeStep(listed, time.Now())); err != nil {
		return at, fmt.Errorf("a later restore may list the same transactions again: %w", err)
	}
	return at, nil
}

// CheckPartition makes all checks of RestorePartition that need no cluster, and returns the time.
func CheckPartition(ctx context.Context, o format.Options, a *format.Archive, goal Rewind) (at string, err error) {
	if goal.As == "" && a == nil {
		return "", errNotOwnArchive
	}
	r := newRewinder(o, a, goal)
	defer func() { err = errors.Join(err, r.close()) }()
	if at, err = r.prepare(ctx, o); err == nil && r.As == "" {
		err = r.scanUntil(ctx, 0, func(int) (bool, error) { return true, nil })
	}
	if err != nil {
		return "", err
	}
	return at, r.checkRead(ctx)
}

// A copy reads nothing after its time, so it cannot tell whether the partition has traded with others since.
var errCopyGoesBack = errors.New("a copy under the partition's own name takes it back in this cluster, while other partitions keep their parts of its later commits; " +
	"what those have moved could then exist twice, or not at all\n" +
	"Without --as, a restore from the archive checks for such commits. --split-commits copies all the same, and `catena half-applied` then names them")

var errNotOwnArchive = errors.New("a partition can be replaced only from this cluster's own archive, which knows the request IDs to undo; --as makes a copy")

func newRewinder(o format.Options, a *format.Archive, goal Rewind) *rewinder {
	r := &rewinder{Rewind: goal, notes: o.Progress, source: fmt.Sprint(o.Target), hash: cluster.HashOf(goal.Partition), archive: a}
	r.ids.ofCopy = goal.As == goal.Partition
	r.held.since, r.held.ended = map[cross.Name]int64{}, map[cross.Name]wire.Version{}
	return r
}

func (r *rewinder) checkRead(ctx context.Context) error {
	if r.state.taken+r.ids.then.taken == 0 && r.later.size == 0 {
		return fmt.Errorf("%s has nothing of a partition %q", r.source, r.Partition)
	}
	return r.checkSplits(ctx)
}

func (r *rewinder) close() error {
	return errors.Join(r.state.close(), r.ids.close(), r.earlier.close(), r.later.close())
}
