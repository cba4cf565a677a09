package cross

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

// The replies to a read may take megabytes, and a home cannot leave a letter unread. So each Prepare says how long a reply
// it has room for, and a guest with a longer one votes only the length. The home then frees all guests, waits for memory, and asks again.

// usualReplies is the room that the guests of a read divide at first.
const usualReplies = 2 * wire.Large

// LeftOut returns the length of a reply that a Prepare has no room for, and otherwise zero.
func (m *Message) LeftOut(reply []byte) int {
	if m.ReplySize == 0 || len(reply) <= m.ReplySize {
		return 0
	}
	return len(reply)
}

func (a *attempt) lacksRoom() bool { return a.room > 0 && a.needs > a.room }

// getsTooMuch reports whether the replies would not fit in one, even without all that their scans have found.
func (c *crossing) getsTooMuch() bool {
	const outcomeSize = 32
	gets := 0
	for i := range c.attempts {
		if a := &c.attempts[i]; a.room > 0 {
			gets += max(a.needs-a.share-outcomeSize, 0)
		}
	}
	return gets > wire.MaxMessage
}

// RoomForReplies returns the memory that the store must have reserved before it calls Votes. If that has grown, the call holds nothing any more.
func (h *Head) RoomForReplies(t *Turn) int {
	c := t.crossing
	if !c.any((*attempt).lacksRoom) || c.any((*attempt).pending) || c.getsTooMuch() {
		return c.room
	}
	h.leaveLine(t)
	h.endAttempts(c)
	// The guests have answered, so the next round has its own time.
	c.room, t.began = 0, h.now
	for i := range c.attempts {
		a := &c.attempts[i]
		if a.lacksRoom() {
			// It at least doubles, so a reply that keeps growing cannot keep the call from ending.
			a.room = min(a.needs+max(a.needs/8, a.room), wire.MaxMessage)
		}
		c.room, c.nextPatience = c.room+a.room, max(c.nextPatience, 2*a.took)
	}
	c.nextPatience = max(c.nextPatience, c.patience+timeToSend(c.room))
	return c.room
}

// wholeReply is for a call that has all its votes. A reply is then left out only if the gets are too much.
func (a *attempt) wholeReply() []byte {
	if a.lacksRoom() {
		return AppendOversize(nil, txn.ErrReplyTooLarge)
	}
	return a.reply
}
