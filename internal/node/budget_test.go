package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/text/bytesize"
)

func TestTheHeapGivesWayToMemoryOutsideIt(t *testing.T) {
	b := divide(bytesize.GiB)
	planned := b.total / 2
	for outside := int64(0); outside <= b.total; outside += b.total / 32 {
		heap := b.heap(planned, outside)
		if heap <= 0 || (heap > b.total/8 && heap+max(outside, program+planned) > b.total) {
			t.Errorf("with %d bytes outside it, the heap may have %d of %d", outside, heap, b.total)
		}
	}
}

func TestACrowdedHeapBorrowsOnlyWhatIsUnused(t *testing.T) {
	b := divide(MinMemory)
	live := b.total / 4
	if got := b.borrowed(b.total/4, 0, heapUse{live: live, scanned: live / 2}); got < 2*live {
		t.Errorf("with half of the memory unused, a heap of %d may grow to %d", live, got)
	}
	for outside := int64(0); outside <= b.total; outside += b.total / 32 {
		if got := b.borrowed(outside, 0, heapUse{live: b.total, scanned: b.total}); got > 0 && (outside == 0 || got+outside >= b.total) {
			t.Errorf("with %d bytes outside it, the heap may have %d of %d", outside, got, b.total)
		}
	}
}

func TestAHeapOfLargeValuesLeavesRoomToPassItsLimit(t *testing.T) {
	b := divide(256 * bytesize.MiB)
	values := make([][]byte, 20)
	for i := range values {
		values[i] = make([]byte, 4*bytesize.MiB)
	}
	runtime.GC()
	use := measureHeap()
	runtime.KeepAlive(values)
	tables := b.stores * 5 / 8
	for _, outside := range []int64{tables / 2, tables + program/2} {
		if free := b.total - outside - max(b.heap(tables, outside), b.borrowed(outside, 0, use)); free < b.total/5 {
			t.Errorf("a heap of %+v, with %d bytes outside it, leaves %d free", use, outside, free)
		}
	}
}

// The figures are those of a node with 100 replicas in a flood of the greatest values.
func TestAHeapThatIsCostlyToCollectLeavesRoomForItsLargeValuesToo(t *testing.T) {
	const outside, inProgress = 78 << 20, 60 << 20
	b := divide(256 * bytesize.MiB)
	if free := b.total - outside - b.borrowed(outside, inProgress, heapUse{live: 90 << 20, scanned: 25 << 20}); free < b.total/5 {
		t.Errorf("it leaves %d bytes free", free)
	}
}

func TestMemoryOutsideGoIsSeen(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports it")
	}
	const size = 64 << 20
	debug.FreeOSMemory()
	before := residentOutside(measureHeap(), 0)
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	for i := 0; i < size; i += 4096 {
		memory[i] = 1
	}
	if grown := residentOutside(measureHeap(), 0) - before; grown < size/2 {
		t.Errorf("%d bytes were touched, and %d seen", size, grown)
	}
	if err := unix.Munmap(memory); err != nil {
		t.Fatal(err)
	}
}
