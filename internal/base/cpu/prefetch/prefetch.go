// Package prefetch asks the processor for memory ahead of its use, and does not wait for it.
//
// A line of memory that another core wrote last, or that no cache has, takes hundreds of nanoseconds
// to come. Code that asks for all the lines of a batch first waits for them once (journal/cache-misses.md).
// A prefetch reads nothing, so it cannot fault and takes part in no data race.
package prefetch

import "unsafe"

// Read asks for *p.
func Read[T any](p *T) { toRead(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Write asks for *p, and takes it from the other cores' caches.
func Write[T any](p *T) { toWrite(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Closure asks for the first variables that f has captured. A function's value is their address.
func Closure[A, B any](f func(A, B)) { toRead(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }

// longest bounds what is asked for of a slice. The processor follows a longer run by itself.
const longest = 4 << 10

// ReadSlice asks for the start of s.
func ReadSlice[T any](s []T) { toRead(span(s)) }

// WriteSlice asks for the start of s, and takes it from the other cores' caches.
func WriteSlice[T any](s []T) { toWrite(span(s)) }

func span[T any](s []T) (unsafe.Pointer, uintptr) {
	first := unsafe.SliceData(s)
	return unsafe.Pointer(first), min(uintptr(len(s))*unsafe.Sizeof(*first), longest)
}
