package replica

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// inPartition moves a request to another partition.
func inPartition(partition string, encoded []byte) []byte {
	var r wire.Request
	_ = r.Decode(encoded)
	r.Partition = []byte(partition)
	return r.Append(nil)
}

// stepUntil runs steps until done.
func stepUntil(r *rig, step func(int) bool, done func() bool) {
	r.Helper()
	r.until("the steps are done", func() bool {
		for step(stepBudget) && !done() {
		}
		return done()
	})
}

func (c *testClient) answered() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.replies)
}

var scanOfAll = (&wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Ops: (&wire.Op{Code: wire.OpScan}).Append(nil)}).Append(nil)

// fill gives the partition so many empty values.
func (c *testClient) fill(keys int) {
	for first := 0; first < keys; first += wire.MaxOps {
		request := wire.Request{Kind: wire.KindCommit, Partition: []byte("p"), Name: []byte(strconv.Itoa(first))}
		for n := range wire.MaxOps {
			request.Ops = (&wire.Op{Code: wire.OpPut, Key: []byte(strconv.Itoa(first + n))}).Append(request.Ops)
		}
		c.expect(c.call(request.Append(nil)), wire.Applied)
	}
}

// beginLongCommit starts a commit whose guard passes 100,000 keys, in about 50 slices. It returns once that holds the partition.
func beginLongCommit(t *testing.T) (r *rig, busy *testClient, tag wire.Tag, step func(int) bool) {
	r = newRig(t)
	r.floor = 8 * minShare
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	busy = a.connect()
	busy.fill(100_000)
	step = a.stepByHand()
	head, holds := a.all()[0], false
	head.store = beforeSlices{head.store, func() { holds = true }}
	tag = busy.call(commit("long", wire.Op{Code: wire.OpRangeIs}))
	stepUntil(r, step, func() bool { return holds })
	return r, busy, tag, step
}

// versionOf waits for a write's answer. Versions count the commits.
func (c *testClient) versionOf(tag wire.Tag, step func(int) bool) wire.Version {
	stepUntil(c.node.rig, step, func() bool { return c.reply(tag) != nil })
	o, _ := c.expect(tag, wire.Applied)
	return o.Version
}

func TestManyCallsRunBetweenTwoSlicesOfALongOne(t *testing.T) {
	const calls = 1000
	_, busy, _, step := beginLongCommit(t)
	behind := busy.call(increment("behind the long one"))
	var trades [][]byte
	for n := range calls {
		trades = append(trades, inPartition(fmt.Sprint("quiet", n%200), increment(strconv.Itoa(n))))
	}
	quiet := busy.node.connect()
	quiet.call(trades...)
	held, ahead := busy.versionOf(behind, step), 0
	for tag := range wire.Tag(calls) {
		if quiet.versionOf(tag+1, step) < held {
			ahead++
		}
	}
	if ahead < calls {
		t.Fatalf("only %d of %d other calls ran during the long one", ahead, calls)
	}
}

func TestSavesThatWaitForALongCallHoldUpNoOtherPartitions(t *testing.T) {
	r, busy, _, step := beginLongCommit(t)
	head := busy.node.all()[0]
	first := busy.call(put("first", "key", head.set.share()))
	stepUntil(r, step, head.storeIsCrowded)
	busy.call(put("second", "key", wire.Large))
	other := busy.call(inPartition("quiet", put("id", "key", wire.Large)))
	if busy.versionOf(other, step) > busy.versionOf(first, step) {
		t.Fatal("another partition's save waited for the long call")
	}
}

func TestAQuietPartitionsWritePassesAnothersBacklog(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	busy, quiet := a.connect(), a.connect()
	step := a.stepByHand()
	const calls = 20_000
	for first := 0; first < calls; first += 100 {
		var frame [][]byte
		for n := range 100 {
			frame = append(frame, increment(strconv.Itoa(first+n)))
		}
		busy.call(frame...)
	}
	tag := quiet.call(inPartition("quiet", increment("id")))
	stepUntil(r, step, func() bool { return busy.answered() == calls && quiet.answered() == 1 })
	// Versions count the commits.
	o, _ := quiet.expect(tag, wire.Applied)
	ahead := 0
	for tag := range wire.Tag(calls) {
		if other, _ := busy.expect(tag+1, wire.Applied); other.Version < o.Version {
			ahead++
		}
	}
	if ahead > calls/4 {
		t.Fatalf("%d of %d earlier calls of the busy partition went first", ahead, calls)
	}
}

func TestOnlyTheBusyPartitionIsRefused(t *testing.T) {
	r := newRig(t)
	r.floor = minShare
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	busy, quiet, step := a.connect(), a.connect(), a.stepByHand()
	for round := range 20 {
		var frame [][]byte
		for n := range 2000 {
			frame = append(frame, increment(fmt.Sprint(round, "/", n)))
		}
		busy.call(frame...)
		quiet.call(inPartition("quiet", increment(strconv.Itoa(round))))
		stepUntil(r, step, func() bool { return a.all()[0].writes.queue.Await(1) == 0 })
		if size := a.all()[0].writes.ready.fresh.Size(); size > 4*minShare {
			t.Fatalf("the backlog has %d bytes", size)
		}
	}
	stepUntil(r, step, func() bool { return busy.answered() == int(busy.tag) && quiet.answered() == int(quiet.tag) })
	for tag := range quiet.tag {
		quiet.expect(tag+1, wire.Applied)
	}
	if a.Front.TurnedAway.Overloaded.Load() == 0 {
		t.Fatal("the busy partition was never refused")
	}
}

func TestAQuietPartitionsReadPassesAnothersScans(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	busy, quiet := a.connect(), a.connect()
	busy.fill(50_000)
	quiet.expect(quiet.call(inPartition("quiet", put("id", "key", 1))), wire.Applied)
	scanner, step := a.connect(), a.stepByHand()
	scanner.call(slices.Repeat([][]byte{scanOfAll}, 3)...)
	reads := 0
	stepUntil(r, step, func() bool {
		// Each read is sent once the last has left the replica, which does not depend on when its answer arrives.
		if rs := &a.all()[0].reads; rs.queue.Await(1)+len(rs.confirming) == 0 {
			quiet.call(inPartition("quiet", get("key")))
			reads++
		}
		parked, _ := a.all()[0].store.Parked()
		return reads > 2 && parked+a.all()[0].reads.ready.resumed.Len() == 0
	})
	for tag := range scanner.tag {
		scanner.expect(tag+1, wire.Applied)
	}
	// The scans take about 75 slices, and a read two steps.
	if reads < 30 {
		t.Fatalf("only %d reads got through during 150,000 rows of scans", reads)
	}
}
