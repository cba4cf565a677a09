package replica

import (
	"context"
	"io"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store"
)

func (h host) FetchSnapshot(job chain.JobID, source cluster.Peer) {
	h.discardSnapshot()
	// Making the database clears the folder, so it comes first.
	h.wantStore()
	ctx, cancel := context.WithCancel(h.set.ctx)
	h.endSnapshot = cancel
	h.logger.Info("copying a snapshot", "source", source)
	f, asker := &h.folder, h.chain
	f.start("copy a snapshot of", func() error {
		staged, err := h.receiveSnapshot(ctx, source)
		f.staged = staged
		h.finish(asker, func() {
			switch {
			case ctx.Err() != nil:
			case err != nil:
				h.logger.Warn("snapshot copy failed", "source", source, "error", err)
				asker.SnapshotFetched(job, cluster.Position{}, err)
			default:
				asker.SnapshotFetched(job, staged.Position, nil)
			}
		})
		return nil
	})
}

func (h host) receiveSnapshot(ctx context.Context, source cluster.Peer) (*store.Snapshot, error) {
	stream, size, err := h.set.Copier.Snapshot(ctx, source, h.shard)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	patience, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	claim, err := h.set.Space.Claim(patience, h.shard, size)
	if err != nil {
		return nil, err
	}
	// The replica ends ctx once the snapshot is installed or given up.
	context.AfterFunc(ctx, claim.Release)
	staged, err := h.set.Stores.ReceiveSnapshot(ctx, h.folder.dir, io.TeeReader(h.meter.copying(stream), claim))
	if err != nil {
		claim.Release()
	}
	return staged, err
}

// InstallSnapshot gives the store up for as long as the job takes. Only a copy that does not serve installs.
func (h host) InstallSnapshot() {
	h.store = nil
	f, asker := &h.folder, h.chain
	f.start("install a snapshot of", func() error {
		db, staged := f.db, f.staged
		if err := db.Install(staged); err != nil {
			return err
		}
		h.finish(asker, func() {
			h.discardSnapshot()
			h.logger.Info("snapshot installed", "position", staged.Position)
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
