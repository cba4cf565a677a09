package dispatch

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
)

// A write that fits in a datagram takes one, which costs both ends about half of what a stream's packets do (journal/calls-in-datagrams.md).
// A session delivers each frame once, or its stream ends. So a lane cannot tell which way an attempt went, and never
// repeats one for a loss. It only says when an answer is late, and the session then asks the node what is missing.

// datagrams is a link's session, for the life of one connection. It is a datagram.Owner.
type datagrams struct {
	session *datagram.Session
	// answers is apart from the stream's reader, since the two run at the same time.
	answers reader

	mu sync.Mutex
	// controls are the session's messages for the stream's next write.
	controls [][]byte
}

// offersDatagrams is false for a client inside a node. Its calls are those of many callers, and so have company.
func (n *link) offersDatagrams() bool {
	_, inside := n.owner.options.Network.(Detouring)
	return n.class == smallWrites && !inside
}

// joinDatagrams returns nil unless the node has taken the offer.
func (n *link) joinDatagrams(conn net.Conn, asked *informant, fail func(error)) *datagrams {
	if !n.offersDatagrams() {
		return nil
	}
	g := new(datagrams)
	g.answers.start(n, asked, fail)
	if g.session = n.owner.socket.Join(conn, g, prefetch.Of(g), prefetch.Of(n)); g.session == nil {
		return nil
	}
	n.datagrams.Store(g)
	return g
}

// datagramSession may return nil.
func (n *link) datagramSession() *datagram.Session {
	if g := n.datagrams.Load(); g != nil {
		return g.session
	}
	return nil
}

// end returns when the last answer has been handed on. g may be nil.
func (g *datagrams) end() {
	if g != nil {
		g.answers.link.datagrams.Store(nil)
		g.session.Close()
	}
}

// Receive implements datagram.Owner.
func (g *datagrams) Receive(frames []byte, now time.Time) {
	r := &g.answers
	// This cannot hide a dead stream: a call that is late there brings a check, and no datagram leaves before that has its report.
	r.Heard(now)
	for _, body := range transport.Frames(frames) {
		r.small(body)
	}
	r.Delivered()
}

// Fail implements datagram.Owner.
func (g *datagrams) Fail(err error) { g.answers.fail(err) }

// SendControl implements datagram.Owner.
func (g *datagrams) SendControl(body []byte) {
	g.mu.Lock()
	g.controls = append(g.controls, body)
	g.mu.Unlock()
	n := g.answers.link
	n.hasControls.Store(true)
	n.hurry()
	n.wake.Raise()
}

// addControls adds the session's messages to the write in the making.
func (n *link) addControls() {
	g := n.datagrams.Load()
	if g == nil || !n.hasControls.Load() {
		return
	}
	n.hasControls.Store(false)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, body := range g.controls {
		n.addFrame(datagram.ControlShard, body)
	}
	g.controls = nil
}

// longestCheckAfter bounds what a loss costs while all answers are slow.
const longestCheckAfter = 500 * time.Millisecond

// usualTime is how long a link's attempts have lately taken, as TCP estimates it. An update that is lost in a race does no harm.
type usualTime struct{ mean, spread atomic.Int64 }

// checkAfter is the age from which an attempt is late. It grows with the delays, so that an overload brings no checks.
func (u *usualTime) checkAfter(least time.Duration) time.Duration {
	return min(max(time.Duration(u.mean.Load()+4*u.spread.Load()), least), longestCheckAfter)
}

// note lets one slow answer little more than double checkAfter, since it may have waited for a lock or a failover.
func (u *usualTime) note(took time.Duration) {
	mean, spread := u.mean.Load(), u.spread.Load()
	off := int64(min(took, 2*u.checkAfter(usualDelay))) - mean
	u.mean.Store(mean + off/8)
	u.spread.Store(spread + (max(off, -off)-spread)/4)
}

// checksAt returns when a call's attempt is late, or never if there is no session.
func (n *link) checksAt(s *datagram.Session, k *Call, from instant) instant {
	if s == nil {
		return never
	}
	return from + lateAfter(k, n.usual.checkAfter(s.CheckAfter()))
}

// lateAfter leaves half of the call's time for a repair.
func lateAfter(k *Call, usually time.Duration) time.Duration {
	return min(usually, (k.deadline-k.sentAt)/2)
}

// youngestLate returns the age of the youngest attempt that is late, and plans the next look. An attempt
// that has been checked counts again, since its answer may yet come in a datagram.
func (l *lane) youngestLate(now instant) (age time.Duration, late bool) {
	if l.sent.Len() == 0 || now < l.checkAt {
		return 0, false
	}
	l.checkAt = never
	session := l.link.datagramSession()
	if session == nil {
		return 0, false
	}
	const mostLooks = 64
	usually, looks := l.link.usual.checkAfter(session.CheckAfter()), 0
	for _, k := range l.sent.all() {
		after := lateAfter(k, usually)
		if now-k.sentAt < after {
			l.checkAt = min(l.checkAt, k.sentAt+after)
		} else {
			age, late, l.checkAt = now-k.sentAt, true, min(l.checkAt, now+after)
		}
		if looks++; looks == mostLooks {
			// One of the rest may just have become late.
			return min(age, usually), late
		}
	}
	return age, late
}
