package packs

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
)

const (
	// deadProbes is how many of a full pack's probes find a dead value when its waste is at the limit. So a tighter limit takes more probes.
	deadProbes = 4
	// A smaller pack gets fewer, but at least as many as one of this size.
	smallPack = FullPack * 3 / 8
	// A database gets at least as many as leastProbed full packs, or chance could hide as much waste again as is allowed.
	leastProbed = 8
	// lookUpCost is how many bytes of copying the look-up of a row counts as.
	lookUpCost = 2 << 10
)

// census is a database's packs, in order, with what is known of each. It is only an estimate, on which no value is dropped.
type census struct {
	db     *disk.DB
	latest *Latest
	keeps  func(name []byte) bool
	probes int
	// wanted is the size that packs should have.
	wanted int64
	// updated is the highest shelf that Latest had at the last update.
	updated shelf
	packs   []pack
	usage   []usage
}

type pack struct {
	disk.Table
	// probes are a sample of the values that pass for live. A list of all would grow with the database.
	probes []probe
	// witnesses are a smaller one, with their names.
	witnesses []item
	// memory is about what it takes to rewrite the pack: its list, and a value in its block and in its new pack.
	memory int
}

// probe stands for so many bytes. It has only the hash of its row's key, which may be long.
type probe struct {
	row  uint64
	size int
}

func newCensus(db *disk.DB, latest *Latest, wasteInLive int64, keeps func(name []byte) bool) *census {
	return &census{db: db, latest: latest, keeps: keeps, probes: deadProbes * int(wasteInLive+1)}
}

// update surveys the packs that are new. Of the others it reads nothing, and takes those values for dead whose rows have been given later ones.
func (n *census) update(ctx context.Context, through wire.Version) error {
	tables, err := packsBetween(n.db, 0, through)
	if err != nil {
		return err
	}
	var replaced map[uint64]shelf
	replaced, n.updated = n.latest.since(n.updated)
	n.wanted = n.latest.shared.wantedPack()
	known, knownUsage := n.packs, n.usage
	n.packs, n.usage = make([]pack, len(tables)), make([]usage, len(tables))
	for i, table := range tables {
		j, found := slices.BinarySearchFunc(known, table.First, func(p pack, first []byte) int { return bytes.Compare(p.First, first) })
		if found {
			n.packs[i], n.usage[i] = known[j], knownUsage[j]
			n.usage[i].short = n.wanted - table.Size
			n.dropReplaced(i, replaced)
			continue
		}
		n.packs[i].Table = table
		if _, err := n.survey(ctx, i, false); err != nil {
			return err
		}
	}
	return nil
}

func (n *census) dropReplaced(i int, replaced map[uint64]shelf) {
	p, u := &n.packs[i], &n.usage[i]
	last, _, _, _ := splitName(p.Last) // the survey has read it
	dead := func(row uint64) bool { return replaced[row].compare(last) > 0 }
	p.witnesses = slices.DeleteFunc(p.witnesses, func(v item) bool { return dead(hashOfRow(v.name)) })
	before, after := 0, 0
	p.probes = slices.DeleteFunc(p.probes, func(v probe) bool {
		died := dead(v.row)
		if before += v.size; !died {
			after += v.size
		}
		return died
	})
	if after < before {
		died := u.live * int64(before-after) / int64(before)
		u.live, u.dead = u.live-died, u.dead+died
	}
}

func hashOfRow(name []byte) uint64 {
	_, row, _, _ := splitName(name) // a malformed name only spoils an estimate
	return xxh3.Hash(row)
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
	kept, err := n.surveyWhole(ctx, from, to)
	if err != nil || wasteShare(n.usage[from:to]) < promised*3/4 {
		return err
	}
	_, waste := total(n.usage[from:to])
	if err = n.rewrite(ctx, from, to, kept, shared.class); err == nil {
		shared.brake.freed(waste)
	}
	return err
}

// surveyWhole returns all live values of some packs.
func (n *census) surveyWhole(ctx context.Context, from, to int) (kept []item, _ error) {
	for i := from; i < to; i++ {
		live, err := n.survey(ctx, i, true)
		if err != nil {
			return nil, err
		}
		kept = append(kept, live...)
	}
	return kept, nil
}

// survey looks up all values of a pack, or a sample, and returns those that are alive.
func (n *census) survey(ctx context.Context, i int, all bool) ([]item, error) {
	p := &n.packs[i]
	items, err := readList(n.db, p.First, p.Last)
	if err != nil {
		return nil, err
	}
	p.memory = memoryFor(items)
	u := usage{dead: unlisted(p.Size, items), short: n.wanted - p.Size}
	if !all {
		items = sample(items, n.probesIn(p.Size))
	}
	live, err := keepLive(ctx, n.db, n.latest, items, n.keeps)
	u.live = sizeOf(live)
	u.dead += sizeOf(items) - u.live
	n.usage[i] = u
	n.remember(p, live)
	return live, err
}

func (n *census) probesIn(fileSize int64) int {
	return max(n.probes*int(min(max(fileSize, smallPack), FullPack))/FullPack, n.probes*leastProbed/len(n.packs))
}

// remember takes a pack's probes and witnesses from its live values, or from a sample of them.
func (n *census) remember(p *pack, live []item) {
	p.witnesses, p.probes = sample(live, witnesses/len(n.packs)+1), nil
	if count := n.probesIn(p.Size); len(live) > count {
		live = sample(live, count)
	}
	for _, v := range live {
		p.probes = append(p.probes, probe{hashOfRow(v.name), v.size})
	}
}

func memoryFor(items []item) int {
	// A name is in the list as it was read, among those that are kept, and in the new pack's index and list.
	const copiesOfName, perValue = 4, 128
	names, largest := 0, 0
	for _, v := range items {
		names, largest = names+copiesOfName*len(v.name)+perValue, max(largest, v.size)
	}
	return names + 2*largest
}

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

// witnesses returns a sample of all values that pass for live.
func (n *census) witnesses() []item {
	var all []item
	for _, p := range n.packs {
		all = append(all, p.witnesses...)
	}
	return sample(all, witnesses)
}

// memoryToClean is what clean needs for these packs.
func (n *census) memoryToClean(from, to int) (bytes int) {
	for _, p := range n.packs[from:to] {
		bytes += p.memory
	}
	return min(bytes, mostMemory)
}

// rewrite replaces packs with one of their live values, atomically. More than fit in one become several.
func (n *census) rewrite(ctx context.Context, from, to int, kept []item, class *background.Class) error {
	start, end := n.packs[from].First, append(slices.Clone(n.packs[to-1].Last), 0)
	err := n.db.Replace(ctx, start, end, class, func(batch *disk.Batch) error {
		return n.db.Read(func(r *disk.Reader) error { return writePacks(batch, stored(r, kept)) })
	})
	if err != nil {
		return err
	}
	tables, err := n.db.Tables(start, end)
	packs, usages := make([]pack, len(tables)), make([]usage, len(tables))
	for i, table := range tables {
		count := sort.Search(len(kept), func(j int) bool { return bytes.Compare(kept[j].name, table.Last) > 0 })
		packs[i], usages[i] = pack{Table: table, memory: memoryFor(kept[:count])}, usage{live: sizeOf(kept[:count]), short: n.wanted - table.Size}
		n.remember(&packs[i], kept[:count])
		kept = kept[count:]
	}
	n.packs, n.usage = slices.Replace(n.packs, from, to, packs...), slices.Replace(n.usage, from, to, usages...)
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
