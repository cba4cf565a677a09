package arena

import "testing"

func TestSegmentsLieTogetherUntilTheirPartIsFull(t *testing.T) {
	pool, err := NewPool(2 * indexPartOf * warmStep)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	const room = 2*warmStep/ChunkSize - 1
	for round := range 2 {
		taken := map[Ref]bool{}
		for i := range 2 * room {
			segment, other := pool.takeForIndex(), pool.Take()
			if (segment < pool.indexEnd) != (i < room) || other < pool.indexEnd || segment == 0 {
				t.Fatalf("round %d: segment %d is at %d and another chunk at %d; the part ends at %d", round, i, segment, other, pool.indexEnd)
			}
			taken[segment], taken[other] = true, true
		}
		if len(taken) != 4*room || pool.Used() != 4*room*ChunkSize {
			t.Fatalf("round %d: %d chunks are distinct and %d bytes used, of %d chunks", round, len(taken), pool.Used(), 4*room)
		}
		for chunk := range taken {
			pool.Free(chunk)
		}
	}
	if pool.Used() != 0 {
		t.Errorf("%d bytes are still used", pool.Used())
	}
}
