package wal

import "time"

const (
	// pacedInterval is the least time between the starts of two rounds in a busy log.
	pacedInterval = 500 * time.Microsecond
	// A log is busy if it took more than busyRate tickets a second in the last paceWindow.
	busyRate   = 4000
	paceWindow = 16 * time.Millisecond
)

// pacer spaces the rounds of a busy log. A round costs about as much CPU as
// half a megabyte of entries, and a fast disk would take thousands a second.
// A quiet log is never held up, and neither is a caller who waits for each
// write before making the next.
type pacer struct {
	windowStart time.Time
	tickets     int
	busy        bool
}

// next notes a round, and returns the earliest start for the one after it.
func (p *pacer) next(start time.Time, tickets int) time.Time {
	p.tickets += tickets
	if elapsed := start.Sub(p.windowStart); elapsed >= paceWindow {
		p.busy = float64(p.tickets) > busyRate*elapsed.Seconds()
		p.windowStart, p.tickets = start, 0
	}
	if p.busy && tickets > 1 {
		return start.Add(pacedInterval)
	}
	return start
}
