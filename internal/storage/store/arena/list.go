package arena

import "unsafe"

// A link fills one line of the processor's cache.
const linkRefs = 7

type link struct {
	refs [linkRefs]Ref
	next Ref
}

func linkAt(p *Pool, r Ref) *link { return (*link)(unsafe.Pointer(p.At(r))) }

// List is a sequence of Refs that lies in a Log, and is freed with it. It grows
// without copying, and leaves no garbage. The zero value is empty.
type List struct {
	first, last Ref
	count       int
}

// Len returns the number of Refs.
func (l *List) Len() int { return l.count }

// Append adds r. The log must be the same each time.
func (l *List) Append(p *Pool, log *Log, r Ref) {
	if l.count%linkRefs == 0 {
		next := &l.first
		if l.count > 0 {
			next = &linkAt(p, l.last).next
		}
		if *next == 0 {
			*next = log.Append(p, int(unsafe.Sizeof(link{})))
			linkAt(p, *next).next = 0
		}
		l.last = *next
	}
	linkAt(p, l.last).refs[l.count%linkRefs] = r
	l.count++
}

// Each visits the Refs in order.
func (l *List) Each(p *Pool, visit func(Ref)) {
	for at, left := l.first, l.count; left > 0; left -= linkRefs {
		part := linkAt(p, at)
		for _, r := range part.refs[:min(left, linkRefs)] {
			visit(r)
		}
		at = part.next
	}
}

// Reset empties the list, which keeps its room.
func (l *List) Reset() { l.count = 0 }
