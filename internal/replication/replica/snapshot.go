package replica

import (
	"context"
	"errors"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store"
)

func (h host) FetchSnapshot(job chain.JobID, source cluster.Peer) {
	h.discardSnapshot()
	// The snapshot takes the place of the replay, and may need its space.
	h.replayThrough = 0
	// Making the database clears the folder, so it comes first.
	h.wantStore()
	ctx, cancel := context.WithCancel(h.set.ctx)
	h.endSnapshot = cancel
	h.logger.Info("copying a snapshot", "source", source)
	// A member asks only once its epoch is open, and so after it has found its copy on the chain's history.
	f, asker, judged := &h.folder, h.chain, len(h.members()) > 0
	least := asker.LeastSnapshot()
	f.start("copy a snapshot of", func() error {
		// The replica ends ctx once the snapshot is installed or given up.
		staged, err := h.set.Stores.Stage(ctx, h.shard, source, least, h.meter.startCopy())
		f.staged = staged
		if noRoom := new(space.NoRoom); judged && errors.As(err, &noRoom) && ctx.Err() == nil {
			h.makeWay(noRoom.Lacking)
		}
		h.finish(asker, func() {
			switch {
			case ctx.Err() != nil:
			case err != nil:
				h.logger.Warn("snapshot copy failed", "source", source, "error", err)
				asker.SnapshotFetched(job, cluster.Position{}, err)
			default:
				asker.SnapshotFetched(job, staged.At(), nil)
			}
		})
		return nil
	})
}

// makeWay frees the space of a damaged database, which no recovery would use, while the chain has its data. It is for a job.
func (r *replica) makeWay(lacking int64) {
	db, c := r.shared.Load(), r.config.Load()
	if db == nil || !c.Open {
		return
	}
	// One that may be sound at the next start is given up only for a copy that then fits.
	r.freeTables(db, len(c.FullMembers()) > 1 && db.TablesSize() >= lacking)
}

// makeWayOutside follows each tick. An exhausted node joins no chain, and so asks for no snapshot.
func (r *replica) makeWayOutside() {
	const again = 5 * time.Second
	db := r.shared.Load()
	if !r.damaged || db == nil || r.now < r.folder.makeWayAt || r.set.Space.Disk().State < cluster.DiskFull || !r.chain.MayMakeWay() {
		return
	}
	// The mark of the damage may itself be waiting for space.
	r.folder.makeWayAt = r.now + again
	r.folder.start("free the tables of", func() error {
		r.freeTables(db, false)
		return nil
	})
}

func (r *replica) freeTables(db *store.Shard, evenUnread bool) {
	if freed, err := db.MakeWay(evenUnread); err != nil {
		r.logger.Warn("a damaged database could not make way for its replacement", "error", err)
	} else if freed {
		r.logger.Warn("a damaged database has made way for its replacement")
	}
}

// InstallSnapshot gives the store up for as long as the job takes. Only a copy that does not serve installs.
func (h host) InstallSnapshot() {
	h.store = nil
	f, asker := &h.folder, h.chain
	f.start("install a snapshot of", func() error {
		db, staged := f.db, f.staged
		if err := staged.Replace(db); err != nil {
			return err
		}
		h.finish(asker, func() {
			h.discardSnapshot()
			h.logger.Info("snapshot installed", "position", staged.At())
			h.damaged = asker.SnapshotInstalled()
			h.attach(db)
		})
		return nil
	})
}

func (h host) DiscardSnapshot() { h.discardSnapshot() }

// discardSnapshot stops any copy, and has what it staged deleted.
func (r *replica) discardSnapshot() {
	if r.endSnapshot == nil {
		return
	}
	r.endSnapshot()
	r.endSnapshot = nil
	f := &r.folder
	f.start("discard a snapshot of", func() error {
		if f.staged == nil {
			return nil
		}
		if err := f.staged.Discard(); err != nil {
			r.logger.Warn("a staged snapshot stays until the next start", "error", err)
		}
		f.staged = nil
		return nil
	})
}
