package ring

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueueMatchesASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue[int]
	var plain []int
	for v := range 5000 {
		switch step := random.IntN(7); {
		case v%1500 == 0:
			q.Reset()
			plain = nil
		case step < 2:
			q.PushFront(v)
			plain = slices.Insert(plain, 0, v)
		case step < 4 || len(plain) == 0:
			q.PushBack(v)
			plain = append(plain, v)
		case step == 4:
			q.DropBack()
			plain = plain[:len(plain)-1]
		default:
			if got := q.PopFront(); got != plain[0] {
				t.Fatalf("%d left, not %d", got, plain[0])
			}
			plain = plain[1:]
		}
		if i := random.IntN(len(plain) + 1); q.Len() != len(plain) || i < q.Len() && *q.At(i) != plain[i] {
			t.Fatalf("length %d, want %d, or a wrong value at %d", q.Len(), len(plain), i)
		}
	}
}
