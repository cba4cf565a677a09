package mesh

import (
	"math"
	"sync/atomic"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Hearing a peer says nothing of the way to it, which is another connection. So
// each echo tells how long its sender has heard nothing of the receiver.

const (
	longAgo = math.MaxUint16
	// CheckTicks is for how long Check has a link tried. An unused link lasts longer.
	CheckTicks = unusedTicks / 2
	// askTicks is how often a peer that leaves messages unanswered is asked for an echo.
	askTicks = SilentTicks / 2
)

// paddingShard marks a frame that says nothing.
const paddingShard = echoShard - 1

// padding begins every stream, and is larger than a jumbo packet. A path that drops only
// large packets would otherwise pass every check, and stop each chain that is then put on it.
var padding = func() []byte {
	frame := append(transport.BeginFrame(nil, paddingShard), make([]byte, 10<<10)...)
	transport.EndFrame(frame)
	return frame
}()

// way is what is known of whether a link's bytes arrive. Times are in ticks.
type way struct {
	// echo is the peer's, if one came since the last tick.
	echo atomic.Pointer[heardEcho]
	// doubted is the answer of Doubts.
	doubted atomic.Bool

	// The rest is guarded by the mesh's mutex.

	// unheard is the age of the peer's last byte, and echoAge that of its last echo, which is said.
	unheard, echoAge int
	said             heardEcho
	// trusted is for how long the present stream has had bytes to carry.
	trusted     int
	checkedTill int
	reached     bool
	// unanswered is for how long a peer that is no neighbour has been silent since it was sent something.
	unanswered int
}

func (w *way) tick(heard bool) {
	if w.unheard = min(w.unheard+1, longAgo); heard {
		w.unheard = 0
	}
	w.echoAge = min(w.echoAge+1, longAgo)
	if e := w.echo.Swap(nil); e != nil {
		w.said, w.echoAge = *e, 0
	}
}

// awaitAnswer follows tick. Only neighbours owe each other beats, so any other link is tried only while it is used and silent.
func (w *way) awaitAnswer(sent, neighbour bool) {
	if neighbour || w.unheard == 0 {
		w.unanswered = 0
	} else if sent || w.unanswered > 0 {
		w.unanswered++
	}
	missed := w.echoAge < SilentTicks && w.said.Answer && w.said.Unheard >= SilentTicks
	w.doubted.Store(w.unanswered >= SilentTicks || missed)
}

func (w *way) asks() bool { return w.unanswered > 0 && w.unanswered%askTicks == 0 }

// Doubts reports whether messages to a peer seem not to arrive. Such a link stays open, so that it shows when they do again.
func (m *Mesh) Doubts(p cluster.Peer) bool {
	l := (*m.links.Load())[p]
	doubted := l != nil && l.way.doubted.Load()
	if doubted {
		l.wanted.Store(true)
	}
	return doubted
}

// works reports whether bytes have lately arrived in both directions.
func (w *way) works(silentTicks int) bool {
	return int(w.said.Unheard) < silentTicks && w.echoAge < max(silentTicks, SilentTicks)
}

func (l *link) checked() bool { return l.mesh.ticks < l.way.checkedTill }

// streamIsDead reports whether the outgoing stream should be made anew. It must be called in each tick.
// A silent peer cannot tell of it, and then both streams are suspect.
func (l *link) streamIsDead() bool {
	w := &l.way
	told := w.echoAge < redialTicks
	if w.trusted++; !l.streaming.Load() || !l.neighbour && !l.checked() && w.unanswered == 0 && (!told || !w.said.Answer) {
		w.trusted = 0
	}
	silence := w.unheard
	if l.neighbour {
		silence = l.quiet
	}
	if w.trusted < redialTicks || silence < redialTicks && (!told || w.said.Unheard < redialTicks) {
		return false
	}
	w.trusted = 0
	return true
}

// Check has the links to these peers tried for CheckTicks, whether or not they are neighbours.
// A peer needs no word of it, since it answers the echoes.
func (m *Mesh) Check(peers []cluster.Peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range peers {
		l := m.linkLocked(p)
		if !l.checked() {
			// An earlier echo may be from before the cut that the check is about.
			l.way.echoAge = longAgo
		}
		l.way.checkedTill, l.unused = m.ticks+CheckTicks, 0
	}
}

// Reached lists the peers under Check with which both directions work.
func (m *Mesh) Reached() []cluster.Peer {
	return m.peers(func(l *link) bool { return l.way.reached })
}
