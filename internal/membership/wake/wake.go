// Package wake lets one goroutine tell another to look again, without blocking
// and without a queue.
package wake

import (
	"context"
	"time"
)

// Flag is received from once after any number of calls to Raise.
type Flag chan struct{}

// New returns a flag that is not raised.
func New() Flag { return make(Flag, 1) }

// Raise never blocks. It does nothing to a nil flag.
func (f Flag) Raise() {
	select {
	case f <- struct{}{}:
	default:
	}
}

// After waits for d, or returns the error of ctx if that ends first.
func After(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
