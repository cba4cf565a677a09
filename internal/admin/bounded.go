package admin

import (
	"context"

	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/base/parallel"
)

const callsAtOnce = 8

// Bounded limits how many requests a backend works on at once. For each of them it
// may connect to other processes, and one HTTP/2 connection can bring hundreds.
func Bounded(b Backend) Backend {
	return bounded{b, parallel.Shared(b.Status), semaphore.NewWeighted(callsAtOnce)}
}

type bounded struct {
	Backend
	status func() *Status
	slots  *semaphore.Weighted
}

func (b bounded) Status(context.Context) *Status { return b.status() }

func (b bounded) Call(ctx context.Context, path string, r Request) error {
	if err := b.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.slots.Release(1)
	return b.Backend.Call(ctx, path, r)
}
