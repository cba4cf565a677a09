package cross

import "example.com/catena/internal/base/protocol/wire"

// A call that is blocked stands behind one thing in its way: a hold, or for a Prepare an older call.
// A Commit stands behind a hold that its own follows, but wants no keys, and so is not inLine.
// Nothing looks at it until that has gone, so the end of a hold costs no more with thousands waiting than with a few.

// line is a list of turns in no order. A turn is in at most one.
type line struct{ first *Turn }

// waiter is the part of a turn that is in use from its first clash until it goes on, so that it keeps its place while it runs.
type waiter struct {
	wants claim[Turn]
	// wanted is the memory of that.
	wanted []byte
	// joined orders calls of the same age.
	joined uint64
	// stuck says that it stands behind an overdue hold.
	stuck  bool
	behind line
	// link is what points to the turn in its line.
	next *Turn
	link **Turn
}

func (t *Turn) inLine() bool { return t.wants.owner != nil }

// joinLine takes nil for no line.
func (t *Turn) joinLine(l *line) {
	if t.link != nil {
		if *t.link = t.next; t.next != nil {
			t.next.link = t.link
		}
	}
	if t.next, t.link = nil, nil; l == nil {
		return
	}
	if t.next, t.link, l.first = l.first, &l.first, t; t.next != nil {
		t.next.link = &t.next
	}
}

// stir has the head look at the calls of a line again.
func (t *Table) stir(l *line) {
	for l.first != nil {
		l.first.joinLine(&t.stirred)
	}
}

// Blocks reports whether a call must wait. Its turn is nil unless it has one. If a Prepare need not, the holds that it follows are appended to ahead.
func (h *Head) Blocks(t *Turn, partition []byte, uses Footprint, ahead []*Hold) (bool, []*Hold) {
	l, _, ahead := h.obstacle(t, partition, uses, ahead)
	return l != nil, ahead
}

// obstacle returns the line behind something that must go before the call can run, or nil. It also returns that if it is a hold.
//
// A Prepare also waits behind older calls that it clashes with, or a stream of holds could starve them.
// It does not wait behind one that is stuck, so that a home which is down holds up only the calls that clash with its holds.
func (h *Head) obstacle(t *Turn, partition []byte, uses Footprint, ahead []*Hold) (*line, *Hold, []*Hold) {
	var held *Hold
	if t == nil || t.Errand == nil {
		held = h.holds.find(partition, uses, nil)
	} else if older := h.waiters.find(partition, uses, t.isBarredBy); older != nil {
		return &older.behind, nil, ahead
	} else {
		ahead, held = h.ahead(ahead, t, partition, uses)
	}
	if held == nil {
		return nil, nil, ahead
	}
	return &held.behind, held, ahead
}

func (t *Turn) isBarredBy(other *Turn) bool {
	return (other.Age < t.Age || other.Age == t.Age && (!t.inLine() || other.joined < t.joined)) && !other.stuck
}

// Queue gives a call that is blocked its place in line, and asks the homes of younger holders to give way.
func (h *Head) Queue(t *Turn, partition []byte, uses Footprint) {
	if !t.inLine() {
		h.serial++
		t.joined = h.serial
	}
	h.leaveLine(t)
	t.wanted = uses.append(append(t.wanted[:0], partition...))
	d := wire.NewDecoder(t.wanted[len(partition):])
	h.waiters.add(&t.wants, t, t.wanted[:len(partition)], t.wants.uses.decode(&d))
	if !h.standBehind(t) {
		// It has turned out that it cannot follow these.
		t.joinLine(&h.followed[0].behind)
	}
	if h.urge(t); t.crossing == nil {
		h.leaveWindow(t)
	}
}

// standBehind reports whether anything is in the way of a call in line. If not, h.followed has the holds that it may follow.
func (h *Head) standBehind(t *Turn) bool {
	l, held, followed := h.obstacle(t, t.wants.partition, t.wants.uses, h.followed[:0])
	if h.followed = followed; t.stuck && l != nil {
		held = h.holds.find(t.wants.partition, t.wants.uses, func(other *Hold) bool { return h.isOverdueFor(t, other) })
	}
	switch {
	case held != nil && h.isOverdueFor(t, held):
		l = &held.behind
		h.getStuck(t)
	case t.stuck:
		// Younger calls have passed it.
		t.stuck = false
		h.urge(t)
	}
	t.joinLine(l)
	return l != nil
}

// isOverdueFor reports whether a call takes a hold to wait for a home that is down. One that is only slow looks the same.
// So a younger hold must first have been asked to give way, or slow calls that pass one after the other would starve the call.
func (h *Head) isOverdueFor(t *Turn, held *Hold) bool {
	return (held.Age <= t.Age || held.urgent) && h.now-max(held.since, held.urgedAt) >= 2*h.patience()
}

func (h *Head) getStuck(t *Turn) {
	t.stuck = true
	h.stir(&t.behind)
}

func (h *Head) leaveLine(t *Turn) {
	if t.joinLine(nil); t.inLine() {
		h.waiters.remove(&t.wants)
		h.stir(&t.behind)
	}
}

// wakeStirred leaves out the calls that are awake, since they queue again if they must.
func (h *Head) wakeStirred(most int) {
	for t := h.stirred.first; t != nil && h.work() < most; t = h.stirred.first {
		if t.joinLine(nil); t.asleep && (!t.inLine() || !h.standBehind(t)) {
			h.wake(t)
		}
	}
}
