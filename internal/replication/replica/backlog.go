package replica

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/wal"
)

// Heads' windows bound what a node is sent, but each may be passed by an entry of any size, and other
// nodes choose their own. So a node whose disk falls behind stops taking entries:
//
//   - While the log is crowded, a head proposes none, a joiner fetches none, and a follower takes none.
//   - While the followers' backlog is full, each takes no more than its shares.
//
// Both wait only for the node's own disk, so no two nodes can wait for each other. An entry that is
// turned away stays with the predecessor, and is asked for again once there is room for it.

const (
	// mostInWindows bounds the sum of a node's windows.
	mostInWindows = wal.CrowdedAt / 2
	// followerShares is what a follower needs for small entries: a window, and as much that is committed.
	followerShares = 2
	// floorsInBacklog is the size of the followers' backlog, in floors of the ledger.
	floorsInBacklog = 2
	// It takes this many replicas to fill the backlog, so one whose flush is stuck holds up no other.
	leastInBacklog = 4
)

func (s *Set) logCrowded() bool { return s.LogCrowded != nil && s.LogCrowded() }

// window is how many bytes of entries a head may have under way.
func (s *Set) window() int {
	if s.logCrowded() {
		return 0
	}
	return min(s.share(), max(mostInWindows/int(max(s.open.Load(), 1)), minShare))
}

func (s *Set) backlogLimit() int { return floorsInBacklog * s.Ledger.Floor() }

// follower is a replica's part in the bounds on what the node takes.
type follower struct {
	// backlog is its part of the set's.
	backlog int
	// turnedAway is the size of the entry from predecessor that waits for room, or zero.
	turnedAway  int
	predecessor cluster.Peer
}

// countBacklog enters a follower's entries if they pass its shares and wait for the log or the database.
func (r *replica) countBacklog(unapplied int) {
	part := 0
	if s := r.set; unapplied > followerShares*s.share() && !r.chain.IsHead() && r.waitsForDisk() {
		part = min(unapplied, s.backlogLimit()/leastInBacklog+1)
	}
	if in := &r.follower; part != in.backlog {
		r.set.backlog.Add(int64(part - in.backlog))
		in.backlog = part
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
	if s.backlog.Load() < int64(s.backlogLimit()) {
		return true
	}
	// A failover must not wait for other shards' flushes. It brings only what was under way before.
	_, unapplied := r.chain.Uncommitted()
	c := r.config.Load()
	return unapplied+bytes <= followerShares*s.share() || c == nil || !c.Open
}

// receive gives the chain the step's messages.
func (r *replica) receive() {
	if in := &r.follower; in.turnedAway > 0 && r.hasRoomFor(in.turnedAway) {
		in.turnedAway = 0
		r.chain.LinkReset(in.predecessor)
	}
	m := &r.message
	for _, in := range r.batch.messages {
		if err := m.Decode(in.body); err != nil {
			r.logger.Warn("message dropped", "from", in.from, "error", err)
			continue
		}
		r.keepToRoom(in.from, m)
		r.source = in.buffer
		r.chain.Receive(in.from, m)
		clear(m.Payloads)
		in.buffer.Release()
	}
	r.source = nil
	clear(r.batch.messages)
}

// keepToRoom cuts off the entries that there is no room for. The rest of the message lets the earlier ones commit.
func (r *replica) keepToRoom(from cluster.Peer, m *chain.Message) {
	bytes := 0
	for i, payload := range m.Payloads {
		if bytes += len(payload); !r.hasRoomFor(bytes) {
			r.follower.turnedAway, r.follower.predecessor = max(len(payload), 1), from
			clear(m.Payloads[i:])
			m.Payloads = m.Payloads[:i]
			return
		}
	}
}
