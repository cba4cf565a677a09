package cross

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// A guest whose disk has no space for a read's hold takes no writes either, so its version stands still. It votes with
// no hold, and with a voucher that follows from that version. The home makes the answer as ever, and once that entry has
// committed it asks those guests again. If each gives the same voucher, nothing was changed or held there at the read's instant.

// unheldVotes is the bytes of those that may still wait for their entries, of which the last is at.
type unheldVotes struct {
	bytes int
	at    cluster.Seq
}

// VoteUnheld answers the Prepare of a read in the entry at, and reports whether there was room to. version is the shard's newest.
func (h *Head) VoteUnheld(prepare *Message, reply []byte, leftOut int, version wire.Version, at, applied cluster.Seq) bool {
	if h.unheld.at <= applied {
		h.unheld.bytes = 0
	}
	if h.unheld.bytes > wire.MaxMessage {
		return false
	}
	h.unheld = unheldVotes{h.unheld.bytes + len(reply), at}
	vote := prepare.answer(Vote, reply)
	vote.Unheld, vote.Voucher, vote.ReplySize = true, version+1, leftOut
	h.send(vote, nil)
	return true
}

// Recheck reports whether a read's answer rests on a vote with no hold. It then keeps the answer, frees the other guests and asks those again.
func (h *Head) Recheck(t *Turn, answer []byte) bool {
	c := t.crossing
	if !c.any(func(a *attempt) bool { return a.unheld }) {
		return false
	}
	for i := range c.attempts {
		c.attempts[i].firstVoucher = c.attempts[i].voucher
	}
	h.leaveLine(t)
	h.endAttempts(c)
	c.answer, c.attempts = bytes.Clone(answer), slices.DeleteFunc(c.attempts, func(a attempt) bool { return !a.unheld })
	h.charge(t, len(answer))
	for i := range c.attempts {
		h.ask(&c.attempts[i])
	}
	return true
}

// Rechecks reports whether Recheck has kept an answer.
func (t *Turn) Rechecks() bool { return t.crossing.answer != nil }

// Rechecked returns that answer once all have voted again, unless one of their shards has changed.
func (t *Turn) Rechecked() (answer []byte, stands bool) {
	return t.crossing.answer, !t.crossing.any(func(a *attempt) bool { return a.voucher != a.firstVoucher })
}
