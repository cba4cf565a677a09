package ids

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/rows"
)

var testPartition = rows.NewPartition([]byte("p"))

func testSegment(t testing.TB) *segment {
	pool, err := arena.NewPool(1 << 30)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = pool.Close() })
	return newSegment(pool)
}

// addID records an ID whose verdict is its own bytes.
func addID(s *segment, at Millis, n int) rows.Key {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(at)<<16), uint64(n))
	s.add(at, (&Record{Partition: testPartition.Name, ID: id, Verdict: id}).Append(nil))
	return testPartition.Key(Space, id)
}

// Times are only roughly in order, and searches begin at any point and reach back by any amount.
func TestASegmentFindsEveryID(t *testing.T) {
	for seed := range uint64(20) {
		s, random := testSegment(t), rand.New(rand.NewPCG(seed, 1))
		var added []rows.Key
		for n, quiet := 0, random.IntN(5000); n < 10000; n++ {
			added = append(added, addID(s, Millis(5000+n/10-random.IntN(1<<random.IntN(12))), n))
			if n < quiet || random.IntN(1+int(seed)*50) > 0 {
				continue
			}
			id := added[n-random.IntN(min(n+1, 1<<random.IntN(15)))]
			if got := s.find(TimeOf(id.Name), &id); !bytes.Equal(got, id.Name) {
				t.Fatalf("seed %d: %x has the verdict %x", seed, id.Name, got)
			}
		}
	}
}

func TestANewHeadIndexesOnlyTheIDsThatRetriesReach(t *testing.T) {
	const count, perMillisecond, retried = 100_000, 50, 99_000
	s := testSegment(t)
	var id rows.Key
	for n := range count {
		if k := addID(s, Millis(1+n/perMillisecond), n); n == retried {
			id = k
		}
	}
	if s.find(TimeOf(id.Name), &id) == nil || s.index.Len() > 2*(count-retried) {
		t.Fatalf("a search among the last %d IDs indexed %d", count-retried, s.index.Len())
	}
}

func TestAnEmptySegmentLacksAnIDOfTimeZero(t *testing.T) {
	id := testPartition.Key(Space, make([]byte, 16))
	if verdict := testSegment(t).find(0, &id); verdict != nil {
		t.Fatalf("got %x", verdict)
	}
}
