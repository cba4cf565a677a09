package replica

import (
	"strconv"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

// The head answers before it applies, and the others apply only when they must.
func TestEveryMemberReadsWhatWasAnsweredThoughItLags(t *testing.T) {
	r := newRig(t)
	a, b, c := r.start("a"), r.start("b"), r.start("c")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full), c.as(cluster.Full))
	writer, readers := a.connect(), []*testClient{a.connect(), b.connect(), c.connect()}
	for i, size := range []int{smallWork / 2, 2 * smallWork, 2 * applySlice, 2 * maxLag, 3 * smallWork} {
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
	const size = 2 * smallWork
	for i := range 3 * maxLag / size {
		writer.expect(writer.call(put(strconv.Itoa(i), "key", size)), wire.Applied)
	}
	// Its own goroutine would apply the rest, so this looks from outside.
	tail := b.all()[0]
	r.until("the tail has applied all but its lag", func() bool {
		tail.owner.Lock()
		defer tail.owner.Unlock()
		_, unapplied := tail.chain.Uncommitted()
		return unapplied < maxLag
	})
}
