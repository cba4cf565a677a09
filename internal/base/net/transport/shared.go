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
// Ports for datagrams stand for all of a client's streams, and so only those of fewClients are read alone.
const fewStreams, fewClients = 64, 2

// PortsPerClient is the most ports for datagrams that a client has use for.
func PortsPerClient() int { return min(runtime.GOMAXPROCS(0), 16) }

var shared struct {
	sync.Mutex
	// alone and portsAlone count the sockets that have no pool, and pooled those that have. pool is nil without any.
	alone, portsAlone, pooled int
	pool                      *rounds.Pool
}

// SharedPool returns the pool for the inlet of a client's stream, which may be nil. leave follows the inlet's Run.
func SharedPool(conn net.Conn) (_ *rounds.Pool, leave func()) {
	if _, ok := layer[pollable](conn); !ok {
		return nil, func() {}
	}
	return share(&shared.alone, fewStreams)
}

// SharedPoolForPort is SharedPool for a client's port for datagrams.
func SharedPoolForPort() (_ *rounds.Pool, leave func()) {
	return share(&shared.portsAlone, fewClients*PortsPerClient())
}

func share(alone *int, few int) (_ *rounds.Pool, leave func()) {
	shared.Lock()
	defer shared.Unlock()
	if *alone >= few && shared.pool == nil {
		shared.pool, _ = rounds.StartListening(runtime.GOMAXPROCS(0)) // the stream works without
	}
	pool, count := shared.pool, &shared.pooled
	if *alone < few || pool == nil {
		pool, count = nil, alone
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
