package replica

import (
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/feed"
)

// A head must stop before any member's disk is full. So a node that is short of
// room sends a limit to the heads of its chains. As the room shrinks, the limit
// lets less be on its way, so that little arrives after the last word. A node
// with plenty of room sends nothing. The limit also tells how much of the change feed fits.
//
// A refusal for want of room ends the client's call. So when a disk has just become
// full, the head holds its writes back instead, while that member may still be replaced.

const (
	// limitKind starts a message with a limit. No chain message starts with it.
	limitKind = 0
	// A limit is repeated, since messages may be lost, and lapses when it no longer is.
	repeatLimitEvery = 500 * time.Millisecond
	limitLasts       = 6 * repeatLimitEvery
	// All chains together may have this part of a node's room in flight.
	windowsInRoom = 4
	// plentyForFeeds is more room than a node fills while its feeds give way.
	plentyForFeeds = 4 << 30
)

// limit is what one node allows each of its chains. The zero value allows everything.
type limit struct {
	state cluster.DiskState
	// windowBits is the logarithm of the bytes that a head may have in flight, or zero for none.
	windowBits byte
}

func (l limit) window() int {
	if l.windowBits == 0 {
		return 0
	}
	return 1 << l.windowBits
}

// limitFor is told whether the node has a change feed, which must give way some seconds before a small disk is low.
func limitFor(d *cluster.Disk, copies int64, feeds bool) limit {
	if d.JustFilled {
		return limit{state: d.State}
	}
	window := d.Room / (windowsInRoom * max(copies, 1))
	if window >= maxShare && d.State == cluster.DiskOK && (!feeds || d.Room >= plentyForFeeds) {
		return limit{}
	}
	return limit{d.State, byte(bits.Len64(uint64(max(window, fullBatch))) - 1)}
}

func (l limit) append(b []byte) []byte { return append(b, limitKind, byte(l.state), l.windowBits) }

func decodeLimit(message []byte) (l limit, ok bool) {
	if len(message) != 3 || message[0] != limitKind {
		return limit{}, false
	}
	return limit{cluster.DiskState(message[1]), min(message[2], 30)}, true
}

type heardLimit struct {
	limit
	at time.Duration
}

// limits has those in force for this node and its neighbours.
type limits struct {
	// byPeer is replaced as a whole, under mu.
	byPeer atomic.Pointer[map[cluster.Peer]heardLimit]
	mu     sync.Mutex
	// toldAt is when the node last sent its own. Only Measured uses it.
	toldAt time.Duration
}

func (ls *limits) all() map[cluster.Peer]heardLimit {
	if all := ls.byPeer.Load(); all != nil {
		return *all
	}
	return nil
}

// note also forgets the limits that have lapsed.
func (ls *limits) note(from cluster.Peer, l limit, now time.Duration) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	all := map[cluster.Peer]heardLimit{}
	maps.Copy(all, ls.all())
	all[from] = heardLimit{l, now}
	maps.DeleteFunc(all, func(_ cluster.Peer, h heardLimit) bool { return h.limit == limit{} || now-h.at > limitLasts })
	ls.byPeer.Store(&all)
}

// over returns the strictest of the members' limits.
func (ls *limits) over(members []cluster.Member, share int) (shortage store.Shortage, window int) {
	all, window := ls.all(), share
	for i := 0; i < len(members) && len(all) > 0; i++ {
		l, limited := all[members[i].Peer]
		if !limited {
			continue
		}
		if window = min(window, l.window()); l.state > shortage.State {
			shortage = store.Shortage{State: l.state, Node: members[i].Node}
		}
	}
	shortage.Room = ls.room(members)
	return shortage, window
}

// Measured takes each new account of the node's disk. Calls must not overlap.
func (s *Set) Measured(d *cluster.Disk) {
	own, now := limitFor(d, s.open.Load(), s.hasFeeds()), s.now()
	changed := own != s.limits.all()[s.Self].limit
	if !changed && now-s.limits.toldAt < repeatLimitEvery {
		return
	}
	s.limits.toldAt = now
	if s.limits.note(s.Self, own, now); !changed && own == (limit{}) {
		return
	}
	var heads []cluster.Peer
	for _, r := range s.all() {
		if members := r.members(); len(members) > 0 {
			heads = append(heads, members[0].Peer)
		}
	}
	slices.SortFunc(heads, func(a, b cluster.Peer) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Run, b.Run)) })
	for _, head := range slices.Compact(heads) {
		s.tell(head, own)
	}
}

func (s *Set) tell(head cluster.Peer, l limit) {
	if head != s.Self {
		s.Peers.Send(head, 0, l.append)
	}
}

// Unapplied is the bytes of the entries that the replicas have logged, and will soon apply.
func (s *Set) Unapplied() (bytes int64) {
	for _, r := range s.all() {
		if r.hasCopy.Load() {
			bytes += r.unapplied.Load()
		}
	}
	return bytes
}

// Unreplayed reports whether any copy has yet to apply entries of an earlier run. Unapplied leaves those out, since only the log has them.
func (s *Set) Unreplayed() bool {
	for _, r := range s.all() {
		if r.hasCopy.Load() && r.unreplayed.Load() {
			return true
		}
	}
	return false
}

// expectReplay takes the entries that a copy begins with. Those behind a gap, as a stand-in has them, were never applied.
func (r *replica) expectReplay(held []cluster.Span) {
	next := r.absorbed.Seq + 1
	for _, span := range held {
		if r.store != nil && span.First <= next && next <= span.Last {
			r.replayThrough = span.Last
		}
	}
	r.noteUnapplied()
}

func (r *replica) noteUnapplied() {
	entries, bytes := r.chain.Uncommitted()
	r.unapplied.Store(int64(bytes))
	// A new epoch may have dropped the last ones.
	if entries == 0 || r.damaged || r.store == nil || r.store.Applied().Seq >= r.replayThrough {
		r.replayThrough = 0
	}
	r.unreplayed.Store(r.replayThrough > 0)
}

// members is empty unless the replica is one of them.
func (r *replica) members() []cluster.Member {
	if c := r.config.Load(); c != nil && c.Index(r.set.Self) >= 0 {
		return c.Members
	}
	return nil
}

// introduce tells the head of a new epoch the node's limit, before that epoch can open.
func (r *replica) introduce(c *cluster.Config) {
	r.config.Store(c)
	if own, limited := r.set.limits.all()[r.set.Self]; limited && len(r.members()) > 0 {
		r.set.tell(c.Members[0].Peer, own.limit)
	}
}

// headLimits is for a head, which is always a member.
func (r *replica) headLimits() (shortage store.Shortage, window int) {
	return r.set.limits.over(r.config.Load().Members, r.set.window())
}

// fetchEntries takes nothing from other nodes while the log may have no space for it.
func (r *replica) fetchEntries(source cluster.Peer, span cluster.Span) ([]cluster.Entry, error) {
	if source != r.set.Self && r.set.Space.Disk().State == cluster.DiskExhausted {
		return nil, errors.New("the disk is full")
	}
	if source != r.set.Self && r.set.logCrowded() {
		return nil, errors.New("the log is waiting for the disk")
	}
	batch, err := r.set.Copier.Entries(r.set.ctx, source, r.shard, span)
	// An assembler is no member. It takes what space there is, since its shard is down and may have no snapshot.
	if source != r.set.Self && len(r.members()) > 0 && !fitsFromLog(r.set.Space.Disk(), span, batch, r.copySize) {
		// The joiner then turns to a snapshot, which claims its space or tells the membership service that there is none.
		return nil, err
	}
	return batch.Entries, err
}

// copySize waits for the disk. The account's figure may be from before a snapshot was installed.
func (r *replica) copySize() (bytes int64) {
	if db := r.shared.Load(); db != nil {
		bytes, _ = db.Size()
	}
	return bytes
}

// fitsFromLog reports whether a joiner has the room for a gap that begins with batch. Half a copy
// would be of no use, and would fill the disk for the node's other shards and for a snapshot.
func fitsFromLog(d *cluster.Disk, gap cluster.Span, batch bulk.Batch, ownSize func() int64) bool {
	missing, got := int64(gap.Last-gap.First+1), int64(len(batch.Entries))
	if got == 0 || got == missing {
		// A node that has missed little returns on any disk.
		return true
	}
	if gap.First == 1 {
		// Entries take space in the log and again in the database, so a tight new copy is better a snapshot.
		fit, _ := d.Fit(d.Copies(), d.Copies().With(0, batch.CopySize))
		return fit < cluster.Filling
	}
	var bytes int64
	for _, e := range batch.Entries {
		bytes += int64(len(e.Payload))
	}
	// Either estimate may be far too high: the entries may be smaller further on, and the source may have more dead data.
	return d.Takes(bytes) && (d.Takes(bytes/got*missing) || d.Takes(batch.CopySize-ownSize()))
}

func (s *Set) hasFeeds() bool {
	for shard := range s.all() {
		if db := s.Store(shard); db != nil && !db.FeedReach().IsZero() {
			return true
		}
	}
	return false
}

// room returns the least that the members' limits show for one chain.
func (ls *limits) room(members []cluster.Member) (least feed.Room) {
	all := ls.all()
	for i := 0; i < len(members) && len(all) > 0; i++ {
		l, limited := all[members[i].Peer]
		bytes := int64(l.window()) * windowsInRoom
		if l.state >= cluster.DiskFull {
			bytes = 0
		}
		if limited && (!least.Scarce || bytes < least.Bytes) {
			least.Scarce, least.Bytes = true, bytes
		}
	}
	return least
}
