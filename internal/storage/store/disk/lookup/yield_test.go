package lookup

import (
	"math"
	"testing"
)

func TestTablesThatAreBeingReadYieldTheirMemory(t *testing.T) {
	const room = 32 << 10
	m := NewMemory(room)
	m.nextSweep.Store(math.MaxInt64)
	tables := newFixture(t, m)
	if tables.read(t, 1); m.used.Load() <= room/2 {
		t.Fatalf("only %d bytes are used", m.used.Load())
	}
	m.Yield(room)
	m.sweep()
	if tables.read(t, 1); m.used.Load() > room/2 {
		t.Fatalf("%d of %d bytes are still used", m.used.Load(), room)
	}
}
