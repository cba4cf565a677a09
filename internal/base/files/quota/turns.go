package quota

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Turns lets as many do one kind of work on checkpoints at once as Scans allows at that moment.
type Turns struct{ taken *semaphore.Weighted }

// NewTurns returns some of which none is taken.
func NewTurns() Turns { return Turns{semaphore.NewWeighted(mostScans)} }

// Take runs work in its turn, unless ctx ends before.
func (t Turns) Take(ctx context.Context, work func() error) error {
	scans := OpenFiles().Scans()
	share := int64((mostScans + scans - 1) / scans)
	if err := t.taken.Acquire(ctx, share); err != nil {
		return err
	}
	defer t.taken.Release(share)
	return work()
}
