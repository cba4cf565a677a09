//go:build !linux

package rounds

import (
	"errors"
	"time"

	"example.com/catena/internal/base/wake"
)

// poller watches no socket here, so each stream has a goroutine that reads it.
type poller struct {
	bell   wake.Flag
	clock  *time.Timer
	census census
}

func newPoller() (*poller, error) { return &poller{bell: wake.New(), clock: time.NewTimer(0)}, nil }

func (p *poller) wait() cause {
	select {
	case <-p.bell:
		return called
	case <-p.clock.C:
		return ticked
	}
}

func (p *poller) close()                             { p.clock.Stop() }
func (p *poller) call()                              { p.bell.Raise() }
func (p *poller) setClock(after time.Duration)       { p.clock.Reset(after) }
func (p *poller) heedSockets(_, _ bool, _ time.Time) {}
func (p *poller) nudge()                             {}
func (p *poller) nap(time.Duration) cause            { return 0 }
func (p *poller) glance() cause                      { return 0 }
func (p *poller) poll(time.Time)                     {}

func (p *poller) watch(int, bool, func(bool, bool)) (func(), error) {
	return nil, errors.ErrUnsupported
}

// No loop gets a seat here.
func pin(int) bool { return false }
func unpin([]int)  {}
