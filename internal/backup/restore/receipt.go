package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"example.com/catena/internal/backup/retry"
)

// A promotion that ends with proof leaves a receipt in the archive, since a retired cluster gives no proof to a repeat.
// The closing entry cannot serve: it comes before the shards open, and the old cluster may be taken back in between.

func (r *replay) receipt() (name string, content []byte) {
	return "promoted-" + string(r.ID), fmt.Appendf(nil, "%s %d\n", r.archive.ID, r.furthest())
}

// leaveReceipt is for a standby that is open, and has every write. That stays true if it fails.
func (r *replay) leaveReceipt(ctx context.Context) {
	name, content := r.receipt()
	if err := retry.Do(ctx, r.archive.Patience, func() error { return r.archive.Target.Put(ctx, name, content) }); err != nil {
		fmt.Fprintf(r.Progress, "no write is lost, but the archive took no note of that, so a repeat of this command may need --accept-loss: %v\n", err)
	}
}

// proveAgain is closeArchive for a standby with an open shard. A receipt makes up for the old cluster's silence, never for writes that it shows.
func (r *replay) proveAgain(ctx context.Context, to aim) (proved int64, _ error) {
	name, want := r.receipt()
	if got, err := r.archive.Fetch(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	} else if !bytes.Equal(got, want) {
		return r.closeArchive(ctx, to)
	}
	last, err := r.archive.LastEntry(ctx)
	if err != nil {
		return 0, err
	}
	proved, _, err = r.proveEnd(ctx, last, to.base, true)
	return proved, err
}
