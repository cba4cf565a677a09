package replica

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// The head answers before it applies, and the others apply only when they must.
func TestEveryMemberReadsWhatWasAnsweredThoughItLags(t *testing.T) {
	r := newRig(t)
	a, b, c := r.start("a"), r.start("b"), r.start("c")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full), c.as(cluster.Full))
	writer, readers := a.connect(), []*testClient{a.connect(), b.connect(), c.connect()}
	for i, size := range []int{500, 2000, 2 * stepBudget, 2 * maxLag, 3000} {
		for j, reader := range readers {
			id := strconv.Itoa(i) + "/" + strconv.Itoa(j)
			writer.expect(writer.call(put(id+"/older", "key", size)), wire.Applied)
			writer.expect(writer.call(put(id, "key", size+j+1)), wire.Applied)
			_, rest := reader.expect(reader.call(get("key")), wire.Applied)
			var v wire.Value
			if v.Decode(&rest); len(v.Bytes) != size+j+1 {
				t.Fatalf("member %d read %d bytes, want %d", j, len(v.Bytes), size+j+1)
			}
		}
	}
}

func TestAMemberThatNobodyReadsStaysNearItsChain(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	writer := a.connect()
	const size = 2000
	for i := range 3 * maxLag / size {
		writer.expect(writer.call(put(strconv.Itoa(i), "key", size)), wire.Applied)
	}
	// A task would make it apply the rest, so this looks from outside.
	r.until("the tail has applied all but its lag", func() bool {
		unapplied := b.Unapplied()
		return unapplied < maxLag
	})
}

// stepByHand takes the replica off the rounds, and returns a function that runs one step.
func (n *testNode) stepByHand() func(budget int) (more bool) {
	r := n.all()[0]
	r.inbox.task.Stop()
	return func(budget int) bool { return r.step(time.Now(), budget) }
}

func TestReadsAreChargedToTheBudget(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	const size, groups = 1000, 4
	c.expect(c.call(put("id", "key", size)), wire.Applied)
	step, rs := a.stepByHand(), &a.all()[0].reads
	last := c.call(slices.Repeat([][]byte{get("key")}, groups*readGroup)...)
	for rs.ready.backlog() == 0 {
		if !step(size) {
			t.Fatal("a step answered all reads, or says that it left none")
		}
	}
	for left := groups - 1; left > 0; left-- {
		if rs.ready.backlog() != left*readGroup || step(size) != (left > 1) {
			t.Fatalf("%d reads are left, where %d groups should be", rs.ready.backlog(), left)
		}
	}
	c.expect(last, wire.Applied)
}

// A released buffer is poisoned under the race detector, and soon reused otherwise.
func TestValuesOutlastTheReuseOfTheirBuffers(t *testing.T) {
	r := newRig(t)
	a, b, c := r.start("a"), r.start("b"), r.start("c")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full), c.as(cluster.Full))
	const keys = 200
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i*i) }
	writer := a.connect()
	for i := range keys {
		// The move reads what the put has left in an entry that may not be applied yet.
		name := strconv.Itoa(i)
		writer.call(commit("put"+name, wire.Op{Code: wire.OpPut, Key: []byte("new" + name), Value: value(i)}))
		writer.expect(writer.tag, wire.Applied)
		writer.call(commit("move"+name, wire.Op{Code: wire.OpMove, Key: []byte("new" + name), Value: []byte(name)}))
	}
	for tag := range writer.tag {
		writer.expect(tag+1, wire.Applied)
	}
	for _, n := range []*testNode{a, b, c} {
		reader := n.connect()
		for i := range keys {
			_, rest := reader.expect(reader.call(get(strconv.Itoa(i))), wire.Applied)
			var v wire.Value
			if v.Decode(&rest); !bytes.Equal(v.Bytes, value(i)) {
				t.Fatalf("%s has a wrong value for key %d", n.Self.Node, i)
			}
		}
		r.until("every buffer is released", func() (released bool) {
			n.inside(func(r *replica) {
				released = r.kept.Len()+len(r.writes.ready.buffers)+len(r.reads.buffers)+len(r.reads.ready.buffers) == 0
			})
			return released
		})
	}
}

// A node that is paused after it has read its clock takes calls that were sent later, and may date their arrival as early.
func TestALifetimeBeginsNoSoonerThanItsCallWasSent(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c, head := a.connect(), a.all()[0]
	c.expect(c.call(increment("first")), wire.Applied)
	a.stepByHand()
	paused := time.Now()
	time.Sleep(10 * time.Millisecond)
	step := func(budget int) bool { return head.step(paused, budget) }

	sent := time.Now()
	lease := commit("lease", wire.Op{Code: wire.OpPutFor, Key: []byte("k"), N: time.Hour.Milliseconds()})
	c.versionOf(c.sendAt(paused.Sub(a.started), time.Hour, lease), step)
	tag := c.call(get("k"))
	stepUntil(r, step, func() bool { return c.reply(tag) != nil })
	_, rest := c.expect(tag, wire.Applied)
	var value wire.Value
	if value.Decode(&rest); int64(value.Deadline) < sent.Add(time.Hour).UnixMilli() {
		t.Errorf("the deadline is %d ms early", sent.Add(time.Hour).UnixMilli()-int64(value.Deadline))
	}
}
