package rows

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/catena/internal/base/memory/recycle"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

// Memtable is the changes between two flushes.
type Memtable struct {
	pool *arena.Pool
	// after is below its rows' local versions, and at or above all earlier ones.
	after wire.Version
	// hasOldVersions says that some of its data rows break that rule, as those of a restore at level 0 do.
	hasOldVersions bool
	log            arena.Log
	cuts           Cuts
	// groups is keyed by the stored form of a space and a partition.
	groups map[string]*group
	last   *group
	// leaves holds the groups' lists and sets of names. Only the owner adds to it.
	leaves leafSpace
	// gaps is by partition. Only the oldest memtable has any, so each release drops them all.
	gaps map[string][]Gap
	// spills has the records that hold a spilled value, or did.
	spills    []arena.Ref
	deadlines deadlines

	spillSize, cutsSize, groupsSize int64
	// deadSize counts its replaced records. Only the owner uses it.
	deadSize int64
}

// group lists the records of one space and partition. A key whose value outgrew its record has several.
type group struct {
	prefix string
	refs   arena.List
	added  added
}

// Estimates of what the bookkeeping takes on the Go heap.
const (
	groupOverhead = 184
	refOverhead   = 16
	cutOverhead   = 256
)

// cutWeight makes cuts count for more than they take. They live on the heap, beside the
// tables' own memory rather than in it, and their flush makes several more copies of each.
const cutWeight = 4

func newMemtable(p *arena.Pool, after wire.Version) *Memtable {
	return &Memtable{pool: p, after: after, leaves: leafSpace{pool: p}}
}

func (g *Memtable) size() int64 {
	return g.log.Size() + g.leaves.log.Size() + g.spillSize + g.cutsSize + g.groupsSize
}

func (g *Memtable) add(k *Key, v *wire.Value, local wire.Version) (arena.Ref, *record) {
	ref, r := appendRecord(g.pool, &g.log, k, v, local)
	prefix := r.key()[:keyHeader+len(k.Partition)]
	if g.last == nil || g.last.prefix != string(prefix) {
		if g.last = g.groups[string(prefix)]; g.last == nil {
			if g.groups == nil {
				g.groups = map[string]*group{}
			}
			g.last = &group{prefix: string(prefix)}
			g.groups[g.last.prefix] = g.last
			g.groupsSize += groupOverhead + int64(len(prefix))
		}
	}
	g.last.refs.Append(g.pool, &g.leaves.log, ref)
	g.noteSpill(ref, r)
	g.hasOldVersions = g.hasOldVersions || (local <= g.after && k.Space == Data)
	return ref, r
}

// noteSpill follows each value that is stored in one of the memtable's records.
func (g *Memtable) noteSpill(ref arena.Ref, r *record) {
	if r.kind() == spilled {
		g.spills = append(g.spills, ref)
		g.spillSize += r.spillSize()
		g.groupsSize += refOverhead
	}
}

func (g *Memtable) addCut(partition, prefix []byte, version wire.Version) {
	g.cuts.Add(partition, prefix, version)
	g.cutsSize += cutWeight * (cutOverhead + 2*int64(len(partition)+len(prefix)))
}

// DeletedPrefixes returns the stored form of the memtable's cuts, in order, none inside another.
func (g *Memtable) DeletedPrefixes() [][]byte {
	var all, outer [][]byte
	for partition, cuts := range g.cuts.partitions {
		for c := range cuts.all {
			all = append(all, AppendStored(nil, Data, []byte(partition), []byte(c.prefix)))
		}
	}
	slices.SortFunc(all, bytes.Compare)
	for _, prefix := range all {
		if len(outer) == 0 || !bytes.HasPrefix(prefix, outer[len(outer)-1]) {
			outer = append(outer, prefix)
		}
	}
	return outer
}

// Row is a change in a frozen memtable. It is valid until that is released.
type Row struct {
	pool   *arena.Pool
	record *record
}

// Key returns the stored form of the key.
func (r Row) Key() []byte { return r.record.key() }

// Length returns the length of a value of bytes, and zero for any other.
func (r Row) Length() int { return r.record.length() }

// Value sets v to the value, without its Bytes.
func (r Row) Value(v *wire.Value) {
	r.record.load(r.pool, false, v)
	v.Bytes = nil
}

// Bytes returns the bytes of a value that has some. It may put them in buffer, which it may grow.
func (r Row) Bytes(buffer *[]byte) []byte {
	if r.record.kind() != spilled {
		return r.record.body()[:r.Length()]
	}
	*buffer = r.record.gather(r.pool, *buffer)
	return *buffer
}

// Each visits the last value of each changed key in the order of the stored
// keys, leaving out those that the memtable's own cuts hide.
func (g *Memtable) Each(visit func(Row) error) error {
	order := orders.Take()
	defer func() { orders.Give(order) }()
	byPrefix := func(a, b *group) int { return strings.Compare(a.prefix, b.prefix) }
	for _, group := range slices.SortedFunc(maps.Values(g.groups), byPrefix) {
		var cuts *partitionCuts
		if Space(group.prefix[0]) == Data {
			cuts = g.cuts.partitions[group.prefix[keyHeader:]]
		}
		order = sortRecords(g.pool, slices.Grow(order[:0], group.refs.Len()), &group.refs)
		var previous []byte
		for i := range order {
			r := recordAt(g.pool, order[i].ref)
			if bytes.Equal(previous, r.key()) {
				continue
			}
			previous = r.key()
			if _, hidden := cuts.hiding(r.name(), r.local); hidden {
				continue
			}
			if err := visit(Row{g.pool, r}); err != nil {
				return err
			}
		}
	}
	return nil
}

// sortKey carries the bytes that decide most comparisons, so that a sort seldom visits a record.
type sortKey struct {
	hi, lo uint64
	ref    arena.Ref
}

var orders recycle.Lists[sortKey]

// sortRecords orders one group's records by name, the newest first among equals.
func sortRecords(p *arena.Pool, order []sortKey, refs *arena.List) []sortKey {
	// hi is set only to touch the record. Nothing here waits for it, so the processor loads many at once.
	refs.Each(p, func(ref arena.Ref) { order = append(order, sortKey{hi: uint64(recordAt(p, ref).keySize), ref: ref}) })
	shared := recordAt(p, order[0].ref).name()
	for _, k := range order {
		name, n := recordAt(p, k.ref).name(), 0
		for n < len(shared) && n < len(name) && name[n] == shared[n] {
			n++
		}
		shared = shared[:n]
	}
	for i, k := range order {
		order[i] = keyOf(recordAt(p, k.ref).name()[len(shared):], k.ref)
	}
	slices.SortFunc(order, func(a, b sortKey) int {
		if a.hi != b.hi {
			return cmp.Compare(a.hi, b.hi)
		}
		if a.lo != b.lo {
			return cmp.Compare(a.lo, b.lo)
		}
		x, y := recordAt(p, a.ref), recordAt(p, b.ref)
		return cmp.Or(bytes.Compare(x.key(), y.key()), cmp.Compare(y.local, x.local))
	})
	return order
}
