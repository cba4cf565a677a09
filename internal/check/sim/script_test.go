package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/replication/chain"
	server "example.com/catena/internal/replication/replica"
)

// script is a world of one shard in which only what the test does goes wrong.
// All the simulator's checks apply.
type script struct {
	*world
	*shard
}

// play runs steps on a whole chain, and then requires the cluster to settle.
func play(t *testing.T, nodes, replicas int, steps func(s script)) {
	t.Helper()
	playUnsettled(t, nodes, replicas, func(s script) {
		steps(s)
		s.network.tap = nil
		s.settle()
		s.auditor.auditReplicas()
	})
}

// calmSettings have no chance in them.
func calmSettings(nodes, replicas, shards int) settings {
	sizes := server.UsualSizes
	sizes.Chain = chain.Limits{Message: 1 << 10, InFlight: 1 << 20, Backlog: 1 << 20, ReadAhead: 1 << 10, Epochs: 128}
	return settings{
		cluster: cluster.Settings{Shards: shards, Replicas: replicas, MinCopies: min(replicas, 2), IDWindow: forever}, nodeCount: nodes, racks: nodes,
		planner:      plan.Options{FirstNodes: nodes, FirstLevel: release.Highest, StandInGrace: 20 * time.Second},
		replicaSizes: sizes, cores: 4, writesInEntry: 1,
		hop: ms, sync: ms, flush: forever, copy: 20 * ms, raft: ms, notice: 200 * ms, room: 1 << 20,
	}
}

func playUnsettled(t *testing.T, nodes, replicas int, steps func(s script)) {
	t.Helper()
	playWith(t, calmSettings(nodes, replicas, 1), steps)
}

func playWith(t *testing.T, chosen settings, steps func(s script)) {
	t.Helper()
	w := newWorld(chosen, rand.New(rand.NewPCG(1, 0)), nil)
	s := script{w, w.shards[0]}
	if err := w.attempt(func() {
		s.await("a whole chain", func() bool { return w.unsettled() == nil && s.leading() })
		steps(s)
	}); err != nil {
		t.Fatal(err)
	}
}

func (s script) await(what string, happened func() bool) {
	for deadline := s.now + 10*time.Second; !happened(); s.step() {
		s.require(s.now < deadline, "waited in vain for "+what)
	}
}

func (s script) require(holds bool, otherwise string) {
	if !holds {
		s.failf("%v", &shardError{s.world, s.shard, scriptError(otherwise)})
	}
}

type scriptError string

func (e scriptError) Error() string { return string(e) }

func (s script) members() []*node {
	var nodes []*node
	for _, m := range s.config.Members {
		nodes = append(nodes, s.byName[m.Node])
	}
	return nodes
}

func (s script) replicaAt(n *node) *replica { return n.latest.replica(s.id) }

func (s script) leading() bool {
	if !s.config.Open {
		return false
	}
	head := s.process(s.config.Members[0].Peer)
	return head != nil && head.replica(s.id) != nil && head.replica(s.id).chain.Leading() && head.replica(s.id).config.Epoch == s.config.Epoch
}

// propose hands a new write to the head at n, and returns once it is logged there.
func (s script) propose(n *node) requestID {
	id, r := s.newRequest(), s.replicaAt(n)
	r.submit(id)
	r.endBatch()
	return id
}

// write returns at the very moment that a new write is answered.
func (s script) write() requestID {
	s.await("a head", s.leading)
	id := s.propose(s.members()[0])
	s.await("an answer", func() bool { return s.lastWrite == id })
	return id
}

// writeAbsorbed makes writes that every member then has only in its database.
func (s script) writeAbsorbed(count int) {
	for range count {
		s.write()
	}
	s.runFor(tick)
	for _, n := range s.members() {
		r := s.replicaAt(n)
		r.absorb()
		clear(r.stored.log)
	}
	s.runFor(tick)
}

// evicted waits until the chain takes writes without n.
func (s script) evicted(n *node) {
	s.await("a chain without "+string(n.name), func() bool { return s.config.Index(n.latest.peer) < 0 && s.leading() })
}

func (s script) wipe(n *node) {
	s.require(s.nemesis.swapDisk(n, disk{}, forever), "the script goes beyond the contract")
}

// held keeps the messages that match, until they are released.
type held struct{ deliveries []func() }

func (s script) hold(matches func(envelope) bool) *held {
	h := &held{}
	s.network.tap = func(e envelope) bool {
		taken := matches(e)
		if taken {
			h.deliveries = append(h.deliveries, e.deliver)
		}
		return taken
	}
	return h
}

func (s script) release(h *held) {
	s.network.tap = nil
	for _, deliver := range h.deliveries {
		deliver()
	}
}

func isKind(e envelope, kind chain.Kind) bool { return e.message != nil && e.message.Kind == kind }

// counter returns how many requests have applied up to an entry.
func (s script) counter(seq cluster.Seq) (sum uint32) {
	for _, n := range s.stateAt(s.position(seq)).applied {
		sum += uint32(n)
	}
	return sum
}

// submit gives the replica a write, or a read if id is zero.
func (r *replica) submit(id requestID) *attempt { return r.submitAs(id, r.shard.request(id)) }
