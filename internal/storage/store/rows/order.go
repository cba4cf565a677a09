package rows

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

const (
	// Five leaves fill a chunk. A set starts with a small one, since most stay small.
	leafSize      = arena.ChunkSize / 5 / int(unsafe.Sizeof(sortKey{}))
	firstLeafSize = leafSize / 8
)

// nameSet is an ordered set of records' names: a sorted list of sorted leaves, none of them empty.
type nameSet struct{ leaves [][]sortKey }

// leafSpace is the memory of a memtable's sets and lists. It is freed all at once.
type leafSpace struct {
	pool *arena.Pool
	log  arena.Log
}

func (s *leafSpace) newLeaf(size int, content []sortKey) []sortKey {
	ref := s.log.Append(s.pool, size*int(unsafe.Sizeof(sortKey{})))
	return append(unsafe.Slice((*sortKey)(unsafe.Pointer(s.pool.At(ref))), size)[:0], content...)
}

// keyOf returns the sortKey of a record whose name, or the part of it that counts, starts like this.
func keyOf(start []byte, ref arena.Ref) sortKey {
	var head [16]byte
	copy(head[:], start)
	return sortKey{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), ref}
}

// search returns the place of the first name that is not before name, and
// whether it is that name. A place past all names is at the end of the last leaf.
func (s *nameSet) search(p *arena.Pool, name []byte) (leaf, at int, found bool) {
	if len(s.leaves) == 0 {
		return 0, 0, false
	}
	wanted := keyOf(name, 0)
	compare := func(k *sortKey) int {
		if k.hi != wanted.hi {
			return cmp.Compare(k.hi, wanted.hi)
		}
		if k.lo != wanted.lo {
			return cmp.Compare(k.lo, wanted.lo)
		}
		return bytes.Compare(recordAt(p, k.ref).name(), name)
	}
	leaf = sort.Search(len(s.leaves)-1, func(i int) bool { return compare(&s.leaves[i][len(s.leaves[i])-1]) >= 0 })
	keys := s.leaves[leaf]
	at, found = sort.Find(len(keys), func(i int) int { return -compare(&keys[i]) })
	return leaf, at, found
}

func (s *nameSet) add(space *leafSpace, ref arena.Ref) {
	name := recordAt(space.pool, ref).name()
	key := keyOf(name, ref)
	if len(s.leaves) == 0 {
		s.leaves = append(s.leaves, append(space.newLeaf(firstLeafSize, nil), key))
		return
	}
	leaf, at, found := s.search(space.pool, name)
	if found {
		return
	}
	switch keys := s.leaves[leaf]; {
	case len(keys) < cap(keys):
	case len(keys) < leafSize:
		s.leaves[leaf] = space.newLeaf(leafSize, keys)
	default:
		// Names that come in order leave full leaves behind.
		kept := leafSize / 2
		if at == leafSize {
			kept = at
		}
		s.leaves[leaf] = keys[:kept]
		if s.leaves = slices.Insert(s.leaves, leaf+1, space.newLeaf(leafSize, keys[kept:])); at >= kept {
			leaf, at = leaf+1, at-kept
		}
	}
	s.leaves[leaf] = slices.Insert(s.leaves[leaf], at, key)
}

func (s *nameSet) remove(p *arena.Pool, name []byte) {
	if leaf, at, found := s.search(p, name); found {
		s.cut(leaf, at, leaf, at+1)
	}
}

func (s *nameSet) removePrefix(p *arena.Pool, prefix []byte) {
	if len(s.leaves) == 0 {
		return
	}
	leaf, at, _ := s.search(p, prefix)
	endLeaf := len(s.leaves) - 1
	endAt := len(s.leaves[endLeaf])
	if end := wire.PrefixEnd(prefix); end != nil {
		endLeaf, endAt, _ = s.search(p, end)
	}
	s.cut(leaf, at, endLeaf, endAt)
}

// cut removes the names from one place up to another.
func (s *nameSet) cut(leaf, at, endLeaf, endAt int) {
	if leaf < endLeaf {
		s.leaves[leaf] = s.leaves[leaf][:at]
		leaf, at = leaf+min(at, 1), 0
	}
	if s.leaves[endLeaf] = slices.Delete(s.leaves[endLeaf], at, endAt); len(s.leaves[endLeaf]) == 0 {
		endLeaf++
	}
	s.leaves = slices.Delete(s.leaves, leaf, endLeaf)
}
