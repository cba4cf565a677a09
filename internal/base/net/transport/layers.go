package transport

import (
	"example.com/catena/internal/base/cpu/prefetch"
)

// A call passes several objects between a stream and its socket. With thousands of streams none of them is in
// a cache, so they are asked for together (journal/crowds.md). No read or write may be under way while they are listed.

func readingLayers(conn any) prefetch.Set { return layers(conn, "in") }

// WritingLayers returns what a write to the stream passes.
func WritingLayers(conn any) prefetch.Set { return layers(conn, "out", "config") }

func layers(conn any, own ...string) prefetch.Set {
	return prefetch.Set{}.With(conn, append(own, "Conn", "conn", "cipher", "aead", "direct")...)
}
