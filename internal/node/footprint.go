package node

import (
	"fmt"
	"os"
	"runtime/metrics"
)

// heapUse is the Go runtime's memory, in bytes.
type heapUse struct {
	// live is what the last collection left, and scanned what one has to search for pointers.
	live, scanned int64
	// all is what the heap limit counts, and overhead the part of it that no object can have: stacks, the runtime's own tables and gaps.
	all, overhead int64
	// profile is the part of overhead that the heap profile takes.
	profile int64
}

func measureHeap() heapUse {
	use := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/profiling/buckets:bytes"},
	}
	metrics.Read(use)
	at := func(i int) int64 { return int64(use[i].Value.Uint64()) }
	all := at(2) - at(3)
	return heapUse{live: at(0), scanned: at(1), all: all, overhead: all - at(4) - at(5), profile: at(6)}
}

// need is the least with which the heap is not collected all the time.
func (h heapUse) need() int64 { return h.overhead + h.live + h.live/4 }

// residentOutside returns the memory that the heap limit does not see, or zero if the system does not say. tables is a part of it.
func residentOutside(h heapUse, tables int64) int64 {
	var mapped, resident, ofFiles int64
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &mapped, &resident, &ofFiles); err != nil {
		return 0
	}
	// The difference alone is too low while the heap has pages that it has yet to touch.
	page := int64(os.Getpagesize())
	return max(resident*page-h.all, ofFiles*page+tables)
}
