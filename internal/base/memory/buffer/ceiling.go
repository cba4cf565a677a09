package buffer

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

var ceiling atomic.Int64

// SetCeiling sets how much memory the Go runtime may use before large allocations wait. Zero is no bound.
func SetCeiling(bytes int64) { ceiling.Store(bytes) }

// MakeRoom comes before an allocation. If that is large and would pass the ceiling, it waits for a collection.
//
// The runtime's own limit is soft. It lets allocations go on during a collection, so the
// heap grows for as long as a collector's thread waits for a core.
func MakeRoom(size int) {
	if size <= 1<<mostBits {
		return
	}
	if most := ceiling.Load(); most > 0 && inUse()+int64(size) > most {
		runtime.GC()
	}
}

func inUse() int64 {
	use := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(use)
	return int64(use[0].Value.Uint64() - use[1].Value.Uint64() - use[2].Value.Uint64())
}
