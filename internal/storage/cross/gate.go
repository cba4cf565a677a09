package cross

import (
	"time"

	"example.com/catena/internal/base/ring"
)

// Too many calls at once hold most of the keys that the others need, and then spend their time giving way. So a home
// lets only a window of them ask their guests, and the rest wait in order, holding nothing (journal/several-partitions.md).
const (
	leastWindow = 16
	firstWindow = 256
	mostWindow  = 1024
	// A call that ends widens the window by one, and one that gives way narrows it by gaveWayCosts.
	gaveWayCosts = 8
	// No call joins a gate whose first has waited for longestAtGate.
	longestAtGate = 500 * time.Millisecond
)

type gate struct {
	waiting        ring.Queue[*Turn]
	window, inside int
}

// passage is how far a turn has come through the gate.
type passage byte

const (
	beforeGate passage = iota
	atGate
	inWindow
	// pastWindow is for a call that waits for a hold, or for longer than is usual. It must not keep others out.
	pastWindow
)

// Overrun reports whether the calls at the gate are so far behind that a new one is to be turned away.
func (h *Head) Overrun() bool {
	return h.gate.waiting.Len() > 0 && h.now-(*h.gate.waiting.At(0)).began > longestAtGate
}

// Admit reports whether a call may begin. If not, it is woken when it may.
func (h *Head) Admit(t *Turn) bool {
	switch g := &h.gate; {
	case t.passage != beforeGate:
	case g.inside < g.window && g.waiting.Len() == 0:
		h.letIn(t)
	default:
		t.passage = atGate
		g.waiting.PushBack(t)
	}
	return t.passage != atGate
}

func (h *Head) letIn(t *Turn) {
	t.passage, t.admitted = inWindow, h.now
	h.gate.inside++
	h.wake(t)
}

// leaveWindow lets in those that there is room for.
func (h *Head) leaveWindow(t *Turn) {
	g := &h.gate
	if t.passage == inWindow {
		g.inside--
	}
	for t.passage = pastWindow; g.waiting.Len() > 0 && (g.inside < g.window || (*g.waiting.At(0)).passage != atGate); {
		if next := g.waiting.PopFront(); next.passage == atGate {
			h.letIn(next)
		}
	}
}

func (g *gate) resize(by int) { g.window = min(max(g.window+by, leastWindow), mostWindow) }
