package cross

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

const (
	// leastPatience is several commits of a sound chain, and shorter than a failover.
	leastPatience = 100 * time.Millisecond
	mostPatience  = time.Second
	// A large message waits longer, so that its repeats take at most about 4 MB/s.
	repeatPerByte = 250 * time.Nanosecond
	// mostBackoff bounds what earlier copies add to that, and so how long one move's keys stay held after an outage.
	mostBackoff = 1500 * time.Millisecond
)

func timeToSend(bytes int) time.Duration { return time.Duration(bytes) * repeatPerByte }

// arrival returns when a message that leaves now will have arrived. A long Commit, which only goes whole, stands behind the others.
// Each earlier copy that has had no answer says that the link may be four times slower.
func (h *Head) arrival(m *Message, copies uint8) time.Duration {
	bytes := len(m.Body)
	if bytes < wire.Large || m.Verb != Commit {
		return h.now + timeToSend(bytes)
	}
	return h.now + max(min(timeToSend(h.movedUnderWay()), longestWait), min(timeToSend(bytes<<(2*copies)), mostBackoff))
}

// movedUnderWay returns the bytes of the values that guests have yet to confirm.
func (h *Head) movedUnderWay() (bytes int) {
	for _, c := range h.decisions {
		for i := range c.Guests {
			if c.done&(1<<i) == 0 {
				bytes += len(c.Guests[i].Moved)
			}
		}
	}
	return bytes
}

// noteAnswer takes how long another head has taken over one. The usual time steps towards the median. So it
// follows a slow network or an overload, but not the calls that wait for a hot key or for a shard which is down.
func (h *Head) noteAnswer(took time.Duration) {
	step := h.patience() / 256
	if took < h.usual {
		step = -step
	}
	h.usual = min(h.usual+step, mostPatience)
}

// patience is how long a head waits for an answer before it repeats itself, or stops counting on it.
func (h *Head) patience() time.Duration { return min(max(4*h.usual, leastPatience), mostPatience) }

// repeater says when a message that has had no answer is to be sent again. The zero value is due.
type repeater struct {
	due  time.Duration
	sent bool
	// copies counts those that were sent, up to mostCopies.
	copies uint8
}

const mostCopies = 4
