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

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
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
			w.startUpgrade()
		}
		w.startClients()
		if w.moveGap > 0 {
			w.after(0, w.startMoves)
		}
		w.startMixes()
		w.injectFaults()
		w.settle()
		w.checkExpired()
		w.checkConsumers()
		if w.chance(0.4) || w.moveGap > 0 && w.chance(0.5) {
			w.exceedContract()
		} else if w.chance(0.7) {
			w.crowdDisks()
			w.scarLogs()
		} else {
			w.endureCuts()
			w.scarLogs()
		}
		w.auditReplicas()
	})
	return Result{Counts: w.counts, Elapsed: w.now, Err: err}
}

// startMixes begins what goes on beside the clients for as long as there are faults.
func (w *world) startMixes() {
	if w.nameGap > 0 {
		w.after(0, w.keepUsingNames)
	}
	if w.restoreGap > 0 {
		w.after(0, w.keepRestoring)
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

	now    time.Duration
	events eventQueue

	nodes   []*node
	byName  map[cluster.NodeName]*node
	shards  []*shard
	service service
	serial  serial
	disaster
	moves
	names
	lockSteps map[*record.LockStep]lockStep
	// everLevels are the highest that any state of the service has had.
	everLevels release.Levels
	cuts       map[link]period
	// sizes has the bytes of each shard while the disks are crowded, and is nil otherwise.
	sizes []int64
	// faulty is set while faults are being injected.
	faulty bool
	// tap, if not nil, sees each message first, and may take it over by returning true.
	tap func(envelope) bool
	// drill, if not nil, is told of epochs, commits and the leader's messages.
	drill *drill

	runs  uint32
	arena []byte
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
	w := &world{settings: s, random: random, trace: trace, byName: map[cluster.NodeName]*node{}, cuts: map[link]period{}}
	w.serial, w.released = newSerial(), map[[2]uint64]*modelState{}
	w.latestBegan, w.lockSteps = map[*wire.Request]int64{}, map[*record.LockStep]lockStep{}
	w.logf("%+v", s)
	for id := range s.cluster.Shards {
		w.shards = append(w.shards, newShard(cluster.ShardID(id)))
	}
	w.namePartitions()
	var err error
	if w.tables, err = arena.NewPool(0); err != nil {
		panic(err)
	}
	w.startService()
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
