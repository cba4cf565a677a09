package replica

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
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
		stepUntil(r, step, func() bool { return a.all()[0].writes.queue.await(1) == 0 })
		if size := a.all()[0].writes.ready.fresh.Size(); size > 4*minShare {
			t.Fatalf("the backlog has %d bytes", size)
		}
	}
	stepUntil(r, step, func() bool { return busy.answered() == int(busy.tag) && quiet.answered() == int(quiet.tag) })
	for tag := range quiet.tag {
		quiet.expect(tag+1, wire.Applied)
	}
	if a.turnedAway.Overloaded.Load() == 0 {
		t.Fatal("the busy partition was never refused")
	}
}

func TestAQuietPartitionsReadPassesAnothersScans(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	busy, quiet := a.connect(), a.connect()
	for first := 0; first < 50_000; first += wire.MaxOps {
		request := wire.Request{Kind: wire.KindCommit, Partition: []byte("p"), Name: []byte(strconv.Itoa(first))}
		for n := range wire.MaxOps {
			request.Ops = (&wire.Op{Code: wire.OpPut, Key: []byte(strconv.Itoa(first + n))}).Append(request.Ops)
		}
		busy.expect(busy.call(request.Append(nil)), wire.Applied)
	}
	quiet.expect(quiet.call(inPartition("quiet", put("id", "key", 1))), wire.Applied)
	scanner, step := a.connect(), a.stepByHand()
	scan := (&wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Ops: (&wire.Op{Code: wire.OpScan}).Append(nil)}).Append(nil)
	scanner.call(slices.Repeat([][]byte{scan}, 3)...)
	reads := 0
	stepUntil(r, step, func() bool {
		// Each read is sent once the last has left the replica, which does not depend on when its answer arrives.
		if rs := &a.all()[0].reads; rs.queue.await(1)+len(rs.confirming) == 0 {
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
