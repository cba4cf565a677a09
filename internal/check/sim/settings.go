package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/replication/chain"
	server "example.com/catena/internal/replication/replica"
)

const (
	ms = time.Millisecond
	// forever is longer than any run.
	forever = time.Hour
)

// settings are the constants of one run. Each seed leaves out some kinds of
// fault and exaggerates others, which finds more than one even mix does.
type settings struct {
	cluster          cluster.Settings
	nodeCount, racks int
	planner          plan.Options
	replicaSizes     server.Sizes
	cores            int

	// timed makes nodes and the leader keep the server's limits and timing: see stream.go.
	timed bool
	// packetRate, unless zero, is how many packets a timed leader handles in a second.
	packetRate int

	// The mean times of a hop, a log sync, a database flush, a snapshot copy and a Raft commit.
	hop, sync, flush, copy, raft time.Duration
	// open is that of opening, listing or deleting a database. If it is zero, not even a stall delays them.
	open time.Duration
	// cold is the chance that a store loses its cache before a batch of calls.
	cold float64
	// seek is the mean time of a store's read for a call. If it is zero, not even a stall delays that.
	seek time.Duration
	// sliceRows, unless zero, is how many rows make a call long.
	sliceRows, writesInEntry int
	// notice is how long a neighbour must be silent before it is reported.
	notice time.Duration
	// room is how many entries a database takes before it must flush.
	room cluster.Seq
	// batching is the chance that a node gathers more events before it flushes.
	batching float64
	// forgetting is the chance that a log forgets entries when they are absorbed.
	forgetting float64

	// The chances that a message is lost, late or doubled, and that a step is slow.
	loss, lateness, doubling, hiccups float64

	callGap time.Duration
	// commanding is the chance that a call is an operator's or the server's own.
	commanding float64
	// spanning is the chance that a new write is over several partitions.
	spanning float64
	// shelves lets partitions have ranges of many keys.
	shelves bool
	// expiring lets letters have deadlines.
	expiring bool
	// consuming gives each shard a change feed, and a consumer.
	consuming bool
	// moveGap, unless zero, is the mean time between two orders to move a range. added shards take part.
	moveGap time.Duration
	added   int
	// cancelling is the chance that the operator cancels a move soon after ordering it.
	cancelling float64
	// nameGap, unless zero, is the mean time between two calls with a name that is used again.
	nameGap time.Duration
	// restoreGap, unless zero, is that between two commands that restore or reopen a partition.
	restoreGap time.Duration
	// archiveGap, unless zero, is that between two reads of the feed for a standby.
	archiveGap time.Duration
	// retriesLost has clients repeat the commits over several partitions that a recovery loses.
	retriesLost bool
	// burst is how many writes a stranded head is sent.
	burst int

	// olderPrograms is the chance that a new machine has the older program.
	olderPrograms float64
	// upgradeGap, unless zero, is the mean time between two steps of an upgrade.
	upgradeGap time.Duration
	// upgradesInTheEnd says that the operator finishes it after the faults, even if no level is pinned.
	upgradesInTheEnd bool

	faultTime, faultGap, faultLength time.Duration
	// alarmTime is the least time that the operator takes to answer an alarm.
	alarmTime time.Duration
	// ambush is the chance that a new configuration brings on a fault at one of its nodes.
	ambush float64
	// faultKinds indexes faults, and repeats the likelier ones.
	faultKinds []int
}

func drawSettings(r *rand.Rand, o Options) settings {
	replicas := pick(r, 1, 2, 2, 3, 3, 3, 3, 3, 3, 4)
	s := settings{
		nodeCount: cmp.Or(o.Nodes, replicas+pick(r, 0, 1, 1, 2, 3)), racks: pick(r, 1, 2, 3, 4),
		// An entry has about 100 bytes, so a limit stands for one, a few or any number.
		replicaSizes: server.Sizes{Chain: chain.Limits{
			Message: pick(r, 1, 200, 5000), InFlight: pick(r, 1, 300, 1<<20), Backlog: pick(r, 1, 300, 1<<20),
			ReadAhead: pick(r, 1, 500), Epochs: pick(r, 1, 3, 128),
		}},
		hop: pick(r, ms/5, ms, 5*ms), sync: pick(r, ms/5, 2*ms, 10*ms), flush: pick(r, 5*ms, 100*ms, 2000*ms),
		copy: pick(r, 5*ms, 50*ms, 400*ms), raft: pick(r, ms, 10*ms), notice: pick(r, 50*ms, 200*ms),
		room: pick[cluster.Seq](r, 2, 20, 1000), batching: pick(r, 0, 0.2, 0.8), forgetting: pick(r, 0, 0.2, 1),
		loss: pick(r, 0, 0, 0.01, 0.1), lateness: pick(r, 0, 0, 0.01, 0.1), doubling: pick(r, 0, 0, 0.02, 0.2),
		hiccups: pick(r, 0, 0.01, 0.1), callGap: pick(r, 5*ms, 15*ms, 60*ms), burst: pick(r, 1, 4, 16),
		faultTime: pick(r, 3000*ms, 5000*ms, 8000*ms), faultGap: pick(r, 100*ms, 300*ms, 800*ms),
		faultLength: pick(r, 100*ms, 500*ms, 1500*ms), ambush: pick(r, 0, 0.1, 0.4),
	}
	replicas = min(replicas, s.nodeCount)
	s.cluster = cluster.Settings{
		Shards: cmp.Or(o.Shards, pick(r, 1, 1, 2, 3)), Replicas: replicas, MinCopies: min(pick(r, 1, 2, 2, 3), replicas),
	}
	// The order of the draws is part of what a seed means.
	s.planner.Silence, s.planner.Stall, s.planner.Patience = pick(r, 120*ms, 250*ms), pick(r, 100*ms, 250*ms), pick(r, 200*ms, 500*ms)
	s.planner.StandInGrace = pick(r, 100*ms, 700*ms, 3000*ms)
	s.planner.Backoff, s.planner.MaxBackoff = pick(r, 20*ms, 200*ms), 800*ms
	s.planner.FirstNodes, s.planner.Rebuilds = pick(r, 0, s.nodeCount, s.nodeCount, s.nodeCount), pick(r, 1, 2)
	// The lower rates make heartbeats as rare as those of thousands of nodes.
	s.planner.HeartbeatRate = pick(r, 0, 0, 4*s.nodeCount, s.nodeCount)
	for len(s.faultKinds) == 0 {
		for kind := range faults {
			for range pick(r, 0, 0, 1, 3) * faults[kind].weight {
				s.faultKinds = append(s.faultKinds, kind)
			}
		}
	}
	s.replicaSizes.Step, s.replicaSizes.Lag, s.replicaSizes.MostShare = pick(r, 1, 500, 1<<15), pick(r, 0, 500, 1<<15), pick(r, 600, 10_000, 1<<20)
	s.cores, s.open, s.cold, s.writesInEntry = pick(r, 1, 8), pick(r, 0, ms, 10*ms), pick(r, 0, 0.05, 0.5), pick(r, 1, 4, 100)
	s.seek, s.sliceRows, s.cluster.IDWindow = pick(r, 0, s.sync/2, s.sync/2, 10*ms), pick(r, 0, 1, 4), pick(r, time.Second, 4*time.Second, forever, forever)
	s.commanding, s.shelves = pick(r, 0, 0.02, 0.1), r.IntN(10) == 0
	if s.planner.FirstLevel = release.Highest; r.IntN(3) == 0 {
		s.planner.FirstLevel = pick(r, release.Highest-1, release.Lowest, release.Lowest, release.Lowest)
		s.olderPrograms, s.upgradeGap, s.upgradesInTheEnd = pick(r, 0.3, 1), pick(r, 30*ms, 150*ms, 600*ms), pick(r, false, true)
	}
	s.expiring = r.IntN(3) == 0
	s.spanning = pick(r, 0, 0, 0.1, 0.6)
	s.consuming = r.IntN(3) == 0
	if r.IntN(3) == 0 && s.upgradeGap == 0 && s.nodeCount < 20 {
		s.moveGap, s.added, s.consuming = pick(r, 10*ms, 30*ms, 200*ms), max(r.IntN(3), 2-s.cluster.Shards), false
	}
	return s
}

// drawMixes lets more features meet. It has a stream of its own, so a seed that draws none of them keeps its run.
func (s *settings) drawMixes(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 1))
	s.nameGap = pick(r, 0, 0, 0, 0, 15*ms, 60*ms)
	s.restoreGap = pick(r, 0, 0, 0, 0, 100*ms, 500*ms)
	if s.moveGap > 0 {
		s.restoreGap = pick(r, 0, 0, 100*ms, 100*ms, 500*ms)
		s.consuming, s.cancelling = pick(r, false, true), pick(r, 0, 0, 0.3)
	}
	if s.consuming {
		s.archiveGap = pick(r, 0, 20*ms)
	}
	s.retriesLost = pick(r, false, true, true)
}
