package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// shard is the truth about one shard, which no node can see.
type shard struct {
	id cluster.ShardID
	// config is the newest that the service has published.
	config *cluster.Config
	// epochAt is when its epoch began, and opened has the members of the last that opened.
	epochAt time.Duration
	opened  []cluster.Member
	// everOpened lists the epochs that have.
	everOpened []cluster.Epoch
	// unopened has the members of each chain since the last that opened.
	unopened [][]cluster.Member
	// history holds the committed entries, from number one.
	history []committed
	// everCommitted also has those of the histories that were lost.
	everCommitted map[cluster.Position]*committed
	// executed has every entry that a head has made, and blank is the state before all.
	executed  map[cluster.Position]*execution
	blank     modelState
	checksums map[cluster.Position]wire.Digest
	// latestClock is the highest that a head's has shown, in milliseconds.
	latestClock int64
	versions

	partitions [][]byte
	*book
	// seqOf gives each request's entry, from request one, or zero.
	seqOf []cluster.Seq

	// heads and readers list the nodes that clients have been told to use, newest last.
	heads, readers []*node
	lastWrite      requestID
	readsAnswered  int
	consumer       *consumer

	// losses and missing are the failures that count against f: the disks lost or given
	// up, and the most members that the chain was short of, since it was last whole.
	losses  []*node
	missing int
	// endedDamaged has the runs of each disk that was replaced while its copy was damaged.
	endedDamaged []cluster.RunID
	// givenUp has the nodes that the operator has ever let a recovery do without.
	givenUp []*node
	// beyond is set once the faults have left the contract.
	beyond bool
	// cutAt is the seal of the last recovery that replaced the history.
	cutAt cluster.Epoch
	// lostIn has, for each entry, the seal of the last recovery that lost it.
	lostIn map[cluster.Position]cluster.Epoch
	// forced is set from a recovery that may rest on an operator's word until an epoch opens.
	forced bool
	// doubts has what each recovery left out that went by restarted members' folders, or by an operator's word.
	doubts []doubt
	// leftOut has the writes on their disks that a recovery did not take in.
	leftOut []leftOutWrite
	// alarms has the write of each in the last record.
	alarms []cluster.Position
	evidence
	overtaking
}

type committed struct {
	cluster.Entry
	*execution
	// in is the epoch that committed the entry.
	in      cluster.Epoch
	follows cluster.Position
}

func newShard(id cluster.ShardID) *shard {
	return &shard{
		id: id, book: new(book), config: &cluster.Config{}, everCommitted: map[cluster.Position]*committed{}, lostIn: map[cluster.Position]cluster.Epoch{},
		executed: map[cluster.Position]*execution{}, checksums: map[cluster.Position]wire.Digest{}, versions: versions{issued: map[wire.Version]*write{}},
	}
}

func (s *shard) committed() cluster.Seq { return cluster.Seq(len(s.history)) }

func (s *shard) position(seq cluster.Seq) cluster.Position {
	if seq == 0 {
		return cluster.Position{}
	}
	return s.history[seq-1].Position
}

func (s *shard) newest() *modelState { return s.stateAt(s.position(s.committed())) }

// involves reports whether n has, or is meant to have, a copy of the shard.
func (s *shard) involves(n *node) bool {
	return n.disk.copyOf(s) != nil || n.image.copyOf(s) != nil ||
		slices.ContainsFunc(s.config.Members, func(m cluster.Member) bool { return m.Node == n.name })
}

// with returns the losses once n is among them.
func (s *shard) with(n *node) []*node {
	if slices.Contains(s.losses, n) {
		return s.losses
	}
	return append(slices.Clip(s.losses), n)
}

// tolerates reports whether the contract covers the loss of n's disk on top of the
// failures so far. There may be f. A node that is late, by however long, is not one.
func (s *shard) tolerates(n *node, settings *settings) bool {
	return !s.beyond && len(s.with(n))+s.missing < settings.cluster.Replicas
}

// whole reports whether the chain is whole in fact, and not only in the service's eyes.
func (w *world) whole(s *shard) bool {
	c := s.config
	if !c.Open || len(c.Members) < w.cluster.Replicas {
		return false
	}
	return !slices.ContainsFunc(c.Members, func(m cluster.Member) bool {
		n := w.byName[m.Node]
		return m.Role != cluster.Full || !n.kept(m.Run) || s.damagedAt(n)
	})
}

func (s *shard) damagedAt(n *node) bool {
	c := n.disk.copyOf(s)
	return c != nil && c.damaged
}

// damagedIn is damagedAt for the disk that a run of n had, which may have been replaced since the service heard from it.
func (s *shard) damagedIn(n *node, run cluster.RunID) bool {
	if n.kept(run) {
		return s.damagedAt(n)
	}
	return slices.Contains(s.endedDamaged, run)
}

// observeConfig checks and notes what the service has published.
func (au *auditor) observeConfig(c *cluster.Config) {
	s := au.shards[c.Shard]
	au.checkConfig(s, c)
	au.checkRacks(s, c)
	if c.Epoch > s.config.Epoch {
		s.epochAt = au.now
		if au.counts[Epochs]++; au.drill != nil {
			au.drill.noteEpoch(s)
		}
		if c.Recovery != nil {
			au.counts[Seals]++
		} else if s.config.Recovery != nil {
			au.counts[Assemblies]++
		}
		for i, m := range c.FullMembers() {
			n := au.byName[m.Node]
			if i == 0 && (len(s.heads) == 0 || s.heads[len(s.heads)-1] != n) {
				s.heads = append(s.heads, n)
			}
			if !slices.Contains(s.readers, n) {
				s.readers = append(s.readers, n)
			}
		}
	}
	if c.Open && c.Epoch != s.config.LastOpened() {
		s.everOpened = append(s.everOpened, c.Epoch)
	}
	s.config = c
	if c.Open {
		s.unopened, s.opened, s.forced = nil, c.Members, false
		s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOutWrite) bool { return s.hasCommitted(l.at) })
	} else if len(c.Members) > 0 {
		s.unopened = append(s.unopened, c.Members)
	}
	if len(c.Members) > 0 {
		s.missing = max(s.missing, au.cluster.Replicas-len(c.Members))
	}
	if au.whole(s) {
		s.missing, s.losses = 0, slices.DeleteFunc(s.losses, func(n *node) bool { return !s.damagedAt(n) })
	}
}
