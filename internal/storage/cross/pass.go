package cross

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// A trade that adds to a counter returns its value, so it waits for the credits that are held on it. But a commit cannot
// happen before its guest's vote has left, which takes the first half of a hold's life, and a credit's vote is the same whatever
// the counter is. So until then a client's call may pass the hold, and come before its commit:
//
//   - It may only read the counters that they share, or add to them what a credit may. So the credit still applies.
//   - The vote is taken back, and sent with the call's entry. So whoever sees the credit's commit also sees the call.

// mostRecalls bounds how long others can put a vote off.
const mostRecalls = 2

// whereabouts are those of a vote that may be taken back.
type whereabouts byte

const (
	kept whereabouts = iota
	left
	recalled
)

// voteForNow sends a hold's only vote, so that it may be taken back.
func (h *Head) voteForNow(held *Hold, repeated bool) {
	held.sent = repeated
	h.vote(held)
	letter := &h.mail.Committed.letters[len(h.mail.Committed.letters)-1]
	letter.vote = new(kept)
	held.onlyVote, held.votedIn, held.repeated = letter.vote, h.mailings, repeated
}

// Passable appends the credited keys that a client's call has to pass, and reports whether nothing else is in its way.
// The store must see that each of them TakesCredits.
func (h *Head) Passable(keys [][]byte, partition []byte, uses Footprint, ops []wire.Op) (_ [][]byte, is bool) {
	if len(uses) > mostUsesToFollow || uses.ranged() {
		return keys, false
	}
	obstacle := h.holds.find(partition, uses, func(held *Hold) bool {
		if held.onlyVote == nil || *held.onlyVote != kept || held.recalls == mostRecalls && held.votedIn != h.mailings {
			return true
		}
		for i := range held.Uses {
			if u := &held.Uses[i]; !uses.clashesWith(u) {
				continue
			} else if u.Mode != Credits || !onlyAdds(ops, u.Key) {
				return true
			}
			keys = append(keys, held.Uses[i].Key)
		}
		return false
	})
	return slices.CompactFunc(keys, bytes.Equal), obstacle == nil
}

// onlyAdds reports whether operations change a key by nothing but amounts that a credit may have.
func onlyAdds(ops []wire.Op, key []byte) bool {
	for i := range ops {
		op := &ops[i]
		names := bytes.Equal(op.Key, key) || op.Code == wire.OpMove && bytes.Equal(op.Value, key)
		if names && op.Code.IsChange() && (op.Code != wire.OpAdd && op.Code != wire.OpCredit || !isCreditable(op.N)) {
			return false
		}
	}
	return true
}

// Pass is for a call that is Passable, and runs in the entry that is being made.
func (h *Head) Pass(partition []byte, uses Footprint) {
	h.holds.find(partition, uses, func(held *Hold) bool {
		if held.votedIn != h.mailings {
			*held.onlyVote = recalled
			held.recalls++
			h.voteForNow(held, held.repeated)
		}
		return false
	})
}
