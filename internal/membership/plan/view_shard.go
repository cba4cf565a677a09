package plan

import (
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

const never = time.Duration(math.MaxInt64)

// shard is the leader's view of one shard.
type shard struct {
	id     cluster.ShardID
	record *state.ShardRecord
	// home and members follow the record's lists. named is every node it names.
	home, members, named []*node
	reports              []report
	// access is what the last head to report has said.
	access cluster.Access
	// unchecked is as its head last reported it.
	unchecked string
	// committed is the highest commit point that a head has reported to this leader.
	committed cluster.Position
	// size is the last known of a full copy, in bytes.
	size int64

	dirty, sleeping, changed bool
	dueAt                    time.Duration

	// epochAt is when this leader first saw the epoch, and stepAt the latest step
	// in it that the members must hear of.
	epochAt, stepAt time.Duration
	// unopened counts the epochs and seals since the last that opened.
	unopened int

	// Each of these belongs to one job.
	shardRepair
	shardRecovery
	shardCopies
	shardWeight
	shardStatus
}

type report struct {
	cluster.Report
	from    *node
	session int
}

// stale reports whether the sender has registered again since. A claim never
// outlives its session, so it cannot be credited to a later run or disk.
func (r report) stale() bool { return r.session != r.from.session }

// report returns n's last report, and whether there is one.
func (s *shard) report(n *node) (cluster.Report, bool) {
	for _, r := range s.reports {
		if r.from == n && !r.stale() {
			return r.Report, true
		}
	}
	return cluster.Report{}, false
}

// claim returns what peer has reported under the current epoch, if anything.
func (s *shard) claim(n *node, peer cluster.Peer) cluster.Report {
	if r, _ := s.report(n); n.Peer == peer && r.Epoch == s.record.Config.Epoch {
		return r
	}
	return cluster.Report{}
}

func (s *shard) damaged(n *node) bool {
	r, _ := s.report(n)
	return r.Damaged && !r.Erased
}

// edit replaces s's record with a copy that f has changed. f must not write
// through the copy's slices, which the old record shares.
func (v *view) edit(s *shard, f func(*state.ShardRecord)) {
	r := *s.record
	f(&r)
	v.set(s, &r)
}

// set gives s a record, and keeps the nodes' loads and lists in step with it.
func (v *view) set(s *shard, r *state.ShardRecord) {
	if r == s.record {
		return
	}
	v.noteStep(s, r)
	v.learnCessions(r.Config.Cessions)
	if r.Unconfirmed || s.record.Unconfirmed {
		v.restart.reviewed = false
	}
	s.count(-1)
	s.record, s.home, s.members = r, v.lookUp(r.Home), v.nodesOf(r.Config.Members)
	s.count(+1)

	named := v.lookUp(r.Concerned())
	for _, n := range s.named {
		if i, ok := slices.BinarySearch(n.shards, s.id); ok && !slices.Contains(named, n) {
			n.shards = slices.Delete(n.shards, i, i+1)
		}
	}
	for _, n := range named {
		if i, ok := slices.BinarySearch(n.shards, s.id); !ok {
			n.shards = slices.Insert(n.shards, i, s.id)
		}
	}
	s.named = named

	v.unbalanced = true
	if !s.changed {
		s.changed = true
		v.changed = append(v.changed, s)
	}
}

// noteStep starts the timers that a new record calls for.
func (v *view) noteStep(s *shard, r *state.ShardRecord) {
	old, next := &s.record.Config, &r.Config
	if next.Epoch != old.Epoch {
		s.epochAt, s.faulty, s.scouts, s.checkingSince = v.now, 0, nil, 0
		s.unopened++
	}
	if next.Open {
		s.unopened, s.passedOver = 0, nil
	}
	if next.Epoch != old.Epoch || next.Open != old.Open || next.Recovery != old.Recovery {
		s.stepAt = v.now
	}
}

// copies reports whether the member at index i is filling its gap. One that has no
// room for the copy may wait for good, so it takes no turn from the others.
func (s *shard) copies(i int) bool {
	return s.record.Config.Members[i].Role == cluster.Joiner && !slices.Contains(s.members[i].disk.Refused, s.id)
}

func (s *shard) count(d int) {
	s.forgetIncoming()
	for i, n := range s.home {
		n.load.homes += d
		n.load.burden = n.load.burden.plus(s.weight.at(i, len(s.home)), d)
	}
	if len(s.home) > 0 {
		s.home[0].load.homeHeads += d
		s.home[len(s.home)-1].load.homeTails += d
	}
	full := len(s.record.Config.FullMembers())
	for i := range s.members {
		s.members[i].load.members += d
		if s.copies(i) {
			s.members[i].load.copying += d
			for _, source := range s.members[:full] {
				source.load.feeding += d
			}
		}
	}
	if full > 0 {
		s.members[0].load.heads += d
		s.members[full-1].load.tails += d
	}
}

func (v *view) lookUp(names []cluster.NodeName) []*node {
	nodes := make([]*node, len(names))
	for i, name := range names {
		nodes[i] = v.node(name)
	}
	return nodes
}

func (v *view) nodesOf(members []cluster.Member) []*node {
	nodes := make([]*node, len(members))
	for i, m := range members {
		nodes[i] = v.node(m.Node)
	}
	return nodes
}

func namesOf(nodes []*node) []cluster.NodeName {
	names := make([]cluster.NodeName, len(nodes))
	for i, n := range nodes {
		names[i] = n.Node
	}
	return names
}

func without(nodes []*node, n *node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(o *node) bool { return o == n })
}

// hasRoom reports whether the throttle lets n start a copy of s.
func (v *view) hasRoom(s *shard, n *node) bool { return v.bottleneck(s, n) == nil }

// bottleneck returns the node whose other copies keep n from starting one of s, or nil.
// Any full member may be the source, so each counts for its share of one.
func (v *view) bottleneck(s *shard, n *node) *node {
	if n.load.copying >= v.options.Rebuilds {
		return n
	}
	for _, source := range s.members {
		if source.load.feeding >= v.options.Rebuilds*v.settings.Replicas {
			return source
		}
	}
	return nil
}

func (v *view) setHome(s *shard, home []*node) {
	v.noteForecasts(s, home)
	v.edit(s, func(r *state.ShardRecord) { r.Home = namesOf(home) })
}

// assembled reports whether the assembler of a sealed shard has its full copy.
func (v *view) assembled(s *shard) bool {
	a := s.record.Config.Recovery.Assembly
	return a != nil && s.claim(v.node(a.Assembler.Node), a.Assembler).Assembled
}
