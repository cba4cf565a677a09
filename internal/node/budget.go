package node

import (
	"runtime/debug"

	"example.com/catena/internal/bytesize"
)

// budget divides --memory.
type budget struct {
	total  int64
	stores int64
	queue  int // for each kind of queue, over all replicas
	link   int // for each peer

	// The log's limits follow the memory, since the tables hold what it holds.
	flushAfter int64
	logCap     int64
}

const (
	// program is the code and the runtime's own memory, which the heap limit does not see.
	program = int64(40 * bytesize.MiB)
	// maxReplay bounds the log that a restart has to apply again, and so its time.
	maxReplay = int64(768 * bytesize.MiB)
)

func divide(memory bytesize.Size) budget {
	total := int64(memory)
	usable := total - program
	flushAfter := min(total/2, maxReplay)
	return budget{
		total: total, stores: usable * 6 / 10, queue: int(usable / 32), link: int(min(usable/8, int64(64*bytesize.MiB))),
		flushAfter: flushAfter, logCap: max(2*flushAfter, int64(256*bytesize.MiB)),
	}
}

// limitHeap gives the Go heap what is left. The heap is mostly short-lived
// buffers, so letting it grow well past its live size saves most collections.
func (b budget) limitHeap(offHeap int64) {
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(b.total - program - offHeap)
}
