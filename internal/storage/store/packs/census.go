package packs

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
)

const (
	// deadProbes is how many of a full pack's probes find a dead value when its waste is at the limit. So a tighter limit takes more probes.
	deadProbes = 4
	// A smaller pack gets fewer, but at least as many as one of this size.
	smallPack = FullPack * 3 / 8
	// lookUpCost is how many bytes of copying the look-up of a row counts as.
	lookUpCost = 2 << 10
)

// census is a database's packs, in order, with what is known of each.
type census struct {
	db     *disk.DB
	latest *Latest
	keeps  func(name []byte) bool
	probes int
	// wanted is the size that packs should have.
	wanted int64
	packs  []pack
	usage  []usage
}

type pack struct {
	first, last []byte
	fileSize    int64
	// live has a few of the live ones, each with the size that it stands for. A list of all would grow with the database.
	live []item
}

func takeCensus(ctx context.Context, db *disk.DB, latest *Latest, wasteInLive int64, through wire.Version, keeps func(name []byte) bool) (*census, error) {
	tables, err := packsBetween(db, 0, through)
	if err != nil {
		return nil, err
	}
	n := &census{db: db, latest: latest, keeps: keeps, probes: deadProbes * int(wasteInLive+1), packs: make([]pack, len(tables)), usage: make([]usage, len(tables))}
	n.wanted = latest.shared.wantedPack()
	for i, table := range tables {
		n.packs[i] = pack{first: table.First, last: table.Last, fileSize: table.Size}
		if _, err := n.survey(ctx, i, false); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// packsBetween lists those whose last values have versions from first to last.
func packsBetween(db *disk.DB, first, last wire.Version) ([]disk.Table, error) {
	tables, err := listPacks(db)
	return slices.DeleteFunc(tables, func(t disk.Table) bool {
		s, _, _, err := splitName(t.Last)
		return err == nil && (s.version < first || s.version > last)
	}), err
}

// sample divides the values' bytes into count steps, and returns the value at a random place in each, with the size
// that it stands for. Even steps could fall in with a pattern among the dead ones.
func sample(items []item, count int) (chosen []item) {
	step := int(sizeOf(items))/count + 1
	start, end, probe := 0, 0, rand.IntN(step)
	for _, v := range items {
		size := 0
		for end += v.size; probe < end; probe = start + rand.IntN(step) {
			start, size = start+step, size+step
		}
		if size > 0 {
			chosen = append(chosen, item{bytes.Clone(v.name), size})
		}
	}
	return chosen
}

// unlisted estimates the bytes of a pack that belong to none of its values. A draft has some, where a value died before its flush.
func unlisted(fileSize int64, items []item) int64 {
	// A name stands in its block, in the index and in the list.
	const copiesOfName, perValue, perFile = 3, 64, 8 << 10
	fileSize -= perFile
	for _, v := range items {
		fileSize -= int64(v.size + copiesOfName*len(v.name) + perValue)
	}
	return max(fileSize, 0)
}

// clean looks up every value of some packs, and rewrites them unless their probes promised much more waste than they have.
func (n *census) clean(ctx context.Context, from, to int, shared *Shared) error {
	promised := wasteShare(n.usage[from:to])
	var kept []item
	for i := from; i < to; i++ {
		live, err := n.survey(ctx, i, true)
		if err != nil {
			return err
		}
		kept = append(kept, live...)
	}
	if wasteShare(n.usage[from:to]) < promised*3/4 {
		return nil
	}
	_, waste := total(n.usage[from:to])
	err := n.rewrite(ctx, from, to, kept, shared.class)
	if err == nil {
		shared.brake.freed(waste)
	}
	return err
}

// survey looks up all values of a pack, or a sample, and returns those that are alive.
func (n *census) survey(ctx context.Context, i int, all bool) ([]item, error) {
	p := &n.packs[i]
	items, err := readList(n.db, p.first, p.last)
	if err != nil {
		return nil, err
	}
	u := usage{dead: unlisted(p.fileSize, items), short: n.wanted - p.fileSize}
	if !all {
		items = sample(items, n.probes*int(min(max(p.fileSize, smallPack), FullPack))/FullPack)
	}
	live, err := keepLive(ctx, n.db, n.latest, items, n.keeps)
	u.live = sizeOf(live)
	u.dead += sizeOf(items) - u.live
	n.usage[i], p.live = u, n.fewOf(live)
	return live, err
}

// fewOf returns one pack's part of the witnesses.
func (n *census) fewOf(live []item) []item { return sample(live, witnesses/len(n.packs)+1) }

// keepLive returns the items whose rows still point to them, and those that keeps wants.
// That is asked after the row, so it knows of the batch that has changed it.
func keepLive(ctx context.Context, db *disk.DB, latest *Latest, items []item, keeps func(name []byte) bool) (kept []item, err error) {
	job := latest.shared.class.NewJob(ctx)
	err = db.Read(func(r *disk.Reader) error {
		for _, v := range items {
			live, known := latest.isLive(v.name)
			if !known {
				live, err = isLive(r, v.name)
				if err = cmp.Or(err, job.Spend(lookUpCost)); err != nil {
					return err
				}
			}
			if live || keeps(v.name) {
				// A name would keep its whole list in memory.
				kept = append(kept, item{bytes.Clone(v.name), v.size})
			}
		}
		return ctx.Err()
	})
	return kept, err
}

func sizeOf(items []item) (size int64) {
	for _, v := range items {
		size += int64(v.size)
	}
	return size
}

func liveIn(packs []pack) (live []item) {
	for _, p := range packs {
		live = append(live, p.live...)
	}
	return live
}

// rewrite replaces packs with one of their live values, atomically.
func (n *census) rewrite(ctx context.Context, from, to int, kept []item, class *background.Class) error {
	end := append(slices.Clone(n.packs[to-1].last), 0)
	err := n.db.Replace(ctx, n.packs[from].first, end, class, func(batch *disk.Batch) error {
		return n.db.Read(func(r *disk.Reader) error { return writePacks(batch, stored(r, kept)) })
	})
	if len(kept) == 0 {
		n.packs, n.usage = slices.Delete(n.packs, from, to), slices.Delete(n.usage, from, to)
		return err
	}
	merged := pack{kept[0].name, listKey(kept[len(kept)-1].name), 0, n.fewOf(kept)}
	n.packs = slices.Replace(n.packs, from, to, merged)
	n.usage = slices.Replace(n.usage, from, to, usage{live: sizeOf(kept), short: n.wanted - sizeOf(kept)})
	return err
}

// stored returns the items as values that r reads.
func stored(r *disk.Reader, items []item) []pending {
	values := make([]pending, len(items))
	for i, v := range items {
		values[i] = pending{item: v, read: func(*[]byte) ([]byte, error) {
			content, err := r.Get(v.name)
			if err == nil && len(content) != v.size {
				err = malformed("a large value")
			}
			return content, err
		}}
	}
	return values
}
