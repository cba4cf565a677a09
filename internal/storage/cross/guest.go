package cross

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/protocol/wire"
)

// ballot is what a head knows of a hold's vote. It is zero for a hold that the head has inherited.
type ballot struct {
	repeater
	since, urgedAt time.Duration
	// reply is of use only to a live attempt, so it is not logged. Without it the home begins another.
	reply, leaders []byte
	// leftOut is the length of a reply that the home has no room for.
	leftOut int
	// sentLong says that a long reply has been sent.
	sentLong bool
	// leads says that a Prepare may follow the hold.
	leads, urgent, aborted bool

	// onlyVote is set for a hold that calls may pass, until it has a second vote. The rest describes that one. See pass.go.
	onlyVote *whereabouts
	votedIn  uint64
	recalls  byte
	repeated bool
}

func (h *Head) receivePrepare(m *Message) {
	if held := h.holdOf.get(m.Name); held != nil {
		h.vote(held)
	} else if h.errands.get(m.Name) == nil {
		h.startErrand(m)
	}
}

// receiveCommit gives the errand the age zero, which is that of every Commit.
func (h *Head) receiveCommit(m *Message) {
	if held := h.Hold(m.Name, m.Voucher); held == nil {
		h.Settled(m)
	} else if h.errands.get(m.Name) == nil {
		prefetch.WriteSlice(held.encoded)
		prefetch.WriteSlice(held.Uses)
		prefetch.WriteSlice(held.claim.keyUses)
		h.startErrand(m)
	}
}

func (h *Head) startErrand(m *Message) {
	t := h.newTurn(m.Age, h.now+longestWait, len(m.Body))
	t.message, t.Errand, h.woken = *m, &t.message, append(h.woken, t)
	h.errands.put(m.Name, t)
}

func (h *Head) receiveAbort(m *Message) {
	if held := h.Hold(m.Name, m.Voucher); held != nil {
		h.abort(held)
	} else if t := h.errands.get(m.Name); t != nil && t.Errand.Verb == Prepare {
		t.Expired = true
		h.wake(t)
	}
}

// Held follows the record of a Prepare's hold. reply is what its part has answered, unless that is LeftOut, and ahead the holds that it follows.
func (h *Head) Held(prepare *Message, reply []byte, leftOut int, ahead []*Hold) {
	held := h.holdOf.get(prepare.Name)
	held.leftOut = leftOut
	held.sent, held.since, held.reply, h.size = prepare.Repeated, h.now, append(held.encoded[len(held.encoded):], reply...), h.size+len(reply)
	status, _ := wire.Peek(reply)
	held.leaders, held.leads = appendLeaders(nil, ahead), status == wire.Applied && len(held.Uses) <= mostUsesToFollow
	if held.leads && slices.ContainsFunc(held.Uses, func(u Use) bool { return u.Mode == Credits }) {
		h.voteForNow(held, prepare.Repeated)
	} else {
		h.vote(held)
	}
}

// UseSize is about the memory that each use of a hold takes beside its encoding.
const UseSize = 128

// lingers reports whether a hold has outlasted those of sound homes, so that no call should wait for its room.
func (h *Head) lingers(held *Hold) bool { return h.now-held.since >= mostPatience }

// HeldFor returns the memory of the holds and replies of the calls that are older than this age, and that of its own call's replies.
// Holds that linger are counted apart, and without the replies that they are about to lose.
func (h *Head) HeldFor(age Age) (older, own, lingering int) {
	for held := range h.holds.all {
		switch size := len(held.encoded) + UseSize*len(held.Uses); {
		case held.Age == age:
			own += len(held.reply)
		case held.Age > age:
		case h.lingers(held):
			lingering += size
		default:
			older += size + len(held.reply)
		}
	}
	return older, own, lingering
}

// Decline answers a Prepare that takes no hold. reply is an outcome that is retryable or invalid.
func (h *Head) Decline(prepare *Message, reply []byte) { h.send(prepare.answer(Vote, reply), nil) }

// Settled answers a Commit whose hold has ended.
func (h *Head) Settled(commit *Message) { h.send(commit.answer(Done, nil), nil) }

// vote sends a long reply only once, since copies would jam a slow link. A later vote has the home begin another
// attempt if it arrives first. So for as long as the call may wait, all go the first one's way, which keeps their order.
func (h *Head) vote(held *Hold) {
	if held.IsLock() {
		return
	}
	reply := held.reply
	if held.onlyVote = nil; held.sentLong {
		reply = nil
	}
	if held.sentLong = held.sentLong || len(reply) >= wire.Large; held.sentLong {
		held.sent = h.now-held.since > longestWait
	}
	h.send(&Message{
		Verb: Vote, Urgent: held.urgent, To: held.Label.Home(), From: held.Partition, Name: held.Name, Voucher: held.Voucher,
		Leaders: held.leaders, Body: reply, ReplySize: held.leftOut, keepsOrder: held.sentLong,
	}, &held.repeater)
}

// urge asks for the end of the younger holds that are in a call's way. Calls of the same age give way to neither, until one's patience ends.
func (h *Head) urge(t *Turn) {
	h.holds.find(t.wants.partition, t.wants.uses, func(held *Hold) bool {
		if held.Age > t.Age && !held.urgent {
			held.urgent, held.urgedAt = true, h.now
			h.vote(held)
		}
		return false
	})
}

// repeatVotes also finds out which calls are stuck.
func (h *Head) repeatVotes() {
	for held := range h.holds.all {
		if h.now >= held.due {
			if h.vote(held); held.sentLong && h.lingers(held) {
				held.reply, h.size = nil, h.size-len(held.reply)
			}
		}
		for t := held.behind.first; t != nil; t = t.next {
			if !t.stuck && h.isOverdueFor(t, held) {
				h.getStuck(t)
			}
		}
	}
}
