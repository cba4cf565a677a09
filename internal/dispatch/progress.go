package dispatch

import (
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// Observer is a call's context that wants to know what the call waits for. Note must not block, or call the client.
type Observer interface {
	Note(Wait)
}

// Wait is what a call without an answer waits for.
type Wait int

const (
	// Travels says that the call is the oldest of its lane, and waits for a connection that moves, in either direction.
	// It is noted again and again while that lasts.
	Travels Wait = iota
	// Sent says that an attempt at a large write has begun.
	Sent
	// Hindered says that the shard does not run a large write now: it has no room for it, or a long call holds its partition.
	Hindered
)

const (
	// A frame that takes less than slowFrame is no reason for a wait. On a busy link some frame is always under way.
	slowFrame = worryAfter
	// A link moves for movingFor after it was last seen to, which is two of a node's signs of life.
	movingFor = time.Second
	// A call that a node keeps refusing gets nowhere, however long each attempt travels.
	mostRefusals = 2
)

// progress is how far a link's present connection has come. Only the node knows what has arrived: buffers on the way take whole calls.
type progress struct {
	// sent counts the frames that lanes have filled, and arrived those that the node had whole at intakeAt. Both wrap around.
	sent, arrived atomic.Uint32
	// intakeAt is when the node last said that it is taking frames in.
	intakeAt atomic.Int64
	// readingSince is when the large frame of answers that is being read began, or zero.
	readingSince atomic.Int64
	// newestAnswered is when the newest call that has an answer was sent.
	newestAnswered atomic.Int64
}

// restart precedes a connection's first frame.
func (p *progress) restart() {
	p.sent.Store(0)
	p.intakeAt.Store(0)
}

// heardSignOfLife takes what an empty frame says.
func (p *progress) heardSignOfLife(intake wire.Intake, now instant) {
	if frames, moves := intake.Frames(); moves {
		p.arrived.Store(frames)
		p.intakeAt.Store(int64(now))
	}
}

// isSending reports whether a frame that was due at that time is still on its way, behind bytes that move.
func (p *progress) isSending(frame uint32, due, now instant) bool {
	at := instant(p.intakeAt.Load())
	return at-due >= slowFrame && now-at < movingFor && int32(frame-p.arrived.Load()) > 0
}

// answered takes the time at which a call was sent.
func (p *progress) answered(sentAt instant) {
	p.newestAnswered.Store(max(p.newestAnswered.Load(), int64(sentAt)))
}

// isReceiving reports whether a call's answer may wait behind a frame that is slow to come, or to find memory.
// Answers come in the order in which they were made, so a call that a much later one has passed waits for its shard.
func (n *link) isReceiving(sentAt, now instant) bool {
	if instant(n.progress.newestAnswered.Load())-sentAt > movingFor {
		return false
	}
	since := instant(n.progress.readingSince.Load())
	return since != 0 && now-since >= slowFrame && (n.deaf.Load() || now-instant(n.heardAt.Load()) < movingFor)
}

// noteTravel goes by the oldest call, since the newest of a stalled shard are on their way too.
func (l *lane) noteTravel(now instant) {
	n := l.link
	if n == nil || now-l.quietSince < slowFrame {
		return
	}
	for _, k := range l.sent.all() {
		if k.refusals < mostRefusals && (n.progress.isSending(k.frame, k.sentAt, now) || n.isReceiving(k.sentAt, now)) {
			k.note(Travels)
		}
		return
	}
	if !l.scheduled || l.waiting.Len() == 0 {
		return
	}
	// The link is still writing other lanes' frames.
	k := l.waiting.PopFront()
	l.waiting.PushFront(k)
	if k.refusals < mostRefusals && n.progress.isSending(n.progress.sent.Load(), k.startedAt, now) {
		k.note(Travels)
	}
}

// latched takes the node's word that an attempt waits for a long call.
func (l *lane) latched(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if k := l.sent.get(number); k != nil {
		k.noteIfLarge(Hindered)
	}
}

func (k *Call) note(w Wait) {
	if o, ok := k.ctx.(Observer); ok {
		o.Note(w)
	}
}

func (k *Call) noteIfLarge(w Wait) {
	if len(k.Request) >= wire.Large && k.Kind != wire.KindRead {
		k.note(w)
	}
}
