package transport

import (
	"net"
	"sync/atomic"
)

var carried atomic.Uint64

// Carried counts the bytes that the process's sockets have read and written. It stays zero on other systems than Linux.
func Carried() uint64 { return carried.Load() }

// TryWriter is a stream that can also be written without waiting.
type TryWriter interface {
	// TryWrite writes as much of p as fits now, which may be nothing. Write must be given the
	// rest before any other bytes, and reports any failure. It must not overlap with another write.
	TryWrite(p []byte) int
}

// TryWrite is TryWriter.TryWrite for any stream. One that lacks the method takes nothing.
func TryWrite(stream any, p []byte) int {
	if w, ok := stream.(TryWriter); ok {
		return w.TryWrite(p)
	}
	return 0
}

// layer returns the first T among conn and the connections under it.
func layer[T any](conn net.Conn) (T, bool) {
	for {
		found, ok := conn.(T)
		wrapper, wraps := conn.(interface{ NetConn() net.Conn })
		if ok || !wraps {
			return found, ok
		}
		conn = wrapper.NetConn()
	}
}
