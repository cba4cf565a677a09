package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// The work of weighing is bounded, whatever the shard's size (journal/partitions.md).
const (
	// WalkRows is how many rows are counted from the shard's start, and again for single partitions, which each get at most PartitionRows.
	WalkRows      = 100_000
	PartitionRows = 5_000
	// sizeProbes is how many places are looked at among the rows, and among the large values.
	sizeProbes = 1024
	// A shard is flushed first if one part in unflushedPart of it is only in memory. That may take flushPatience.
	unflushedPart = 16
	flushPatience = 5 * time.Second
)

// Weigh returns the sizes of the named partitions, and of the most largest that it finds. In a large shard it finds
// those with over about a hundredth of the bytes, and a sample of the others. Any goroutine but the owner may call it.
func (s *Tenant) Weigh(ctx context.Context, named [][]byte, most int) (sizes []partitions.Size, err error) {
	if size, _ := s.Size(); s.Use.Dirty()*unflushedPart > size {
		flushing, cancel := context.WithTimeout(ctx, flushPatience)
		_ = s.AwaitFlush(flushing) // the sizes are then a little old
		cancel()
	}
	d := s.Database()
	if !d.Enter() {
		return nil, ErrGone
	}
	defer d.Leave()
	w := weighing{counted: map[string]int64{}, sampled: map[string]int64{}}
	if d.Disk != nil {
		if err := w.run(ctx, d, named); err != nil {
			return nil, err
		}
	}
	for _, partition := range w.wanted(named, most) {
		bytes, counted := w.counted[partition]
		if !counted {
			bytes = w.sampled[partition]
		}
		sizes = append(sizes, partitions.Size{Partition: []byte(partition), Bytes: bytes, Estimated: !counted && !w.complete})
	}
	return sizes, nil
}

// weighing has bytes by partition. No partition is in both maps once it has run.
type weighing struct {
	counted, sampled map[string]int64
	// complete says that every row was counted.
	complete bool
}

func (w *weighing) run(ctx context.Context, d *Database, named [][]byte) (err error) {
	if _, w.complete, err = w.count(d.Disk, nil, WalkRows); w.complete || err != nil {
		return err
	}
	add := func(stored []byte, bytes int64) {
		if partition, _, ok := rows.SplitStored(stored); ok {
			w.sampled[string(partition)] += bytes
		}
	}
	start, end := Selection{KeysOnly: true}.bounds()
	floors := maps.Clone(w.sampled)
	clear(w.sampled)
	if err := cmp.Or(d.Disk.SampleLive(start, end, sizeProbes, add), packs.SampleLive(ctx, d.Disk, d.latest, sizeProbes, add)); err != nil {
		return err
	}
	for partition, bytes := range floors {
		w.sampled[partition] = max(w.sampled[partition], bytes)
	}
	maps.DeleteFunc(w.sampled, func(partition string, _ int64) bool { _, counted := w.counted[partition]; return counted })
	// One hit on a tiny partition stands for a thousandth of the shard, so those that were sampled are counted if that is quick.
	left := WalkRows
	for _, partition := range slices.Concat(w.wanted(named, 0), largest(w.sampled, len(w.sampled))) {
		if _, counted := w.counted[partition]; !counted && left > 0 {
			passed, _, err := w.count(d.Disk, []byte(partition), PartitionRows)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			left -= passed
		}
	}
	return nil
}

// count walks at most so many rows of a partition, or with nil of the shard. The
// partitions that it passes whole are counted, and one that it ends in is known to be no smaller.
func (w *weighing) count(db *disk.DB, only []byte, mostRows int) (passed int, whole bool, err error) {
	current, bytes := string(only), int64(0)
	finish := func() {
		if current != "" {
			w.counted[current] = bytes
			delete(w.sampled, current)
		}
	}
	start, end := Selection{KeysOnly: true, Partition: only}.bounds()
	err = db.Read(func(r *disk.Reader) error {
		return r.Scan(start, end, func(stored, value []byte) (bool, error) {
			partition, key, ok := rows.SplitStored(stored)
			if !ok {
				return false, record.Corrupt("a stored row")
			}
			if string(partition) != current {
				finish()
				current, bytes = string(partition), 0
			}
			size, err := contentSize(value)
			bytes += int64(len(key) + size)
			passed++
			return passed <= mostRows, err
		})
	})
	if whole = passed <= mostRows; whole {
		finish()
	} else {
		w.sampled[current] = max(w.sampled[current], bytes)
	}
	return passed, whole, err
}

// wanted returns the named partitions and the most largest, each once.
func (w *weighing) wanted(named [][]byte, most int) []string {
	all := maps.Clone(w.sampled)
	maps.Copy(all, w.counted)
	names := largest(all, most)
	for _, partition := range named {
		names = append(names, string(partition))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func largest(sizes map[string]int64, most int) []string {
	names := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a, b)) })
	return names[:min(len(names), most)]
}

// contentSize returns the length of a stored row's value. A counter has eight bytes.
func contentSize(stored []byte) (int, error) {
	if packs.IsPointer(stored) {
		var p packs.Pointer
		err := p.Decode(stored)
		return p.Size, err
	}
	var v wire.Value
	if err := record.DecodeValue(stored, &v); err != nil || v.Kind != wire.Counter {
		return len(v.Bytes), err
	}
	return 8, nil
}

// SomePartitions returns up to limit of the partitions that have keys on disk, and fewer
// if it cannot read them. Any goroutine but the owner may call it.
func (s *Tenant) SomePartitions(limit int) (partitions [][]byte) {
	d := s.Database()
	if !d.Enter() {
		return nil
	}
	defer d.Leave()
	if d.Disk == nil {
		return nil
	}
	start, end := Selection{KeysOnly: true}.bounds()
	for found := true; found && len(partitions) < limit; {
		found = false
		_ = d.Disk.Read(func(r *disk.Reader) error {
			return r.Scan(start, end, func(key, _ []byte) (bool, error) {
				if name, _, _ := rows.SplitStored(key); len(name) > 0 {
					partitions, found = append(partitions, slices.Clone(name)), true
				}
				return false, nil
			})
		})
		if found {
			start = wire.PrefixEnd(rows.AppendStored(nil, rows.Data, partitions[len(partitions)-1], nil))
		}
	}
	return partitions
}
