package packs

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// mostLatest bounds one database's Latest, in bytes, since a batch that changes it copies it.
	mostLatest = 8 << 20
	// rowOverhead is what a row takes there beside its key.
	rowOverhead = 20
)

// Latest has the shelf of the value that each of some rows was last given, which spares the collector
// a look-up of the row. It begins empty, and forgets the oldest rows first. The database is asked about all others.
//
// Invariants:
//
//   - A row is entered, under its whole key, only once its batch is durable. Shelves rise from
//     batch to batch, so the row's values on lower shelves are then dead for good.
//   - A batch that deletes a row, or gives it a small value, takes it out. Until then its value passes for live, which loses nothing.
type Latest struct {
	shared *Shared
	rows   atomic.Pointer[rowList]
}

// NewLatest returns one for a database that has just been opened. One that has no packs needs none, and passes nil.
func NewLatest(shared *Shared) *Latest {
	if shared == nil {
		return nil
	}
	l := &Latest{shared: shared}
	l.rows.Store(new(rowList))
	return l
}

// Close gives its memory back. No batch may be under way.
func (l *Latest) Close() {
	if l != nil {
		l.publish(new(rowList))
	}
}

func (l *Latest) publish(next *rowList) {
	l.shared.latestRoom.Add(int64(l.rows.Swap(next).size() - next.size()))
}

// limit lets a database take no more of the node's room than it leaves free, so busy ones come to equal parts.
func (l *Latest) limit() int {
	return min(max(int(l.shared.latestRoom.Load())+l.rows.Load().size(), 0)/2, mostLatest)
}

// isLive reports whether the row of a value still points to it, if that is known.
func (l *Latest) isLive(name []byte) (live, known bool) {
	s, row, _, err := splitName(name)
	rows := l.rows.Load()
	i, found := rows.find(row)
	if err != nil || !found {
		return false, false
	}
	// A higher shelf is that of a batch which is only now being entered.
	order := s.compare(rows.shelves[i])
	return order == 0, order <= 0
}

// since returns the rows whose shelves are above that one, by the hashes of their keys, and the highest shelf.
func (l *Latest) since(last shelf) (later map[uint64]shelf, highest shelf) {
	rows := l.rows.Load()
	later, highest = map[uint64]shelf{}, last
	for i, s := range rows.shelves {
		if s.compare(last) > 0 {
			later[xxh3.Hash(rows.row(i))] = s
		}
		if s.compare(highest) > 0 {
			highest = s
		}
	}
	return later, highest
}

// enter takes in a durable batch. gone has the positions of the rows that it left without a large value.
func (l *Latest) enter(added []shelved, gone []int) {
	if len(added)+len(gone) == 0 {
		return
	}
	slices.SortFunc(added, func(a, b shelved) int { return bytes.Compare(a.row, b.row) })
	slices.Sort(gone)
	next := l.rows.Load().merged(added, slices.Compact(gone))
	for limit := l.limit(); next.size() > limit; {
		next = next.withoutOldest()
	}
	l.publish(next)
}

// shelved is a row with the shelf of its value.
type shelved struct {
	row   []byte
	shelf shelf
}

// rowList has such rows in the order of their keys. It never changes once it is published, and has no pointers for Go's collector to follow.
type rowList struct {
	keys    []byte
	ends    []uint32
	shelves []shelf
}

func newRowList(count, keyBytes int) *rowList {
	return &rowList{make([]byte, 0, keyBytes), make([]uint32, 0, count), make([]shelf, 0, count)}
}

func (r *rowList) size() int { return cap(r.keys) + rowOverhead*cap(r.ends) }

func (r *rowList) add(row []byte, s shelf) {
	r.keys = append(r.keys, row...)
	r.ends, r.shelves = append(r.ends, uint32(len(r.keys))), append(r.shelves, s)
}

func (r *rowList) row(i int) []byte {
	if i == 0 {
		return r.keys[:r.ends[0]]
	}
	return r.keys[r.ends[i-1]:r.ends[i]]
}

// find returns the position that a row has, or would have.
func (r *rowList) find(row []byte) (int, bool) {
	return sort.Find(len(r.ends), func(i int) int { return bytes.Compare(row, r.row(i)) })
}

// merged returns the list with the added rows, and without those at the positions in gone. Both are in order.
func (r *rowList) merged(added []shelved, gone []int) *rowList {
	keyBytes := len(r.keys)
	for _, a := range added {
		keyBytes += len(a.row)
	}
	next := newRowList(len(r.ends)+len(added), keyBytes)
	for i, s := range r.shelves {
		row := r.row(i)
		for ; len(added) > 0 && bytes.Compare(added[0].row, row) < 0; added = added[1:] {
			next.add(added[0].row, added[0].shelf)
		}
		if len(gone) > 0 && gone[0] == i {
			gone = gone[1:]
		} else if len(added) == 0 || !bytes.Equal(added[0].row, row) {
			next.add(row, s)
		}
	}
	for _, a := range added {
		next.add(a.row, a.shelf)
	}
	return next
}

// withoutOldest leaves out a quarter of the rows or more, so that few batches have to sort the shelves.
func (r *rowList) withoutOldest() *rowList {
	order := make([]int, len(r.ends))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return r.shelves[b].compare(r.shelves[a]) })
	kept, keyBytes := order[:len(order)*3/4], 0
	slices.Sort(kept)
	for _, i := range kept {
		keyBytes += len(r.row(i))
	}
	next := newRowList(len(kept), keyBytes)
	for _, i := range kept {
		next.add(r.row(i), r.shelves[i])
	}
	return next
}
