package prefetch

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAPrefetchChangesNothingAndTakesAnyAddress(t *testing.T) {
	Read[[100]byte](nil)
	Write[[100]byte](nil)
	Closure[int, int](nil)
	b := bytes.Repeat([]byte{7}, 3*longest)
	for _, s := range [][]byte{nil, b[:0], b[63:65], b[1:], b[len(b):]} {
		ReadSlice(s)
		WriteSlice(s)
	}
	if bytes.Count(b, []byte{7}) != len(b) {
		t.Fatal("the bytes changed")
	}
}

// BenchmarkMiss times one load from memory that no cache holds, in a batch whose addresses depend on the batch before.
func BenchmarkMiss(b *testing.B) {
	memory := bytes.Repeat([]byte{1}, 512<<20)
	for _, c := range []struct {
		name  string
		batch int
		ahead bool
	}{{"alone", 1, false}, {"loads", 64, false}, {"prefetched", 64, true}} {
		b.Run(c.name, func(b *testing.B) {
			places, sum := make([]int, c.batch), 0
			for range b.N/c.batch + 1 {
				for i := range places {
					if places[i] = (rand.Int() ^ sum) & (len(memory) - 1); c.ahead {
						Read(&memory[places[i]])
					}
				}
				for _, at := range places {
					sum += int(memory[at])
				}
			}
		})
	}
}
