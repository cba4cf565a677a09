// Package buffer reuses the memory that streams are read into and entries are made in. Fresh memory must be
// zeroed, is in no cache, and brings the next garbage collection nearer.
//
// A buffer counts its holders, and is reused when the last has released it. Releasing
// is only a saving: a buffer that some holder just forgets goes to the garbage
// collector. So only the usual path releases, and a path that is in doubt does not.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Buffers whose sizes are powers of two in this range are reused.
const (
	leastBits = 12
	mostBits  = 20
)

// Least is the size of the smallest buffer.
const Least = 1 << leastBits

// poison fills a released buffer in the builds that look for faults. As a number
// or a length it is too large, so whatever reads it fails.
const poison = 0xff

var free [mostBits + 1]sync.Pool

// Buffer is memory with holders. A nil one stands for memory that is never reused.
type Buffer struct {
	bytes   []byte
	holders atomic.Int32
}

// New returns an empty slice with room for size bytes, which may be any that it
// had before. The caller is the only holder of its buffer.
func New(size int) ([]byte, *Buffer) {
	class := max(bits.Len(uint(max(size, 1)-1)), leastBits)
	if class > mostBits {
		return make([]byte, 0, size), nil
	}
	b, _ := free[class].Get().(*Buffer)
	if b == nil {
		b = &Buffer{bytes: make([]byte, 1<<class)}
	}
	b.holders.Store(1)
	return b.bytes[:0], b
}

// Hold adds a holder. It may be called only while there is one.
func (b *Buffer) Hold() *Buffer {
	if b != nil && b.holders.Add(1) <= 1 {
		panic("buffer: held after its last release")
	}
	return b
}

// Release says that one holder is done with all that it has of the buffer.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch left := b.holders.Add(-1); {
	case left < 0:
		panic("buffer: released more often than held")
	case left == 0:
		if poisons {
			b.bytes[0] = poison
			for n := 1; n < len(b.bytes); n *= 2 {
				copy(b.bytes[n:], b.bytes[:n])
			}
		}
		free[bits.TrailingZeros(uint(len(b.bytes)))].Put(b)
	}
}

// Holds is the buffers that one holder releases together.
type Holds []*Buffer

// Release empties the list.
func (h *Holds) Release() {
	for _, b := range *h {
		b.Release()
	}
	clear(*h)
	*h = (*h)[:0]
}
