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
