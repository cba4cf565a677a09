package replica

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
)

// Heads write to each other on the streams that carry their chains' entries, so a letter shares its round's packets.
// No chain changes for a cut between two heads that share none, and a map may be old. So a letter that is repeated,
// or whose link is in doubt, goes to another member of that chain, which passes it on to its head. If the links to
// all of that chain are in doubt, the letter leaves by way of a member of its own, and of a node outside both.

// The first byte of a letter, a parcel or a receipt is one of these. No limit and no chain message starts with them.
const (
	letterKind   = 1
	passedOnKind = 2
	// outboundKind is followed by the shard that the letter is for.
	outboundKind = 3
	// These two are in parcels.go, and need release.Level4.
	parcelKind  = 4
	receiptKind = 5
)

// The steps at which a test can stop a node.
var (
	sends = [...]string{cross.Prepare: "sends prepare", cross.Vote: "sends vote", cross.Commit: "sends commit", cross.Abort: "sends abort", cross.Done: "sends done"}
	gets  = [...]string{cross.Prepare: "gets prepare", cross.Vote: "gets vote", cross.Commit: "gets commit", cross.Abort: "gets abort", cross.Done: "gets done"}
)

// waitingShares bounds the calls that wait for holds and votes.
const waitingShares = 4

func (r *replica) post(letters []cross.Letter) {
	for i := 0; i < len(letters) && r.set.Locate != nil; i++ {
		l := &letters[i]
		fault.Step(sends[cross.VerbOf(l.Body)])
		r.postTo(r.set.Locate(l.To), l)
	}
}

// postTo loses the letter if the chain is not known.
func (r *replica) postTo(c *cluster.Config, l *cross.Letter) {
	if c == nil || len(c.Members) == 0 {
		return
	}
	first := uint64(0)
	if l.Repeated {
		first = xxh3.Hash(l.Body) + uint64(r.now)
	}
	to, sound := r.set.wayInto(c.Members, first)
	if own := r.members(); !sound && len(own) > 1 {
		follower, _ := r.set.wayInto(own[1:], first)
		addressed := append(binary.AppendUvarint(nil, uint64(c.Shard)), l.Body...)
		r.sendLetter(follower, r.shard, envelope{outboundKind, addressed}, l.Unhurried)
		if b := r.bystanderTo(c); b.found {
			r.sendLetter(b.peer, r.shard, envelope{outboundKind, addressed}, l.Unhurried)
		}
		return
	}
	r.sendLetter(to, c.Shard, envelope{letterKind, l.Body}, l.Unhurried)
}

// bystanderTurn is how long a head keeps to one bystander. Each costs a link, and nothing tells whether it reaches the other chain.
const bystanderTurn = time.Second

// bystander is a node that carries a head's letters round a cut.
type bystander struct {
	peer  cluster.Peer
	found bool
	till  time.Duration
}

func (r *replica) bystanderTo(c *cluster.Config) bystander {
	b := &r.bystander
	if r.now >= b.till && r.set.Bystander != nil {
		b.peer, b.found = r.set.Bystander(slices.Concat(r.members(), c.Members))
		b.till = r.now + bystanderTurn
	}
	return *b
}

// carryOut sends another node's letter into the chain that it is for.
func (s *Set) carryOut(addressed []byte) {
	shard, size := binary.Uvarint(addressed)
	if size <= 0 || s.ConfigOf == nil {
		return
	}
	c, letter := s.ConfigOf(cluster.ShardID(shard)), envelope{letterKind, addressed[size:]}
	if c == nil || len(c.Members) == 0 {
		return
	}
	if to, _ := s.wayInto(c.Members, 0); to == s.Self {
		s.Deliver(to, c.Shard, letter.Append(nil), nil)
	} else {
		s.Peers.Send(to, c.Shard, letter.Append)
	}
}

// wayInto returns the next member from first on whose link is sound, or else that one.
func (s *Set) wayInto(members []cluster.Member, first uint64) (_ cluster.Peer, sound bool) {
	count := uint64(len(members))
	for i := range count {
		if to := members[(first+i)%count].Peer; s.Doubts == nil || !s.Doubts(to) {
			return to, true
		}
	}
	return members[first%count].Peer, false
}

// envelope is a letter behind its first byte.
type envelope struct {
	kind byte
	body []byte
}

func (e envelope) Append(b []byte) []byte { return append(append(b, e.kind), e.body...) }

func (r *replica) sendLetter(to cluster.Peer, shard cluster.ShardID, e envelope, unhurried bool) {
	switch s, encode := r.set, r.writes.posting.Of(e); {
	case to == s.Self:
		s.Deliver(to, shard, encode(make([]byte, 0, 1+len(e.body))), nil)
	case unhurried:
		s.Peers.SendLater(to, shard, encode)
	default:
		s.Peers.Send(to, shard, encode)
	}
	r.writes.posting.Clear()
}

// hear keeps a letter for the next entry. It loses it if a whole frame's worth is waiting.
func (r *replica) hear(letter []byte) {
	w, body := &r.writes, letter[1:]
	switch members := r.members(); {
	case r.chain.IsHead() && w.heardBytes < transport.MaxFrame:
		if move.IsMessage(body) {
			w.moves.hear(body)
			return
		}
		fault.Step(gets[cross.VerbOf(body)])
		w.heard, w.heardBytes = append(w.heard, bytes.Clone(body)), w.heardBytes+len(body)
	case letter[0] == letterKind && len(members) > 0 && members[0].Peer != r.set.Self:
		r.sendLetter(members[0].Peer, r.shard, envelope{passedOnKind, body}, false)
	}
}

func (r *replica) dropHeard() {
	w := &r.writes
	clear(w.heard)
	w.heard, w.heardBytes = w.heard[:0], 0
}

// crossing reports whether letters, or the calls that they have woken, are worth an entry. If not, they go with the next.
func (r *replica) crossing() bool {
	return len(r.writes.proposed) < eagerEntries && (len(r.writes.heard) > 0 || r.store.Crossing())
}

// awaitsOtherHeads reports whether the shard has a hold, a decision or a call that waits for one.
func (r *replica) awaitsOtherHeads() bool {
	calls, _ := r.store.Waiting()
	pending := r.store.Pending()
	return calls+pending.Holds+pending.Decisions > 0
}
