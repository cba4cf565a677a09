package packs

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
)

const (
	// Packs are rewritten while their waste is over this part of their live bytes.
	wasteInLive = 3
	// On a disk that is nearly full, space is worth more copying.
	crampedWasteInLive = 16
	// A census follows a flush after censusDelay, or once the packs have grown by this part.
	growthInCensus = 32
	censusDelay    = 20 * time.Second
	// probes is how many of a pack's values a census looks up.
	probes = 16
)

// Collector gives back the space of one database's dead values.
//
// A write does not read what it replaces, and a prefix is deleted without a
// look at its rows, so nothing records which values die. A census instead
// estimates that from a few values of each pack, which costs the same whatever
// their size and however they died. Only the packs that it points to are then checked whole.
type Collector struct {
	db      *disk.DB
	changed wake.Flag
	// grown is the bytes of packs added since the last census.
	grown atomic.Int64

	// collecting is held from a census to the last rewrite that relies on it, and guards what follows.
	collecting sync.Mutex
	// live and debt are this database's parts of the ledger's.
	live, debt int64
	ledger     *Ledger
}

// NewCollector returns a collector that has yet to Run.
func NewCollector(db *disk.DB, ledger *Ledger) *Collector {
	return &Collector{db: db, changed: wake.New(), ledger: ledger}
}

// Changed says that rows have changed on disk, and how many bytes of packs came with them.
func (c *Collector) Changed(added int64) {
	c.grown.Add(added)
	c.changed.Raise()
}

func (c *Collector) enter(live, debt int64) {
	c.ledger.live.Add(live - c.live)
	c.ledger.debt.Add(debt - c.debt)
	c.live, c.debt = live, debt
}

func (c *Collector) leave() {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	c.enter(0, 0)
}

// Run collects until ctx ends or the database fails.
func (c *Collector) Run(ctx context.Context) error {
	defer c.leave()
	var size int64
	// Nothing is known of what an earlier run left.
	delayed := time.After(censusDelay)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-delayed:
		case <-c.changed:
			if delayed == nil {
				delayed = time.After(censusDelay)
			}
			if c.grown.Load() <= size/growthInCensus {
				continue
			}
		}
		c.grown.Store(0)
		var err error
		if size, err = c.Collect(ctx); err != nil {
			return err
		}
		delayed = nil
	}
}

// census is a database's packs, in order, with what is known of each.
type census struct {
	db    *disk.DB
	packs []pack
	usage []usage
}

type pack struct {
	first, last []byte
	fileSize    int64
	// checked says that every value was looked up, and live lists those that were alive.
	checked bool
	live    []item
}

// Collect takes one census and acts on it. It returns the live bytes.
func (c *Collector) Collect(ctx context.Context) (int64, error) {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	n, err := takeCensus(ctx, c.db)
	for err == nil {
		live, waste := total(n.usage)
		allowed, from, to := live/wasteInLive, 0, 0
		if c.db.Cramped() {
			allowed = live / crampedWasteInLive
		}
		if waste > allowed {
			from, to = choose(n.usage)
		}
		if from == to {
			c.enter(live, 0)
			return live, nil
		}
		c.enter(live, waste-allowed)
		if slices.ContainsFunc(n.packs[from:to], func(p pack) bool { return !p.checked }) {
			err = n.check(ctx, from, to)
		} else {
			err = n.rewrite(ctx, from, to, c.ledger.class)
		}
	}
	return 0, err
}

func takeCensus(ctx context.Context, db *disk.DB) (*census, error) {
	tables, err := listPacks(db)
	if err != nil {
		return nil, err
	}
	n := &census{db: db, packs: make([]pack, len(tables)), usage: make([]usage, len(tables))}
	for i, table := range tables {
		n.packs[i] = pack{first: table.First, last: table.Last, fileSize: table.Size}
		if err := n.survey(ctx, i, sample); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// sample returns values at even steps through the bytes of a pack, each with the size that it stands for.
func sample(items []item) (chosen []item) {
	var size int
	for _, v := range items {
		size += v.size
	}
	step := size/probes + 1
	ahead := rand.IntN(step)
	for _, v := range items {
		if ahead -= v.size; ahead < 0 {
			steps := (step - 1 - ahead) / step
			chosen, ahead = append(chosen, item{v.name, steps * step}), ahead+steps*step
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

// check looks up every value of some packs.
func (n *census) check(ctx context.Context, from, to int) error {
	for i := from; i < to; i++ {
		if n.packs[i].checked {
			continue
		}
		if err := n.survey(ctx, i, nil); err != nil {
			return err
		}
	}
	return nil
}

// survey looks up the values of a pack that pick returns, or all if it is nil.
func (n *census) survey(ctx context.Context, i int, pick func([]item) []item) error {
	p := &n.packs[i]
	items, err := readList(n.db, p.first, p.last)
	if err != nil {
		return err
	}
	last, _, _, err := splitName(p.last)
	if err != nil {
		return err
	}
	u := usage{newest: last.version, dead: unlisted(p.fileSize, items)}
	if p.checked = pick == nil; !p.checked {
		items = pick(items)
	}
	err = n.db.Read(func(r *disk.Reader) error {
		for _, v := range items {
			live, err := isLive(r, v.name)
			switch {
			case err != nil:
				return err
			case !live:
				u.dead += int64(v.size)
			case p.checked:
				p.live = append(p.live, v)
				fallthrough
			default:
				u.live += int64(v.size)
			}
			runtime.Gosched()
		}
		return ctx.Err()
	})
	n.usage[i] = u
	return err
}

// rewrite replaces checked packs with one of their live values, atomically.
func (n *census) rewrite(ctx context.Context, from, to int, class *background.Class) error {
	var kept []item
	for _, p := range n.packs[from:to] {
		kept = append(kept, p.live...)
	}
	end := append(slices.Clone(n.packs[to-1].last), 0)
	err := n.db.Replace(ctx, n.packs[from].first, end, class, func(batch *disk.Batch) error {
		return n.db.Read(func(r *disk.Reader) error { return writePacks(batch, stored(r, kept)) })
	})
	if len(kept) == 0 {
		n.packs, n.usage = slices.Delete(n.packs, from, to), slices.Delete(n.usage, from, to)
		return err
	}
	live, _ := total(n.usage[from:to])
	merged := pack{kept[0].name, listKey(kept[len(kept)-1].name), 0, true, kept}
	n.packs = slices.Replace(n.packs, from, to, merged)
	n.usage = slices.Replace(n.usage, from, to, usage{live: live, newest: n.usage[to-1].newest})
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
