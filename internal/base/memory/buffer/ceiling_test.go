package buffer

import (
	"runtime/debug"
	"testing"
)

func TestLargeBuffersKeepUnderTheCeilingWhileNoCollectionEnds(t *testing.T) {
	const size = 4 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer SetCeiling(0)
	most := inUse() + 4*size
	SetCeiling(most)
	for i := range 20 {
		if room, _ := New(size); cap(room) < size || inUse() > most+size {
			t.Fatalf("after %d buffers, %d bytes are in use under a ceiling of %d", i, inUse(), most)
		}
	}
}
