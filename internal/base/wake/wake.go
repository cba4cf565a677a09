// Package wake lets one goroutine tell another to look again, without blocking
// and without a queue.
package wake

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
