package cross

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

const (
	// ticksInPatience is how often a head looks at its time-outs, at most.
	ticksInPatience = 5
	// longestWait is how long a call may wait before its client is told to try again.
	longestWait = 5 * time.Second
	// crowdedWait takes its place for the calls beyond half the room. So those that wait for a shard
	// which is down leave room for the others, and in an overload the first still have time to end.
	crowdedWait = 2 * leastPatience
	// turnSize is about what a call takes beside its request.
	turnSize = 768
	// A call takes at most mostCrowding of the room, so that a few large ones keep out neither the others nor their own parts.
	// Together they may take beyondRoom more, which is several times the largest.
	mostCrowding = 8 << 10
	beyondRoom   = 8 * wire.MaxMessage
)

// Head is what a shard's head knows, from its first call until it steps down. Its attempts end with it.
//
// Around each entry the store calls Advance and Owns, then Receive for each message, runs the calls from
// Next, and takes the Mail. It logs the end of aborted holds, and in any entry the Finished decisions.
type Head struct {
	// Table includes the entries that have not committed.
	Table

	now, nextTick time.Duration
	time          int64
	room          int
	// usual is about how long other heads take to answer.
	usual  time.Duration
	ranges cluster.RangeTable
	gate   gate
	// The name of an attempt is reign and then serial. Both begin as random numbers.
	reign, serial uint64

	// turns has the calls that have had to wait and have not ended, and size is about their bytes. crowd is their part of the room.
	turns         []*Turn
	size, crowd   int
	woken, spares []*Turn
	// waiters has the turns that have met a hold.
	waiters  index[Turn]
	followed []*Hold
	// attempts are the live ones of the calls that have their home here.
	attempts byName[*attempt]
	// errands has the turns of the Prepares and Commits that are under way.
	errands byName[*Turn]
	unheld  unheldVotes

	// These go by name, since a hold or a decision may end in another way first.
	aborted, finished []Name
	mail              Mail
	chunk             []byte
	// decision is the one that is being logged.
	decision Decision
	// mailings counts the calls of TakeMail.
	mailings uint64
}

// Mail is what a head has to send.
type Mail struct {
	// Now may leave at once. Committed must wait until the entry that is being made has committed.
	Now       []Letter
	Committed Outbox
}

// NewHead starts from a copy of the committed table. The two numbers must be random, since they name the attempts.
func NewHead(committed *Table, reign, serial uint64) *Head {
	h := &Head{reign: reign, serial: serial, gate: gate{window: firstWindow}}
	if err := h.Load(committed.Append(nil)); err != nil {
		panic("cross: a table does not read back: " + err.Error())
	}
	return h
}

func (h *Head) newName() (n Name) {
	h.serial++
	binary.BigEndian.PutUint64(n[:], h.reign)
	binary.BigEndian.PutUint64(n[8:], h.serial)
	return n
}

// Advance gives the head a monotonic clock, its shard's time in milliseconds, and the bytes that waiting calls may take.
func (h *Head) Advance(now time.Duration, shardTime int64, room int) {
	h.now, h.time, h.room = now, max(h.time, shardTime), room
}

// Owns is told the shard's range table before each entry. All attempts end when that changes,
// since a partition may have left and come back, and another owner have aborted their vouchers.
func (h *Head) Owns(ranges cluster.RangeTable) {
	if slices.Equal(ranges, h.ranges) {
		return
	}
	h.ranges = ranges
	for _, t := range h.turns {
		if t.crossing != nil {
			h.endAttempts(t.crossing)
		}
		h.wake(t)
	}
}

// Time is the least shard time that the next entry may have.
func (h *Head) Time() int64 { return h.time }

// Touch asks for the memory that some messages will need, so that Receive waits for all of it at once.
func (h *Head) Touch(messages []Message) {
	for i := range messages {
		switch m := &messages[i]; m.Verb {
		case Vote:
			h.attempts.touch(m.Name)
			h.decisionOf.touch(m.Name)
		case Done:
			h.decisionOf.touch(m.Name)
		default:
			h.holdOf.touch(m.Name)
			h.errands.touch(m.Name)
			if at := len(h.spares) - 1 - i; at >= 0 {
				prefetch.Write(h.spares[at])
			}
		}
	}
	for i := range messages {
		switch m := &messages[i]; m.Verb {
		case Vote:
			prefetch.Write(h.attempts.get(m.Name))
		case Commit:
			prefetch.Write(h.holdOf.get(m.Name))
		case Done:
			prefetch.Write(h.decisionOf.get(m.Name))
		default:
		}
	}
}

// Receive takes a message for a partition that the shard owns. Its bytes must never change.
func (h *Head) Receive(m *Message) {
	h.time = max(h.time, m.Time)
	switch m.Verb {
	case Prepare:
		h.receivePrepare(m)
	case Vote:
		h.receiveVote(m)
	case Commit:
		h.receiveCommit(m)
	case Abort:
		h.receiveAbort(m)
	case Done:
		h.receiveDone(m)
	}
}

// Tick repeats what has had no answer, and ends the waits that are too long. It reports whether it was time to.
func (h *Head) Tick() bool {
	if h.now < h.nextTick {
		return false
	}
	h.nextTick = h.now + h.patience()/ticksInPatience
	h.spares = slices.Delete(h.spares, 0, (len(h.spares)+7)/8)
	for _, t := range h.turns {
		if t.passage == inWindow && h.now-t.admitted > h.patience() {
			h.leaveWindow(t)
		}
		if h.now > t.Deadline || h.now-t.began > h.longestFor(t) {
			t.Expired = true
			h.wake(t)
		} else if t.crossing != nil {
			h.tendAttempts(t)
		}
	}
	h.repeatVotes()
	for _, c := range h.decisions {
		if h.now >= c.due {
			h.announce(c)
		}
	}
	return true
}

func (h *Head) isCrowded() bool { return 2*h.crowd >= h.room }

func (h *Head) longestFor(t *Turn) time.Duration {
	if t.cameToCrowd && h.isCrowded() {
		return crowdedWait
	}
	return longestWait
}

// Busy reports whether the head has work for an entry.
func (h *Head) Busy() bool {
	return h.stirred.first != nil || len(h.woken)+len(h.aborted)+len(h.mail.Now) > 0 || !h.mail.Committed.Empty()
}

// TakeMail returns what has been posted since the last call.
func (h *Head) TakeMail() (mail Mail) {
	mail = h.mail
	now, committed := mail.Now, mail.Committed.letters
	h.mail = Mail{now[len(now):], Outbox{committed[len(committed):]}}
	h.mailings++
	return mail
}

// EndAborted shows end the holds that the store must end with no effect, until that has taken so much work.
// It reports whether none is left. Until then no turn may run.
func (h *Head) EndAborted(most int, end func(*Hold)) (all bool) {
	done := 0
	for ; done < len(h.aborted) && h.work() < most; done++ {
		if held := h.holdOf.get(h.aborted[done]); held != nil && held.aborted {
			end(held)
		}
	}
	h.aborted = slices.Delete(h.aborted, 0, done)
	return len(h.aborted) == 0
}

func (h *Head) work() int { return h.holds.work + h.waiters.work }

// TakeWork returns about the time that holds and waiting calls have taken since the last call, in units of 10 ns. h may be nil.
func (h *Head) TakeWork() (work int) {
	if h != nil {
		work, h.holds.work, h.waiters.work = h.work(), 0, 0
	}
	return work
}

// Finished shows forget each decision that the store may.
func (h *Head) Finished(forget func(*Decision)) {
	for _, name := range h.finished {
		if c := h.decisionOf.get(name); c != nil && c.isDone() {
			forget(c)
		}
	}
	h.finished = h.finished[:0]
}

// Waiting returns the calls that have had to wait and have not ended, and about their bytes.
func (h *Head) Waiting() (calls, bytes int) { return len(h.turns), h.size }

// Resign returns the turns that are with the head. It must not be used again.
func (h *Head) Resign() []*Turn {
	return append(slices.DeleteFunc(h.turns, func(t *Turn) bool { return !t.asleep }), h.woken...)
}
