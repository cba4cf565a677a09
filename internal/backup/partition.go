package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
)

// One partition is restored into a serving cluster in two parts. First all that it needs is read and checked, into
// temporary files. Only then is it closed, cleared and filled. An attempt that stops leaves it closed, and the next begins anew.

// Rewind says what is to be restored.
type Rewind struct {
	Partition string
	// As is the partition that gets a copy of the keys. Without it, Partition itself is replaced, with its named IDs.
	As string
	// Vacant returns an error unless As may be overwritten.
	Vacant func() error
	// At is for an archive. Zero is the latest time.
	At time.Time
	// Undone gets what this restore takes back, or with Relist all since the time.
	Undone UndoneList
	Relist bool
}

// rewinder is one run of it.
type rewinder struct {
	*Cluster
	Rewind
	notes io.Writer
	hash  cluster.Hash
	http  *http.Client
	// The steps of forgotten delete the named IDs that came after the time, those of kept put back the ones of them
	// that must stay, and those of state make the wanted state.
	forgotten, kept, state stepSpool
	read                   atomic.Int64
	held                   heldParts

	archive *Archive
	base    base
	proof   proof
	// floor is the version up to which the backup has the partition, and scanned the last entry that has been read.
	floor   wire.Version
	before  int64
	scanned uint64
	// lockedThen says that the partition had a lock at the time. lockedNow is its ticket as of scanned, or zero.
	lockedThen bool
	lockedNow  wire.Version
	// lastRewrite is the version of the last step of an earlier restore, and lastKept the last ID and verdict that were kept.
	lastRewrite wire.Version
	lastKept    [2]string
	// later has the transactions since the time, and earlier those before it if any of them is undone.
	earlier, later transactions
	receipts       []receipt
	own            receipt
	// ticket is that of this run's lock.
	ticket wire.Version
}

// RestorePartition takes a partition from an archive, or from a backup if that is nil. It returns the time that it has,
// also with an error that came after the partition was restored.
func (c *Cluster) RestorePartition(ctx context.Context, o Options, a *Archive, goal Rewind) (at string, err error) {
	if err := c.newest().Level.Allows("the restore of a partition", release.Level1); err != nil {
		return "", err
	}
	if goal.As == "" && (a == nil || a.archiveInfo.Cluster != c.ID) {
		return "", errors.New("a partition can be replaced only from this cluster's own archive, which knows the request IDs to undo; --as makes a copy")
	}
	r := &rewinder{Cluster: c, Rewind: goal, notes: o.Progress, hash: cluster.HashOf(goal.Partition), http: c.network.HTTPClient(), archive: a}
	r.held.since, r.held.ended = map[cross.Name]int64{}, map[cross.Name]wire.Version{}
	defer r.http.CloseIdleConnections()
	defer func() {
		err = errors.Join(err, r.state.close(), r.forgotten.close(), r.kept.close(), r.earlier.close(), r.later.close())
	}()
	// Reading may take long, so it asks before and after.
	if err := r.checkVacant(); err != nil {
		return "", err
	} else if at, err = r.prepare(ctx, o); err != nil {
		return "", err
	} else if err := r.checkVacant(); err != nil {
		return "", err
	}
	if err := r.replace(ctx); err != nil {
		return "", err
	}
	if r.As != "" {
		return at, nil
	}
	return at, r.report(ctx)
}

func (r *rewinder) checkVacant() error {
	if r.As == "" {
		return nil
	}
	return r.Vacant()
}
