package cross

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// A key is held for about two commits, so it would take only about a hundred holds a second. But a home knows the fate
// of its own calls. So a Prepare may follow older holds of the same home, if they and it only change the keys that they share:
//
//   - It runs as if they had applied, and its vote names them.
//   - The home counts that vote only once it has decided all of them. If one ends in any other way, so does the follower's attempt.
//   - The guest applies them in the order of their vouchers, however their Commits arrive, and ends the followers of one that is aborted.
//
// A get or a condition must wait, since it could show a version or a moved value that does not exist yet.

// These bound the work of following.
const (
	mostAhead        = 32
	mostUsesToFollow = 32
)

// ahead appends the holds that a Prepare clashes with, in the order of their vouchers. If it may not follow them, it returns one that must end first.
func (h *Head) ahead(ahead []*Hold, t *Turn, partition []byte, uses Footprint) (_ []*Hold, obstacle *Hold) {
	obstacle = h.holds.find(partition, uses, func(held *Hold) bool {
		if slices.Contains(ahead, held) {
			return false
		} else if len(uses) > mostUsesToFollow || !held.leads || held.urgent || held.Age >= t.Age || len(ahead) == mostAhead ||
			!bytes.Equal(held.Label.Home(), t.Errand.From) || !held.Uses.sharesOnlyChanges(uses) {
			return true
		}
		ahead = append(ahead, held)
		return false
	})
	slices.SortFunc(ahead, func(a, b *Hold) int { return cmp.Compare(a.Voucher, b.Voucher) })
	if obstacle != nil && len(ahead) == mostAhead {
		return ahead, ahead[0]
	}
	return ahead, obstacle
}

func (f Footprint) sharesOnlyChanges(other Footprint) bool {
	for i := range f {
		for j := range other {
			if a, b := &f[i], &other[j]; a.clashes(b) && (a.Ranged || b.Ranged || a.Mode == Reads || b.Mode == Reads) {
				return false
			}
		}
	}
	return true
}

// Change turns a key's value into the one that it will have once the hold has applied, apart from its version. No range of the hold may have the key.
func (h *Hold) Change(key []byte, v *wire.Value) {
	_ = eachEffect(h.Effects, func(_, written []byte, value wire.Value) { // Decode has checked them
		if bytes.Equal(written, key) {
			*v = value
		}
	})
	for i := range h.Uses {
		if u := &h.Uses[i]; u.Mode == Credits && bytes.Equal(u.Key, key) {
			v.Kind, v.Counter = wire.Counter, v.Counter+u.Amount
		}
	}
}

// MustWait reports whether a hold follows one that has not ended. If so, the turn of its Commit stands behind that one.
func (h *Head) MustWait(t *Turn, held *Hold) bool {
	if !held.Follows {
		return false
	}
	leader := h.holds.find(held.Partition, held.Uses, held.follows)
	if leader != nil {
		t.joinLine(&leader.behind)
	}
	return leader != nil
}

func (h *Hold) follows(other *Hold) bool {
	return h.Follows && other.Voucher < h.Voucher && other.claim.blocks(h.Partition, h.Uses)
}

// abort ends a hold's followers with it. Their home cannot decide them any more. Only after a forced
// recovery can it have done so, and their effects would then bring back a part of this hold's.
func (h *Head) abort(held *Hold) {
	if held.aborted {
		return
	}
	held.aborted = true
	var followers []*Hold
	h.holds.find(held.Partition, held.Uses, func(other *Hold) bool {
		if other.follows(held) {
			followers = append(followers, other)
		}
		return false
	})
	for _, other := range followers {
		h.abort(other)
	}
	// They may end in different entries, and no follower must outlast it.
	h.aborted = append(h.aborted, held.Name)
}

func appendLeaders(b []byte, ahead []*Hold) []byte {
	for _, held := range ahead {
		b = appendUvarint(append(b, held.Name[:]...), held.Voucher)
	}
	return b
}

// follower is an attempt whose vote rests on a hold with this voucher, for as long as it has this name.
type follower struct {
	*attempt
	name    Name
	voucher wire.Version
}

// follow takes the holds that a vote names. It reports whether each is decided, or may yet be.
func (h *Head) follow(a *attempt, leaders []byte) bool {
	d := wire.NewDecoder(leaders)
	for d.More() {
		name, voucher := decodeName(&d), wire.Version(d.Uvarint())
		if leader := h.attempts.get(name); leader != nil {
			a.leaders, leader.followers = a.leaders+1, append(leader.followers, follower{a, a.name, voucher})
		} else if h.Committed(name, voucher) == nil {
			return false
		}
	}
	return d.Err() == nil
}

// tellFollowers is given the voucher that an attempt has ended with in a decision, or zero.
func (h *Head) tellFollowers(followers []follower, decided wire.Version) {
	for _, f := range followers {
		switch a := f.attempt; {
		case !a.live || a.name != f.name:
		case f.voucher != decided:
			h.askAgain(a)
		default:
			a.leaders--
			h.wakeIfAnswered(a.turn)
		}
	}
}
