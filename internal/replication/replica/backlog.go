package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/wal"
)

// Heads' windows bound what a node is sent, but each may be passed by an entry of any size, and other
// nodes choose their own. So a node whose disk falls behind stops taking entries:
//
//   - While the log is crowded, a head proposes none, a joiner fetches and logs none, and a follower takes none.
//   - While the followers' backlog is full, each takes no more than its shares.
//
// Both wait only for the node's own disk, so no two nodes can wait for each other. An entry that is
// turned away stays with the predecessor, and is asked for again once there is room for it. Its chain commits
// nothing meanwhile, so room goes to the entries in the order in which they were turned away.

const (
	// mostInWindows bounds the sum of a node's windows.
	mostInWindows = wal.CrowdedAt / 2
	// followerShares is what a follower needs for small entries: a window, and as much that is committed.
	followerShares = 2
	// It takes this many replicas to fill the backlog, so one whose flush is stuck holds up no other.
	leastInBacklog = 4
	// placeLapses is how long room is left for a follower that has asked again and got nothing, or is gone.
	placeLapses = time.Second
	// crowdedPause is the time between two looks at a crowded log, which does not announce its room.
	crowdedPause = 20 * time.Millisecond
	// largestAppend bounds an entry, a message and a fetched batch, since each must fit a frame.
	largestAppend = transport.MaxFrame
)

func (s *Set) logCrowded() bool { return s.LogCrowded != nil && s.LogCrowded() }

// beginAppend precedes the look at the log by which a step decides to append up to so many bytes, and endAppend follows
// the append. Otherwise enough cores could all see the same room, and pass the log's limit together.
// Nothing between the two waits for the disk, so neither does beginAppend.
func (s *Set) beginAppend(bytes int) {
	// Most messages have no entry, and need not take the lock from another core.
	if bytes > 0 {
		_ = s.appending.Acquire(context.Background(), int64(min(bytes, largestAppend))) // the context never ends
	}
}

func (s *Set) endAppend(bytes int) {
	if bytes > 0 {
		s.appending.Release(int64(min(bytes, largestAppend)))
	}
}

// whenLogHasRoom runs task in a step in which the log is not crowded. What was true before that step, such as when
// a fetch began, says nothing: all the node's replicas may have seen the same room.
// A task that still waits when ctx ends is dropped.
func (r *replica) whenLogHasRoom(ctx context.Context, task func()) {
	r.inbox.do(func() {
		r.set.beginAppend(largestAppend)
		defer r.set.endAppend(largestAppend)
		if !r.set.logCrowded() {
			task()
		} else if ctx.Err() == nil {
			r.set.Scheduler.After(crowdedPause, func() { r.whenLogHasRoom(ctx, task) })
		}
	})
}

// window is how many bytes of entries a head may have under way.
func (s *Set) window() int {
	if s.logCrowded() {
		return 0
	}
	return min(s.share(), max(mostInWindows/int(max(s.open.Load(), 1)), minShare))
}

// backlogLimit shrinks with the ledger's common part, which many open databases take from.
func (s *Set) backlogLimit() int { return s.Ledger.Common() / 2 }

// partOfBacklog is what so many bytes of one replica count for.
func (s *Set) partOfBacklog(bytes int) int { return min(bytes, s.backlogLimit()/leastInBacklog+1) }

// waitingLine has the followers that have turned an entry away, the earliest first.
type waitingLine struct {
	length atomic.Int64

	mu     sync.Mutex
	places []place
}

type place struct {
	of *replica
	// bytes is the part of the backlog that it last wanted, at that time.
	bytes  int
	wanted time.Duration
}

// change has edit see the places that have not lapsed.
func (l *waitingLine) change(now time.Duration, edit func([]place) []place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places = edit(slices.DeleteFunc(l.places, func(p place) bool { return now-p.wanted > placeLapses }))
	l.length.Store(int64(len(l.places)))
}

func (r *replica) hasPlace(p place) bool { return p.of == r }

// keepPlace puts the replica at the end of the line, unless it has a place.
func (f *follower) keepPlace(r *replica) {
	own := place{r, r.set.partOfBacklog(f.turnedAway), r.now}
	r.set.line.change(r.now, func(places []place) []place {
		if i := slices.IndexFunc(places, r.hasPlace); i >= 0 {
			places[i] = own
			return places
		}
		return append(places, own)
	})
}

// leavePlace follows the taking of entries.
func (r *replica) leavePlace() {
	if l := &r.set.line; l.length.Load() > 0 {
		l.change(r.now, func(places []place) []place { return slices.DeleteFunc(places, r.hasPlace) })
	}
}

// eachWithRoom visits the followers in the line that the backlog has room for, and reports whether it has some beyond theirs.
func (s *Set) eachWithRoom(now time.Duration, visit func(*replica)) (more bool) {
	room := s.backlogLimit() - int(s.backlog.Load())
	if room > 0 && s.line.length.Load() > 0 {
		s.line.change(now, func(places []place) []place {
			for i := 0; i < len(places) && room > 0; i++ {
				visit(places[i].of)
				room -= places[i].bytes
			}
			return places
		})
	}
	return room > 0
}

// follower is a replica's part in the bounds on what the node takes.
type follower struct {
	// backlog is its part of the set's.
	backlog int
	// turnedAway is the size of the entry from predecessor that waits for room, or zero.
	turnedAway  int
	predecessor cluster.Peer
}

// countBacklog enters a follower's entries if they pass its shares and wait for the log or the database.
func (f *follower) countBacklog(r *replica, unapplied int) {
	part := 0
	if s := r.set; unapplied > followerShares*s.share() && !r.chain.IsHead() && r.waitsForDisk() {
		part = s.partOfBacklog(unapplied)
	}
	change := part - f.backlog
	if f.backlog = part; change != 0 {
		r.set.backlog.Add(int64(change))
	}
	if change < 0 {
		r.set.eachWithRoom(r.now, func(o *replica) { o.inbox.wake() })
	}
}

func (r *replica) waitsForDisk() bool {
	p := r.chain.Progress()
	return r.synced < chain.Ticket(r.lastTicket.Load()) || r.chain.Serving() && p.Applied < p.Commit
}

// hasRoomFor reports whether a follower may take so many more bytes of entries.
func (r *replica) hasRoomFor(bytes int) bool {
	s := r.set
	if s.logCrowded() {
		return false
	}
	// A failover must not wait for other shards' flushes. It brings only what was under way before.
	_, unapplied := r.chain.Uncommitted()
	shares := followerShares * s.share()
	if c := r.config.Load(); unapplied-r.chain.Oversize(shares)+bytes <= shares || c == nil || !c.Open {
		return true
	}
	inTurn := false
	more := s.eachWithRoom(r.now, func(o *replica) { inTurn = inTurn || o == r })
	return inTurn || more
}

// keepToRoom cuts off the entries that there is no room for. The rest of the message lets the earlier ones commit.
func (f *follower) keepToRoom(r *replica, from cluster.Peer, m *chain.Message) {
	bytes := 0
	for i, payload := range m.Payloads {
		if bytes += len(payload); !r.hasRoomFor(bytes) {
			f.turnedAway, f.predecessor = max(len(payload), 1), from
			clear(m.Payloads[i:])
			m.Payloads = m.Payloads[:i]
			f.keepPlace(r)
			return
		}
	}
	if bytes > 0 && f.turnedAway == 0 {
		r.leavePlace()
	}
}
