// Package recycle reuses lists, and objects that one goroutine takes and another gives back.
//
// With a sync.Pool, each such object is stolen from another core's queue, and is then first touched
// when it is needed. Here they cross over in bundles, and are prefetched a few objects ahead.
package recycle

import (
	"sync"

	"example.com/catena/internal/base/cpu/prefetch"
)

const (
	bundleSize = 32
	// ahead is how many objects are taken between the prefetch of one and its use.
	ahead = 4
)

type bundle[T any] struct {
	count   int
	objects [bundleSize]*T
}

// Pool is safe for concurrent use. The garbage collector takes what lies unused in it.
type Pool[T any] struct {
	// Soon, if set, is given an object shortly before Get returns it, to prefetch what it points to.
	Soon func(*T)

	// inUse has about one bundle for each of the scheduler's threads.
	inUse, full, empty sync.Pool
}

func take[T any](from *sync.Pool) *bundle[T] {
	if b, ok := from.Get().(*bundle[T]); ok {
		return b
	}
	return new(bundle[T])
}

// Get returns an object that was given to Put, or nil.
func (p *Pool[T]) Get() (object *T) {
	b := take[T](&p.inUse)
	if b.count == 0 {
		full, ok := p.full.Get().(*bundle[T])
		if !ok {
			p.inUse.Put(b)
			return nil
		}
		prefetch.Write(full)
		p.empty.Put(b)
		b = full
		for _, next := range b.objects[bundleSize-ahead:] {
			prefetch.Write(next)
		}
	}
	b.count--
	object, b.objects[b.count] = b.objects[b.count], nil
	if b.count >= ahead {
		prefetch.Write(b.objects[b.count-ahead])
	}
	if b.count >= ahead/2 && p.Soon != nil {
		p.Soon(b.objects[b.count-ahead/2])
	}
	p.inUse.Put(b)
	return object
}

// Put takes an object that nobody uses any longer.
func (p *Pool[T]) Put(object *T) {
	b := take[T](&p.inUse)
	if b.count == bundleSize {
		p.full.Put(b)
		b = take[T](&p.empty)
		prefetch.Write(b)
	}
	b.objects[b.count] = object
	b.count++
	p.inUse.Put(b)
}
