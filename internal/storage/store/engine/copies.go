package engine

import (
	"context"
	"errors"
	"io/fs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/storage/store/disk"
)

// failCopy deals with an error in making or reading a checkpoint. It harms only the one who
// asked for it, unless a sync has failed, or the database's own files turn out to be damaged.
func (d *Database) failCopy(err error) {
	logger := d.shard.env.logger
	switch {
	case errors.As(err, new(durable.SyncFailure)):
		d.Fail(err)
	case d.ctx.Err() != nil || errors.Is(err, context.Canceled):
	case durable.RanOut(err):
		logger.Warn("the disk has no space or no inodes for a checkpoint", "shard", d.shard.ID, "cause", err)
	case !disk.IsCorrupt(err):
		logger.Error("a checkpoint cannot be made or read", "shard", d.shard.ID, "cause", err)
	default:
		logger.Warn("a checkpoint is damaged; checking the database", "shard", d.shard.ID, "cause", err)
		if proof := d.Audit(err); proof != nil {
			d.Damage(proof)
		}
	}
}

// Audit returns the damage that the database's own files have, or nil if it can prove none. found is the error of a checkpoint.
func (d *Database) Audit(found error) error {
	e := d.shard.env
	if path, ok := errors.AsType[*fs.PathError](found); ok && e.FS.PathDir(path.Path) == d.Dir {
		return found
	}
	return d.Disk.Audit(d.ctx, func() error {
		d.mu.Lock()
		reached := d.durable
		d.mu.Unlock()
		return e.expectEntry(d.Dir, reached.Seq)
	})
}
