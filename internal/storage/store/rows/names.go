package rows

import (
	"bytes"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

// These bound the work that a scan may find left to do. Most partitions are not scanned
// before the next flush, so one is first put in order by a scan or by many names.
const (
	maxFirstPending = 2048
	maxPending      = 256
)

// removal is set in a pending Ref whose name is to be removed. Refs are multiples of eight.
const removal arena.Ref = 1

// added is the live names of one partition that a memtable may have added to
// those on the disk. A scan finds all other names there, so a write to a key
// that is known to exist costs nothing here, and a deleted name is not walked.
//
// Only the owner uses it, also once the memtable is frozen.
type added struct {
	nameSet
	// pending has the changes that the set has yet to take, in their order.
	pending arena.List
}

func (a *added) empty() bool { return len(a.leaves) == 0 && a.pending.Len() == 0 }

func (a *added) change(space *leafSpace, ref arena.Ref) {
	a.pending.Append(space.pool, &space.log, ref)
	if n := a.pending.Len(); n == maxFirstPending || n == maxPending && len(a.leaves) > 0 {
		a.catchUp(space)
	}
}

func (a *added) catchUp(space *leafSpace) {
	a.pending.Each(space.pool, func(ref arena.Ref) {
		if ref&removal == 0 {
			a.add(space, ref)
		} else {
			a.remove(space.pool, recordAt(space.pool, ref&^removal).name())
		}
	})
	a.pending.Reset()
}

// dataGroup returns the group of a partition's data rows, or nil.
func (g *Memtable) dataGroup(partition []byte) *group {
	var buffer [64]byte
	prefix := AppendStored(buffer[:0], Data, partition, nil)
	if g.last != nil && g.last.prefix == string(prefix) {
		return g.last
	}
	return g.groups[string(prefix)]
}

// changesNames reports whether writing v over old, which may be nil, may add a name or removes one that memory has.
func (t *Table) changesNames(k *Key, old *record, v *wire.Value) bool {
	lived := old != nil && old.kind() != wire.Missing && !t.cuts.hide(k, old.local)
	return k.Space == Data && lived == (v.Kind == wire.Missing)
}

// noteName follows a write that changesNames.
func (t *Table) noteName(k *Key) {
	var probe arena.Probe
	alive := t.find(k, &probe).kind() != wire.Missing
	ref := probe.Ref()
	if g := t.active(); alive {
		g.dataGroup(k.Partition).added.change(&g.leaves, ref)
		return
	}
	for _, g := range t.memtables {
		if group := g.dataGroup(k.Partition); group != nil && !group.added.empty() {
			group.added.change(&g.leaves, ref|removal)
		}
	}
}

// eachAdded visits the partition's sets, brought up to date.
func (t *Table) eachAdded(partition []byte, visit func(*nameSet)) {
	for _, g := range t.memtables {
		if group := g.dataGroup(partition); group != nil {
			group.added.catchUp(&g.leaves)
			visit(&group.added.nameSet)
		}
	}
}

// Names walks, in order or in reverse, the live names of a partition that the disk may lack.
// It is valid until the table changes.
type Names struct {
	// Changed says that memory may have newer values than the disk for other names of the partition.
	Changed bool

	reverse bool
	pool    *arena.Pool
	cursors []nameCursor
}

// nameCursor is the rest of one leaf, which is empty only at the end, and the leaves still to come.
type nameCursor struct {
	keys   []sortKey
	leaves [][]sortKey
}

func (c *nameCursor) first(reverse bool) arena.Ref {
	if reverse {
		return c.keys[len(c.keys)-1].ref
	}
	return c.keys[0].ref
}

func (c *nameCursor) skip(reverse bool) {
	if reverse {
		c.keys = c.keys[:len(c.keys)-1]
	} else {
		c.keys = c.keys[1:]
	}
	c.refill(reverse)
}

func (c *nameCursor) refill(reverse bool) {
	switch last := len(c.leaves) - 1; {
	case len(c.keys) > 0 || last < 0:
	case reverse:
		c.keys, c.leaves = c.leaves[last], c.leaves[:last]
	default:
		c.keys, c.leaves = c.leaves[0], c.leaves[1:]
	}
}

// Added returns the names from a bound on, or in reverse those before it. With an empty bound it returns all.
func (t *Table) Added(partition, bound []byte, reverse bool) Names {
	names := Names{pool: t.pool, reverse: reverse}
	t.eachAdded(partition, func(s *nameSet) {
		if names.Changed = true; len(s.leaves) == 0 {
			return
		}
		c := nameCursor{leaves: s.leaves}
		if leaf, at, _ := s.search(t.pool, bound); !reverse {
			c = nameCursor{s.leaves[leaf][at:], s.leaves[leaf+1:]}
		} else if len(bound) > 0 {
			c = nameCursor{s.leaves[leaf][:at], s.leaves[:leaf]}
		}
		c.refill(reverse)
		names.cursors = append(names.cursors, c)
	})
	return names
}

// Precedes reports whether the walk meets a before b.
func (n *Names) Precedes(a, b []byte) bool {
	if n.reverse {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

// Peek returns the first name, or nil if there is none.
func (n *Names) Peek() (first []byte) {
	for _, c := range n.cursors {
		if len(c.keys) > 0 {
			if name := recordAt(n.pool, c.first(n.reverse)).name(); first == nil || n.Precedes(name, first) {
				first = name
			}
		}
	}
	return first
}

// Skip passes name, if it is the first.
func (n *Names) Skip(name []byte) {
	for i := range n.cursors {
		if c := &n.cursors[i]; len(c.keys) > 0 && bytes.Equal(recordAt(n.pool, c.first(n.reverse)).name(), name) {
			c.skip(n.reverse)
		}
	}
}
