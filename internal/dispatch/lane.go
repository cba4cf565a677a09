package dispatch

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// lane holds one class of one shard's calls, which all go to one node. The
// node's link pulls them when it can write, so a call counts as sent only if
// it was handed to an open connection.
type lane struct {
	owner *Dispatcher
	shard cluster.ShardID
	// An attempt's tag is its number times tagStride, plus index. No tag is used
	// twice, so the answer to an abandoned attempt matches nothing.
	index uint64

	mu   sync.Mutex
	link *link // nil while the shard has no member
	// touches is what the link's last write of the lane's calls needed beyond the link.
	touches [2]prefetch.Extent
	waiting waiting
	sent    attempts
	// Those two begin here, so that a lone call waits for no further memory.
	firstWaiting, firstSent [2]*Call
	aside                   aside
	// shed has the calls that the next tick ends.
	shed []*Call
	flow flow
	// shares is nil unless the flow has lately been full, so a lane that keeps up does not pay for it.
	shares *shares

	// quietSince is when the lane began to wait for its next final answer. It is
	// zero once every call has had one, but not when calls have merely expired.
	quietSince instant
	// misrouted says that the map may be out of date.
	misrouted bool
	// dueAt is when it next needs a tick. Earlier ones, which are for other lanes, leave its calls alone.
	dueAt instant
	// checkAt is when to look for late attempts, while any are in flight.
	checkAt instant

	scheduled bool // the link will pull
	watched   bool // the watcher will tick
	closed    bool
}

const (
	// frameTarget is the size at which a frame is cut.
	frameTarget = 256 << 10
	// A lane with many calls in flight gathers a fraction of that number before
	// it wakes its link, or waits for the next answer. That adds about the same
	// fraction to a call's time, adds nothing when idle, and needs no timer.
	gatherFraction = 8
	// A sweep of fewToSweep calls costs less than another visit.
	fewToSweep = 4
)

// add accepts a call, or returns why not.
func (l *lane) add(k *Call, now instant) *Failure {
	ready, failure := l.accept(k, now)
	if ready != nil {
		ready.send()
	}
	return failure
}

// accept also returns the link, if the caller must have it send.
func (l *lane) accept(k *Call, now instant) (ready *link, _ *Failure) {
	prefetch.Write(l)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
		return nil, l.owner.ended()
	case l.isFullFor(k):
		return nil, errGuestsFull
	case k.expendable && l.isBehind(now):
		return nil, errShedEvenly
	case !k.Blocking && !l.flow.mayHold(l.waiting.Len(), now) && !l.waiting.crowdsOut(k) && !l.shares.crowdsOut(k, &l.flow, &l.waiting.backlog):
		l.flow.fates.note(1, 0)
		return nil, errFull
	}
	if l.link != nil && !l.scheduled {
		prefetch.Write(l.link)
		prefetch.Set(l.touches[:]).Read()
	}
	l.hold(k, now)
	if l.waiting.Len()*gatherFraction >= l.sent.Len() {
		ready = l.enlist(now)
	}
	if l.link != nil {
		if l.link.count(); k.deadline-now < leastPatience {
			l.link.hurry()
		}
	}
	l.remind(now)
	return ready, nil
}

// adopt takes over a call that the client has accepted already, unless the lane is closed.
func (l *lane) adopt(k *Call, now instant) *Failure {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return l.owner.ended()
	}
	l.hold(k, now)
	l.schedule(now)
	return nil
}

func (l *lane) hold(k *Call, now instant) {
	l.waiting.PushBack(k)
	l.flow.held += k.cost()
	if l.quietSince == 0 {
		l.quietSince = now
	}
	w := &l.owner.watcher
	if !l.watched {
		l.watched = true
		if w.add(l); l.link == nil {
			// The call waits for a map, and a tick asks for one.
			w.tickAt(now, now)
		}
	}
	l.tickBy(k.due(now), now)
}

func (l *lane) tickBy(due, now instant) {
	l.dueAt = min(l.dueAt, due)
	l.owner.watcher.tickBy(due, now)
}

// worriesAt is when the map is in doubt, unless a final answer comes.
func (l *lane) worriesAt() instant {
	return l.quietSince + doubtAfter + slacksPerCall*l.link.toldSlack()
}

// enlist has the link pull at its next write, if there is anything to send.
// It returns the link if no such write is planned yet.
func (l *lane) enlist(now instant) *link {
	if l.scheduled || l.link == nil || !l.maySend(now) {
		return nil
	}
	l.scheduled = true
	if first := l.link.add(l); first {
		return l.link
	}
	return nil
}

// maySend reports whether takeNext has a call.
func (l *lane) maySend(now instant) bool {
	if l.waiting.Len()+len(l.aside.ready) == 0 || now < l.flow.resumeAt {
		return false
	}
	if len(l.aside.ready) > 0 || l.hasRoomInFlight() {
		return true
	}
	if l.shares == nil {
		l.shares = sharesOf(&l.sent)
	}
	l.waiting.alternate()
	return l.shares.allowance(&l.flow) > 0 && l.waiting.backlog.Has(l.mayOvertake)
}

func (l *lane) hasRoomInFlight() bool { return l.flow.fits(l.flow.inFlight+1, l.flow.calls+1) }

// mayOvertake reports whether a partition may send although the flow is full.
func (l *lane) mayOvertake(partition fair.Key) bool {
	return l.shares.of[partition].cost < l.shares.allowance(&l.flow)
}

func (l *lane) takeNext() *Call {
	if len(l.aside.ready) > 0 {
		return l.aside.takeReady()
	}
	if l.hasRoomInFlight() {
		return l.waiting.PopFront()
	}
	item, _ := l.waiting.backlog.Pop(l.mayOvertake)
	return item.Value
}

// countInFlight adds a call to those in flight, or with a change of -1 takes it away.
func (l *lane) countInFlight(k *Call, change int) {
	if k.aside {
		return
	}
	l.flow.inFlight, l.flow.calls = l.flow.inFlight+change*k.cost(), l.flow.calls+change
	if l.shares != nil {
		l.shares.count(k, change)
	}
}

// schedule follows each change, and sees to the next write and the next tick.
func (l *lane) schedule(now instant) {
	if ready := l.enlist(now); ready != nil {
		ready.wake.Raise()
	}
	// The link counts only new calls, and not those that the flow has held back.
	if l.scheduled && (l.flow.limit > 0 || l.waiting.Len() >= wire.EnoughCalls) {
		l.link.hurry()
	}
	l.remind(now)
}

func (l *lane) isEmpty() bool { return l.flow.held+l.aside.cost == 0 }

func (l *lane) remind(now instant) {
	if !l.isEmpty() {
		l.tickBy(l.due(now), now)
	}
}

// due returns when a lane that has calls next needs a tick, apart from the calls' own needs.
func (l *lane) due(now instant) instant {
	heldBack := l.waiting.Len() > 0 && !l.scheduled
	if heldBack || l.misrouted || len(l.shed) > 0 {
		return now
	}
	at := l.worriesAt()
	if at <= now {
		// From then on, a tick is of use only with a poll.
		at = now + urgentPeriod - tickPeriod
	}
	if l.sent.Len() > 0 {
		at = min(at, l.checkAt)
	}
	return at
}

// pull appends a frame of waiting calls to b, and counts them as sent.
func (l *lane) pull(b []byte, by *link, now instant) []byte {
	prefetch.Write(l)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.link != by {
		return b
	}
	l.scheduled = false
	if f := &l.flow; !f.fits(f.held, f.calls+l.waiting.Len()) {
		l.waiting.alternate()
	} else if f.fits(2*f.held, 2*(f.calls+l.waiting.Len())) {
		// A flow that is nearly full would have its calls counted anew again and again.
		l.shares = nil
	}
	start, sentBefore := len(b), l.sent.Len()
	var frame uint32
	var last *Call
	l.waiting.prefetch()
	for l.maySend(now) && len(b)-start < frameTarget {
		k := l.takeNext()
		if l.hopeless(k, now) {
			l.flow.fates.note(1, 0)
			l.shed = append(l.shed, k)
			continue
		}
		if len(b) == start {
			b, frame = transport.BeginFrame(b, l.shard), by.progress.sent.Add(1)
		}
		tag := wire.Tag(l.sent.add(k)*tagStride + l.index)
		b = wire.AppendCall(b, tag, wire.Patience(k.deadline-now, k.Blocking), k.Request)
		k.sentAt, k.frame, last = now, frame, k
		k.noteIfLarge(Sent)
		l.countInFlight(k, 1)
	}
	if len(b) > start {
		transport.EndFrame(b[start:])
		by.unanswered.Add(int64(l.sent.Len() - sentBefore))
		if sentBefore == 0 {
			l.checkAt, l.touches = never, by.writer.touches(b)
		}
		l.checkAt = min(l.checkAt, by.checksAt(by.writer.session, last, now))
	}
	l.schedule(now)
	return b
}

// hopeless reports whether a call is not worth sending. Once an overload has begun, the
// calls that it has queued would otherwise keep every later one waiting until its deadline.
func (l *lane) hopeless(k *Call, now instant) bool {
	switch waited := now - k.startedAt; {
	case k.overdue(now) != nil:
		return true
	case k.Blocking || k.InDoubt || k.aside:
		return false
	case k.expendable:
		return k.refusals > 0 || waited > maxWaitInLane
	default:
		return l.flow.tooLong(l.waiting.Len(), waited, now-l.quietSince, now)
	}
}

// answer is a reply to the attempt with that number.
type answer struct {
	number uint64
	reply  []byte
}

// receive takes answers, and appends the calls that they finish to done.
func (l *lane) receive(answers []answer, done []*Call, now instant) []*Call {
	before := len(done)
	done, moved := l.settle(answers, done, now)
	for _, k := range done[before:] {
		if k.hops > quickHops {
			l.owner.found(k, now)
		}
	}
	for _, k := range moved {
		switch _, reason := wire.Peek(k.Reply); reason {
		case wire.ReasonLongAnswer:
			l.owner.sendApart(k, now)
		case wire.ReasonHeld:
			l.owner.sendToHead(k, now)
		case wire.ReasonMoved:
			l.owner.follow(k, l.shard, now)
		default:
			l.owner.beginAgain(k, now)
		}
	}
	return done
}

// settle also returns the calls that leave the lane for another.
func (l *lane) settle(answers []answer, done []*Call, now instant) (_, moved []*Call) {
	prefetch.Write(l)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range answers {
		if k := l.sent.get(a.number); k != nil {
			prefetch.Write(k)
		}
	}
	before, served, newest := len(done), 0, instant(0)
	for _, a := range answers {
		k := l.sent.get(a.number)
		if k == nil {
			continue
		}
		newest = max(newest, k.sentAt)
		l.land(a.number, k)
		switch status, reason := wire.Peek(a.reply); {
		case status == wire.Retryable && k.needsAnotherLane(reason), status != wire.Applied && k.mayBeginAgain(a.reply):
			l.takeBack(k)
			k.Reply, moved, served = a.reply, append(moved, k), served+k.cost()
		// Calls that waited for an operator would hold up those behind them, such as the deletes on a full disk.
		case status == wire.Retryable && !reason.Lasts() || status == wire.Unknown:
			k.InDoubt = k.InDoubt || status == wire.Unknown
			l.misrouted = l.misrouted || reason == wire.ReasonWrongNode || status == wire.Unknown
			l.retry(k, reason, now)
		default:
			l.takeBack(k)
			k.Reply, done, served = a.reply, append(done, k), served+k.cost()
		}
	}
	if l.sent.trim(); l.link != nil {
		l.link.progress.answered(newest)
	}
	if left := len(done) - before + len(moved); left > 0 {
		l.flow.served(left, served, now-l.quietSince, now)
		if l.quietSince, l.misrouted = now, false; l.isEmpty() {
			l.quietSince = 0
		}
	}
	l.schedule(now)
	return done, moved
}

// retry takes a call whose answer asks for another attempt.
func (l *lane) retry(k *Call, reason wire.Reason, now instant) {
	if k.held = reason == wire.ReasonHeld; k.held && l.mayGoAside(k) {
		l.setAside(k)
	}
	if k.aside {
		l.pause(k, reason, now)
		return
	}
	// That one call's time has run out, or its keys are held, says nothing about what the node will take.
	if reason != wire.ReasonDeadline && !k.held {
		l.flow.refused(reason == wire.ReasonOverloaded, now-l.quietSince, now)
	}
	if k.refusals = min(k.refusals+1, mostRefusals); reason == wire.ReasonOverloaded {
		if k.noteIfLarge(Hindered); len(k.Request) >= wire.Large {
			l.flow.refusedLarge(now-k.sentAt, now)
		}
	}
	l.waiting.PushFront(k)
}

// land ends a call's attempt.
func (l *lane) land(number uint64, k *Call) {
	l.sent.remove(number)
	l.countInFlight(k, -1)
	l.link.unanswered.Add(-1)
}

// recall abandons the attempts in flight, and makes their calls wait again, in order.
func (l *lane) recall() {
	var recalled []*Call
	for number, k := range l.sent.all() {
		l.land(number, k)
		k.InDoubt, recalled = true, append(recalled, k)
	}
	for _, k := range slices.Backward(recalled) {
		if k.aside {
			l.aside.ready = append(l.aside.ready, k)
		} else {
			l.waiting.PushFront(k)
		}
	}
	l.sent.trim()
	l.scheduled = false
}

// retarget sends the lane's calls to another link from now on, and returns the one that it had.
func (l *lane) retarget(to *link, now instant) (from *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from = l.link; from != to {
		l.recall()
		l.link, l.misrouted = to, false
		l.flow.lift()
	}
	// A new map may also mean that the same node is ready now.
	l.flow.resumeAt = 0
	l.schedule(now)
	return from
}

// disconnected tells the lane that a link has lost its connection, or failed to make one.
func (l *lane) disconnected(from *link, now instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.link == from {
		l.recall()
		l.misrouted = true
		l.remind(now)
	}
}

// close refuses further calls, and returns those that the lane had.
func (l *lane) close() []*Call {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	return l.takeAll()
}

// takeAll empties the lane, and returns the calls that it had.
func (l *lane) takeAll() (left []*Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recall()
	left, l.shed = l.shed, nil
	for l.waiting.Len() > 0 {
		left = append(left, l.waiting.PopFront())
	}
	left = slices.Concat(left, l.aside.paused, l.aside.ready)
	for _, k := range left {
		k.aside = false
	}
	l.flow.held, l.aside = 0, aside{}
	return left
}

// laneReport is what the watcher learns at a tick.
type laneReport struct {
	dropped bool
	link    *link
	// quiet is how long calls have waited with no final answer to any of them.
	quiet              time.Duration
	worried, misrouted bool
	inFlight           bool
	// late says that the link should check for losses, and lateAge is that of the youngest attempt that is late.
	late    bool
	lateAge time.Duration
	calls   int
	overdue []*Call
	// due is when the lane next needs a tick.
	due instant
}

// tick does all that depends on time. A lane that reports dropped gets no more ticks until its next call.
func (l *lane) tick(now instant, thorough bool) laneReport {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isEmpty() {
		l.watched, l.dueAt = false, never
		return laneReport{dropped: true}
	}
	report := laneReport{calls: l.sent.Len() + l.waiting.Len() + l.aside.unsent(), due: l.dueAt, worried: l.misrouted || l.link == nil, misrouted: l.misrouted}
	if now < l.dueAt && !report.worried && !l.owner.watcher.searching.Load() {
		return report
	}
	report.link, report.quiet, report.inFlight = l.link, now-l.quietSince, l.sent.Len() > 0
	report.worried = report.worried || now >= l.worriesAt()
	l.noteTravel(now)
	inFlight := l.sent.Len()
	report.lateAge, report.late = l.youngestLate(now)
	report.due = l.sweep(now, thorough || report.calls <= fewToSweep)
	// Calls that are cancelled, or have little time, may all end before any is late.
	if l.sent.Len() < inFlight {
		report.lateAge, report.late = 0, true
	}
	report.overdue, l.shed = l.shed, nil
	for _, k := range report.overdue {
		l.takeBack(k)
		l.flow.held -= k.cost()
	}
	l.schedule(now)
	l.dueAt = min(report.due, l.due(now))
	report.due = l.dueAt
	return report
}

// sweep sheds overdue calls. Unless thorough it looks only at the front of each
// queue, which is where they are when all calls have the same timeout.
// It returns when the calls that are left next need a tick.
func (l *lane) sweep(now instant, thorough bool) (due instant) {
	due = never
	if thorough {
		for _, k := range l.sent.all() {
			prefetch.Read(k)
		}
	}
	for number, k := range l.sent.all() {
		if k.overdue(now) != nil {
			l.land(number, k)
			k.InDoubt, l.shed = true, append(l.shed, k)
		} else if due = min(due, k.due(now)); !thorough {
			due = now
			break
		} else if now-k.sentAt >= asideAfter && l.mayGoAside(k) {
			l.countInFlight(k, -1)
			l.setAside(k)
		}
	}
	l.sent.trim()
	if thorough {
		shedIfOverdue := func(k *Call) bool {
			if k.overdue(now) != nil {
				l.shed = append(l.shed, k)
				return true
			}
			due = min(due, k.due(now))
			return false
		}
		l.waiting.deleteFunc(shedIfOverdue)
		l.aside.deleteFunc(shedIfOverdue)
		return min(due, l.aside.resume(now))
	}
	if l.aside.unsent() > 0 {
		due = now
	}
	for l.waiting.Len() > 0 {
		k := l.waiting.PopFront()
		if k.overdue(now) == nil {
			l.waiting.PushFront(k)
			return now
		}
		l.shed = append(l.shed, k)
	}
	return due
}

// explain says what the lane's calls were waiting for, given its link.
func (l *lane) explain(to *link) string {
	switch {
	case l == l.owner.unrouted:
		return "no node gave the cluster's map" + because(l.owner.poller.lastError.Load())
	case l == l.owner.astray:
		return "the partition has left its shard, and no other has taken it yet"
	case to == nil:
		return fmt.Sprintf("shard %d has no serving member", l.shard)
	default:
		return fmt.Sprintf("shard %d did not finish the call on node %s at %s%s",
			l.shard, to.peer.Node, to.address, because(to.lastError.Load()))
	}
}

func because(err *error) string {
	if err == nil {
		return ""
	}
	return ": " + (*err).Error()
}
