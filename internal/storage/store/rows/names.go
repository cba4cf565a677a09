package rows

import (
	"bytes"
	"slices"
	"sort"

	"example.com/catena/internal/storage/store/arena"
)

// Names walks in order the names in a partition that unreleased generations
// have changed. It is valid until the table changes.
type Names struct {
	pool  *arena.Pool
	lists [][]arena.Ref
}

// Changed returns the changed names of data rows, from start on.
func (t *Table) Changed(partition, start []byte) Names {
	names := Names{pool: t.pool}
	prefix := AppendStored(nil, Data, partition, nil)
	for _, g := range t.generations {
		if group := g.groups[string(prefix)]; group != nil {
			group.catchUp(t.pool)
			names.lists = append(names.lists, group.sorted[search(t.pool, group.sorted, start):])
		}
	}
	return names
}

// search returns the place of the first record that is not before name.
func search(p *arena.Pool, sorted []arena.Ref, name []byte) int {
	return sort.Search(len(sorted), func(i int) bool { return bytes.Compare(recordAt(p, sorted[i]).name(), name) >= 0 })
}

// catchUp merges the records that came since the last scan into sorted, from the back.
func (g *group) catchUp(p *arena.Pool) {
	old := len(g.sorted)
	fresh := sortRecords(p, nil, g.refs[old:])
	g.sorted = slices.Grow(g.sorted, len(fresh))[:len(g.refs)]
	for i := len(fresh) - 1; i >= 0; i-- {
		at := search(p, g.sorted[:old], recordAt(p, fresh[i].ref).name())
		copy(g.sorted[at+i+1:], g.sorted[at:old])
		g.sorted[at+i], old = fresh[i].ref, at
	}
}

// Peek returns the first name, or nil if there is none.
func (n *Names) Peek() (first []byte) {
	for _, list := range n.lists {
		if len(list) > 0 {
			if name := recordAt(n.pool, list[0]).name(); first == nil || bytes.Compare(name, first) < 0 {
				first = name
			}
		}
	}
	return first
}

// Skip passes name, if it is the first.
func (n *Names) Skip(name []byte) {
	for i, list := range n.lists {
		for len(list) > 0 && bytes.Equal(recordAt(n.pool, list[0]).name(), name) {
			list = list[1:]
		}
		n.lists[i] = list
	}
}
