// Package sim runs the production replica, store, chain protocol and membership planner in a
// simulated cluster. The log, Pebble, the network, the Raft group and the
// clients are models. Time is virtual, and one thing runs at a time.
//
// A seed draws the cluster's shape, the kinds of fault and every delay, so a
// seed and a commit replay a run exactly. A run injects faults while it checks
// safety at every step. Then the faults stop, and every chain must become
// whole, take a write and a read, and fall silent.
//
// Drill runs a fixed script in the same world, and times the repairs.
//
// Until then disks are lost only within the contract: see shard.tolerates. Some runs go on beyond it: see exceedContract.
// Others go on with uneven and full disks: see crowdDisks. The rest go on with cuts that last: see endureCuts.
package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/record"
)

// Options choose a run.
type Options struct {
	Seed uint64
	// Nodes and Shards size the cluster. The seed draws a small number for a zero.
	Nodes, Shards int
	// Trace, if not nil, gets a line for each step.
	Trace io.Writer
}

// Result says what a run did.
type Result struct {
	Counts Counts
	Pairs  Pairs
	// Elapsed is virtual time.
	Elapsed time.Duration
	// Err is the first broken rule, if any.
	Err error
}

// Run simulates one cluster from its start until it has settled after the faults.
func Run(o Options) Result {
	random := rand.New(rand.NewPCG(o.Seed, 0))
	s := drawSettings(random, o)
	s.drawMixes(o.Seed)
	return newWorld(s, random, o.Trace).runToEnd()
}

func (w *world) runToEnd() Result {
	err := w.attempt(func() {
		if w.upgradeGap > 0 {
			w.operator.startUpgrade()
		}
		w.application.startClients()
		if w.moveGap > 0 {
			w.after(0, w.moves.startMoves)
		}
		w.startMixes()
		w.nemesis.injectFaults()
		w.settle()
		w.auditor.checkExpired()
		w.checkConsumers()
		if w.chance(0.4) || w.moveGap > 0 && w.chance(0.5) {
			w.nemesis.exceedContract()
		} else if w.chance(0.7) {
			w.crowd.crowdDisks()
			w.nemesis.scarLogs()
		} else {
			w.nemesis.endureCuts()
			w.nemesis.scarLogs()
		}
		w.auditor.auditReplicas()
	})
	return Result{Counts: w.counts, Pairs: w.pairs, Elapsed: w.now, Err: err}
}

// startMixes begins what goes on beside the clients for as long as there are faults.
func (w *world) startMixes() {
	if w.nameGap > 0 {
		w.after(0, w.application.keepUsingNames)
	}
	if w.restoreGap > 0 {
		w.after(0, w.operator.keepRestoring)
	}
	if w.archiveGap > 0 {
		w.after(0, func() { w.keepArchiving(nil) })
	}
}

// world is the whole simulated cluster.
type world struct {
	settings
	random *rand.Rand
	trace  io.Writer
	counts Counts
	pairs  Pairs

	now    time.Duration
	events eventQueue

	nodes  []*node
	byName map[cluster.NodeName]*node
	shards []*shard
	serial serial
	names

	// Each of these parts points back to the world, for the clock, the seed and the cluster.
	service     service
	network     network
	application application
	operator    operator
	moves       moves
	nemesis     nemesis
	disaster    disaster
	crowd       crowd
	auditor     auditor
	// drill, if not nil, is told of epochs, commits and the leader's messages.
	drill *drill

	runs uint32
	// tables has the memory of all stores.
	tables *arena.Pool
	// These are scratch.
	message      chain.Message
	frame, reply []byte
	making       execution
	unfinished   modelState
	idleThreads  []*thread
	feedReader   feed.Reader
}

func newWorld(s settings, random *rand.Rand, trace io.Writer) *world {
	w := &world{settings: s, random: random, trace: trace, byName: map[cluster.NodeName]*node{}}
	w.serial, w.latestBegan = newSerial(), map[*wire.Request]int64{}
	w.service = service{world: w}
	w.network = network{world: w, cuts: map[link]period{}}
	w.application = application{world: w}
	w.operator = operator{world: w, lockSteps: map[*record.LockStep]lockStep{}}
	w.moves = moves{world: w, released: map[[2]uint64]*modelState{}}
	w.nemesis = nemesis{world: w}
	w.disaster = disaster{world: w}
	w.crowd = crowd{world: w}
	w.auditor = auditor{world: w}
	w.logf("%+v", s)
	for id := range s.cluster.Shards {
		w.shards = append(w.shards, newShard(cluster.ShardID(id)))
	}
	w.moves.namePartitions()
	var err error
	if w.tables, err = arena.NewPool(0); err != nil {
		panic(err)
	}
	w.service.startService()
	for range s.nodeCount {
		w.start(w.addNode())
	}
	return w
}

// violation is a broken rule. It travels as a panic, to stop the run at once.
type violation struct{ error }

func (w *world) failf(format string, args ...any) {
	panic(violation{fmt.Errorf(format, args...)})
}

// attempt runs steps, and turns a violation or a crash of the code under test into an error. It ends the world.
func (w *world) attempt(steps func()) (err error) {
	defer func() { err = errors.Join(err, w.tables.Close()) }()
	defer w.endThreads()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %w", w.now, cause.error)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, cause, debug.Stack())
		}
	}()
	steps()
	return nil
}

// logf adds a line to the trace. Hot paths test w.trace first, to spare the arguments.
func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

// upTo draws a time from zero to limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(cmp.Or(limit, 1))))
}

// around draws a time near mean, and now and then a far longer one.
func (w *world) around(mean time.Duration) time.Duration {
	if w.chance(w.hiccups) {
		return w.upTo(20 * mean)
	}
	return mean/2 + w.upTo(mean)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
