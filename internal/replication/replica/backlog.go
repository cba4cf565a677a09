package replica

import (
	"slices"

	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/replication/wal"
)

// The log takes only so much while its disk stalls. Heads' windows keep a node well below that, but each may be
// passed by an entry of any size, and other nodes choose their own. So while the log is crowded, no replica adds
// an entry: a head proposes none, a joiner fetches none, and those that arrive wait. The ticks start them again.

// mostInWindows bounds the sum of a node's windows.
const mostInWindows = wal.CrowdedAt / 2

func (s *Set) logCrowded() bool { return s.LogCrowded != nil && s.LogCrowded() }

// window is how many bytes of entries a head may have under way.
func (s *Set) window() int {
	if s.logCrowded() {
		return 0
	}
	return min(s.share(), max(mostInWindows/int(max(s.open.Load(), 1)), minShare))
}

// heldBack is the messages that wait for the log, from the first that has entries on.
type heldBack struct {
	messages []message
	lease    ledger.Lease
}

// receive gives the chain the messages that were held back, and then the step's.
func (r *replica) receive() {
	h, arrived := &r.heldBack, r.batch.messages
	if len(h.messages) == 0 {
		arrived = arrived[r.pass(arrived):]
		if len(arrived) > 0 {
			h.lease = r.set.Ledger.Replication.Lease()
			h.keep(arrived)
		}
	} else {
		h.keep(arrived)
		h.messages = slices.Delete(h.messages, 0, r.pass(h.messages))
		h.keep(nil)
	}
	clear(r.batch.messages)
}

// pass returns how many of the messages the chain has taken.
func (r *replica) pass(messages []message) int {
	m := &r.message
	defer func() { r.source = nil }()
	for i, in := range messages {
		if err := m.Decode(in.body); err != nil {
			r.logger.Warn("message dropped", "from", in.from, "error", err)
			continue
		}
		if len(m.Payloads) > 0 && r.set.logCrowded() {
			clear(m.Payloads)
			return i
		}
		r.source = in.buffer
		r.chain.Receive(in.from, m)
		clear(m.Payloads)
		in.buffer.Release()
	}
	return len(messages)
}

// keep loses what comes beyond a whole frame's worth, as the inbox does.
func (h *heldBack) keep(arrived []message) {
	bytes := 0
	for _, m := range h.messages {
		bytes += len(m.body)
	}
	for _, m := range arrived {
		if bytes >= transport.MaxFrame {
			m.buffer.Release()
			continue
		}
		h.messages, bytes = append(h.messages, m), bytes+len(m.body)
	}
	h.lease.Track(bytes)
}

// drop is for a copy that has ended.
func (h *heldBack) drop() {
	if len(h.messages) > 0 {
		h.lease.Release()
		h.messages = nil
	}
}
