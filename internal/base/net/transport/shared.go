package transport

import (
	"net"
	"runtime"
	"sync"

	"example.com/catena/internal/base/cpu/rounds"
)

// A goroutine that waits for its own socket is the quickest way to one answer. But among many streams each answer then
// costs a thread's wake, a switch to a stack that is in no cache, and a read that finds nothing (journal/lone-calls.md).
// So the streams that a process's clients open beyond fewStreams are read in batches, by loops that they share.
const fewStreams = 64

var shared struct {
	sync.Mutex
	// alone counts the streams that have no pool, and pooled those that have. pool is nil without any.
	alone, pooled int
	pool          *rounds.Pool
}

// SharedPool returns the pool for the inlet of a client's stream, which may be nil. leave follows the inlet's Run.
func SharedPool(conn net.Conn) (_ *rounds.Pool, leave func()) {
	if _, ok := layer[pollable](conn); !ok {
		return nil, func() {}
	}
	shared.Lock()
	defer shared.Unlock()
	if shared.alone >= fewStreams && shared.pool == nil {
		shared.pool, _ = rounds.StartListening(runtime.GOMAXPROCS(0)) // the stream works without
	}
	pool, count := shared.pool, &shared.pooled
	if shared.alone < fewStreams || pool == nil {
		pool, count = nil, &shared.alone
	}
	*count++
	return pool, func() {
		shared.Lock()
		defer shared.Unlock()
		if *count--; shared.pooled == 0 && shared.pool != nil {
			shared.pool.Close()
			shared.pool = nil
		}
	}
}
