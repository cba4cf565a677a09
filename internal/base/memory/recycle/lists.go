package recycle

import (
	"sync"
	"unsafe"

	"example.com/catena/internal/base/memory/poison"
)

// mostKept is the bytes of the largest list that is used again. No budget counts those that wait.
const mostKept = 2 << 20

// Lists has the working space of a job that comes again and again. The zero value is ready.
type Lists[T any] struct{ free sync.Pool }

// Take returns an empty list, which may have room.
func (l *Lists[T]) Take() []T {
	if list, ok := l.free.Get().(*[]T); ok {
		return (*list)[:0]
	}
	return nil
}

// Give takes a list that nothing points into any longer.
func (l *Lists[T]) Give(list []T) {
	if size := uintptr(cap(list)) * unsafe.Sizeof(list[0]); size > 0 && size <= mostKept {
		poison.List(list)
		l.free.Put(&list)
	}
}
