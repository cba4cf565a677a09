package store

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

var seeds = flag.Int("seeds", 8, "how many seeds the property test tries")

// TestAgainstModel drives two replicas that share a tiny budget through
// pipelined entries, parked calls, flushes, restarts, snapshots, changes of
// head and expiry. Every reply must be the model's, byte for byte. The seed
// fixes the draws; the moments at which background work ends vary.
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Of(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := newEnv(t, vfs.NewMem(), engine.MinMemory)
			c := newChainTest(t, e, seed)
			for range 2500 {
				c.step()
			}
			c.finish()
		})
	}
}

type chainTest struct {
	t              *testing.T
	w              *workload
	head, follower *replica
	clock          Now

	// states[n] is the model after log[:n], and added[n] the IDs that log[n] recorded.
	log       []cluster.Entry
	states    []model
	added     [][]string
	committed int
	known     map[string]remembered
	// held has warmed calls that the test is slow to run again.
	held map[*replica][]Call

	// began has the state in which each long read latched its partition.
	began map[*wire.Request]cluster.Seq

	parked, replayed, tooOld, deferred int
}

// newChainTest makes nearly every scan a long call, for every other seed.
func newChainTest(t *testing.T, e *Env, seed int) *chainTest {
	if seed%2 == 1 {
		e.slice = (seed%16 + 1) * rowWork
	}
	pair := openReplicas(t, e, "a", "b")
	return &chainTest{
		t: t, w: newWorkload(uint64(seed)), head: pair[0], follower: pair[1], clock: startClock,
		known: map[string]remembered{}, states: []model{{}}, began: map[*wire.Request]cluster.Seq{},
	}
}

func (c *chainTest) step() {
	w := c.w
	r := pick(w, c.head, c.follower)
	switch n := w.IntN(1000); {
	case n < 300:
		var calls []Call
		for range pick(w, 1, 1, 3, 20) {
			calls = append(calls, callOf(w.write(c.states[len(c.log)], c.clock.Wall)))
		}
		c.execute(calls)
	case n < 450:
		c.read(r, []Call{callOf(w.read(c.states[r.Applied().Seq])), callOf(w.read(c.states[len(c.log)]))})
	case n < 700:
		c.committed += w.IntN(len(c.log) - c.committed + 1)
		c.advance(r, int(r.Applied().Seq)+w.IntN(c.committed-int(r.Applied().Seq)+1))
	case n < 900:
		c.resume(r)
	case n < 950:
		pause := pick(w, time.Millisecond, 5*time.Millisecond, 3*time.Second, 3*time.Second, 20*time.Minute)
		c.clock.Wall, c.clock.Mono = c.clock.Wall.Add(pause), c.clock.Mono+pause
	case n < 975:
		r.Flush()
	case n < 985:
		c.finishLongReads()
		r.flush()
	case n < 990:
		c.forgetHeld(c.follower)
		c.follower.reopen()
	case n < 993:
		c.finishLongReads()
		c.follower.install(bytes.NewReader(c.head.snapshot()))
	case n < 995:
		c.compare()
	default:
		c.changeHead()
	}
}

func callOf(r *wire.Request) Call { return Call{Origin: r, Request: r.Append(nil)} }

func (c *chainTest) advance(r *replica, seq int) {
	for int(r.Applied().Seq) < seq {
		e := c.log[r.Applied().Seq]
		// Parked calls hold memtables in memory until they are collected, and the replicas share that memory.
		r.until(func() bool {
			if c.collectAll(); r.Apply(e) {
				return true
			}
			c.finishLongReads()
			r.Wake()
			return false
		})
		c.deferred += r.latches.deferred
	}
}

func (c *chainTest) collect(r *replica) {
	if c.held == nil {
		c.held = map[*replica][]Call{}
	}
	c.held[r] = append(c.held[r], r.Warmed()...)
}

// collectAll does what each replica's owner does after any wake, whatever the other waits for.
func (c *chainTest) collectAll() {
	c.collect(c.head)
	c.collect(c.follower)
}

func (c *chainTest) resume(r *replica) {
	r.Poll()
	if calls, _ := r.Parked(); calls > len(r.latches.waiting) && c.w.oneIn(2) {
		r.until(func() bool { held := c.holdsMemory(); left, _ := r.Parked(); return left < calls || held })
	}
	if !c.w.oneIn(4) {
		c.runHeld(r)
	}
}

// holdsMemory reports whether parked calls may be waiting for memory that only the run of a held one frees.
func (c *chainTest) holdsMemory() bool {
	c.collectAll()
	return len(c.held[c.head])+len(c.held[c.follower]) > 0 && c.head.env.Ledger.Reads.Reserved() > 0
}

// finishLongReads is for what would wait for them. It runs no write, since the head may lack entries.
func (c *chainTest) finishLongReads() {
	hasLatch := func(call Call) bool { return call.long.hasLatch() && call.long.read }
	for _, r := range []*replica{c.head, c.follower} {
		for slices.ContainsFunc(slices.Collect(maps.Values(r.latches.byPartition)), func(l *longCall) bool { return l.read }) {
			r.until(func() bool { c.collect(r); return slices.ContainsFunc(c.held[r], hasLatch) })
			i := slices.IndexFunc(c.held[r], hasLatch)
			call := c.held[r][i]
			c.held[r] = slices.Delete(c.held[r], i, i+1)
			c.read(r, []Call{call})
		}
	}
}

func (c *chainTest) forgetHeld(r *replica) {
	for _, call := range c.held[r] {
		r.Forget(&call)
	}
	delete(c.held, r)
}

func (c *chainTest) runHeld(r *replica) {
	calls := c.held[r]
	delete(c.held, r)
	for _, call := range calls {
		c.parked++
		if wire.Kind(call.Request[0]) == wire.KindRead {
			c.read(r, []Call{call})
		} else if r == c.head {
			c.execute([]Call{call})
		} else {
			r.Forget(&call)
		}
	}
}

func (c *chainTest) read(r *replica, calls []Call) {
	for len(calls) > 0 {
		for _, call := range calls {
			if !call.long.hasLatch() {
				c.began[call.Origin.(*wire.Request)] = r.Applied().Seq
			}
		}
		used, _ := r.Read(calls, func(call *Call, reply []byte) {
			request, at := call.Origin.(*wire.Request), r.Applied().Seq
			if call.long.hasLatch() {
				at = c.began[request]
			}
			if want := c.states[at].read(request); !bytes.Equal(reply, want) {
				c.t.Fatalf("read %q at %v:\n got %.300q\nwant %.300q", request.Ops, at, reply, want)
			}
		})
		scribble(calls[:used])
		calls = calls[used:]
	}
}

// scribble proves that the store kept no pointer into the requests.
func scribble(calls []Call) {
	for _, call := range calls {
		if call.fetch == nil {
			clear(call.Request)
		}
	}
}

func (c *chainTest) execute(calls []Call) {
	for len(calls) > 0 {
		m := c.states[len(c.log)]
		var added []string
		entry, used := c.head.Execute(calls, c.now(), func(call *Call, reply []byte) {
			request := call.Origin.(*wire.Request)
			if c.judgedByTime(request, reply) {
				return
			}
			before := len(c.known)
			var want wire.Outcome
			if m, want = m.commit(request, c.known); !bytes.Equal(reply, want.Append(nil)) {
				c.t.Fatalf("write %s %.200q:\n got %q\nwant %+v", idOf(request), request.Ops, reply, want)
			}
			if len(c.known) > before && want.Status != wire.Applied && len(request.Name) > 0 {
				m.version++
			}
			if len(c.known) > before {
				added = append(added, idOf(request))
			} else if want.Replay {
				c.replayed++
			}
		})
		if entry.Made() {
			c.append(entry.Entry, m, added)
		}
		scribble(calls[:used])
		calls = calls[used:]
	}
}

// now raises the level in mid-run. From then on, the head has heard of that only for every other entry.
func (c *chainTest) now() Now {
	const upgradeAt = 300
	now := c.clock
	if now.At = (cluster.Position{Epoch: 1, Seq: cluster.Seq(len(c.log) + 1)}); now.At.Seq < upgradeAt || now.At.Seq%2 == 1 {
		now.Level = release.Lowest
	}
	return now
}

func (c *chainTest) append(e cluster.Entry, m model, added []string) {
	c.log = append(c.log, e)
	c.states, c.added = append(c.states, m), append(c.added, added)
}

// judgedByTime reports whether the reply is one about the ID's time, and checks that it may be.
func (c *chainTest) judgedByTime(r *wire.Request, reply []byte) bool {
	_, seen := c.known[idOf(r)]
	age := c.clock.Wall.Sub(time.UnixMilli(r.Expiring.Millis()))
	switch {
	// A peek records nothing, so it goes by no head's clock.
	case len(r.Name) > 0, r.Kind == wire.KindPeek && wire.Status(reply[0]) != wire.TooOld:
		return false
	case age > c.clock.Window && (!seen || wire.Status(reply[0]) == wire.TooOld):
		if c.tooOld++; wire.Status(reply[0]) != wire.TooOld {
			c.t.Fatalf("an unseen ID of age %v got %q", age, reply)
		}
		return true
	case -age > ids.MaxAhead && !seen:
		if wire.Status(reply[0]) != wire.Invalid || wire.Reason(reply[1]) != wire.ReasonClockAhead {
			c.t.Fatalf("an ID from %v ahead got %q", -age, reply)
		}
		return true
	}
	return false
}

// changeHead drops the uncommitted entries, and may swap the roles.
func (c *chainTest) changeHead() {
	c.head.DropUncommitted()
	for _, added := range c.added[c.committed:] {
		for _, id := range added {
			delete(c.known, id)
		}
	}
	c.log, c.added, c.states = c.log[:c.committed], c.added[:c.committed], c.states[:c.committed+1]
	if c.w.oneIn(2) {
		c.head, c.follower = c.follower, c.head
	}
	c.advance(c.head, c.committed)
}

func (c *chainTest) compare() {
	c.append(must(c.head.ExecuteRecord(new(record.ComputeChecksum), c.now())).Entry, c.states[len(c.log)], nil)
	c.committed = len(c.log)
	c.advance(c.head, c.committed)
	c.advance(c.follower, c.committed)
	at := c.head.Applied()
	if a, b := c.head.awaitChecksum(at), c.follower.awaitChecksum(at); a != b {
		c.t.Fatalf("the checksums at %v differ", at)
	}
	// Waiting may have used up the wakes that Warmed is owed.
	c.collectAll()
}

func (c *chainTest) finish() {
	// The head has all entries now, so its long writes must come to an end too.
	// One that keeps its turn may wait for memory that a call of the other replica has.
	for len(c.head.latches.byPartition)+len(c.follower.latches.byPartition) > 0 {
		c.head.until(func() bool {
			c.collectAll()
			return len(c.held[c.head])+len(c.held[c.follower]) > 0
		})
		c.runHeld(c.head)
		c.runHeld(c.follower)
	}
	c.compare()
	for _, r := range []*replica{c.head, c.follower} {
		if r.Damaged() {
			c.t.Fatal("a replica is damaged")
		}
		c.forgetHeld(r)
		r.chill()
	}
	for _, r := range []*replica{c.head, c.follower} {
		m := c.states[len(c.log)]
		for partition := range maps.Keys(m.partitions) {
			request := readOf(wire.Op{Code: wire.OpScan})
			if request.Partition = []byte(partition); !bytes.Equal(r.call(request), m.read(request)) {
				c.t.Fatalf("partition %q differs on disk", partition)
			}
		}
	}
	if c.parked == 0 || c.replayed == 0 || c.tooOld == 0 || c.deferred == 0 && c.head.env.slice != sliceWork {
		c.t.Fatalf("the run missed a path: %d parked, %d replayed, %d too old, %d deferred", c.parked, c.replayed, c.tooOld, c.deferred)
	}
}
