package ids

import (
	"encoding/binary"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// MaxAhead is how far an ID's time may be past the head's clock.
const MaxAhead = time.Minute

const ticksPerWindow = 16

// Horizon is the replicated edge of the ID window, with the evidence for its
// next moves. The edge passes a time only when two things agree: the head's wall
// clock, as far as other machines confirm it, says that it is a window ago, and
// an ID that new was accepted a whole window ago by monotonic clocks. So no
// wrong clock on a head, a client or both can drag it into the future.
type Horizon struct {
	// Edge is the oldest time that is remembered.
	Edge Millis
	// notches has, for each of the last ticks, the time just past the newest ID accepted in it.
	notches [ticksPerWindow]Millis
}

// Append encodes h.
func (h *Horizon) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(h.Edge))
	for _, notch := range h.notches {
		b = binary.AppendUvarint(b, uint64(notch))
	}
	return b
}

// Decode reads what Append wrote.
func (h *Horizon) Decode(d *wire.Decoder) {
	h.Edge = Millis(d.Uvarint())
	for i := range h.notches {
		h.notches[i] = Millis(d.Uvarint())
	}
}

// Ticker is a head's means to move a horizon. The zero value is a new head's.
type Ticker struct {
	started bool
	last    time.Duration
	notch   Millis
}

// Accept notes that an ID was recorded since the last Advance.
func (t *Ticker) Accept(at Millis) { t.notch = max(t.notch, at+1) }

// Advance moves h by the ticks that have passed, and reports whether it changed.
func (t *Ticker) Advance(h *Horizon, wall Millis, mono, window time.Duration) bool {
	if !t.started {
		t.started, t.last = true, mono
	}
	tick := max(window/ticksPerWindow, time.Millisecond)
	ticks := (mono - t.last) / tick
	if ticks <= 0 {
		return false
	}
	t.last += ticks * tick
	before := *h
	for range min(ticks, ticksPerWindow+1) {
		h.Edge = max(h.Edge, min(h.notches[0], wall-Millis(window.Milliseconds())))
		copy(h.notches[:], h.notches[1:])
		h.notches[ticksPerWindow-1], t.notch = t.notch, 0
	}
	return *h != before
}
