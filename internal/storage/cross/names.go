package cross

import (
	"encoding/binary"

	"example.com/catena/internal/base/cpu/prefetch"
)

// byName is a hash table with linear probing. A shard looks up only a few names before other shards have pushed its memory
// out of the caches. Go's map then waits for four lines in turn, and this for one, which can be asked for ahead. The zero value is empty.
type byName[V comparable] struct {
	// A slot with the zero value is free.
	slots []named[V]
	count int
}

type named[V comparable] struct {
	name  Name
	value V
}

// A table that is empty keeps no more than keptSlots.
const leastSlots, keptSlots = 16, 1024

// home needs no secret, since no client chooses a name.
func (t *byName[V]) home(name Name) int {
	const odd = 0x9e3779b97f4a7c15
	return int((binary.BigEndian.Uint64(name[:])+binary.BigEndian.Uint64(name[8:]))*odd>>32) & (len(t.slots) - 1)
}

// place returns that of the name, or the free one that it would take.
func (t *byName[V]) place(name Name) int {
	var free V
	at := t.home(name)
	for t.slots[at].value != free && t.slots[at].name != name {
		at = (at + 1) & (len(t.slots) - 1)
	}
	return at
}

func (t *byName[V]) touch(name Name) {
	if len(t.slots) > 0 {
		prefetch.Write(&t.slots[t.home(name)])
	}
}

func (t *byName[V]) get(name Name) (value V) {
	if t.count == 0 {
		return value
	}
	return t.slots[t.place(name)].value
}

// put takes no zero value.
func (t *byName[V]) put(name Name, value V) {
	var free V
	if old := t.slots; 2*t.count >= len(old) {
		t.slots = make([]named[V], max(2*len(old), leastSlots))
		for _, slot := range old {
			if slot.value != free {
				t.slots[t.place(slot.name)] = slot
			}
		}
	}
	slot := &t.slots[t.place(name)]
	if slot.value == free {
		t.count++
	}
	*slot = named[V]{name, value}
}

// take removes a name, and returns the value that it had.
func (t *byName[V]) take(name Name) (value V) {
	var free V
	if t.count == 0 {
		return free
	}
	gap, mask := t.place(name), len(t.slots)-1
	if value = t.slots[gap].value; value == free {
		return free
	}
	// No name may lie behind a gap, seen from its home.
	for at := (gap + 1) & mask; t.slots[at].value != free; at = (at + 1) & mask {
		if (at-t.home(t.slots[at].name))&mask >= (at-gap)&mask {
			t.slots[gap], gap = t.slots[at], at
		}
	}
	if t.slots[gap], t.count = (named[V]{}), t.count-1; t.count == 0 && len(t.slots) > keptSlots {
		t.slots = nil
	}
	return value
}

// all yields the values, which may be changed to any but zero.
func (t *byName[V]) all(yield func(*V) bool) {
	var free V
	for i := 0; i < len(t.slots) && t.count > 0; i++ {
		if value := &t.slots[i].value; *value != free && !yield(value) {
			return
		}
	}
}

func (t *byName[V]) clear() {
	if clear(t.slots); len(t.slots) > max(8*t.count, leastSlots) {
		t.slots = nil
	}
	t.count = 0
}
