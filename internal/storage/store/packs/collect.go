package packs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/store/disk"
)

const (
	// Packs are rewritten while their waste is over this part of their live bytes.
	wasteInLive = 3
	// On a disk that is nearly full, space is worth more copying.
	crampedWasteInLive = 16
	// A census is updated once the bytes that were added since are this part of the waste allowed, and taken anew once as many have died unseen.
	changeInWaste = 8
	// mostGrown is when it is updated at the latest, so that Latest still has the rows of those bytes.
	mostGrown = 16 * FullPack
	// witnesses is how many live values a census remembers, to tell how many have died since.
	witnesses = 128
	// lookEvery is how often an idle collector looks whether the disk has become nearly full.
	lookEvery = 10 * time.Second
)

// Collector gives back the space of one database's dead values.
//
// A write does not read what it replaces, and a prefix is deleted without a
// look at its rows, so nothing records which values die. A census instead
// estimates that from a few values of each pack, which costs the same whatever
// their size and however they died. Only the packs that it points to are then checked whole.
//
// Most values die because their rows are given new ones, and Latest knows of that. So the census is
// kept, and updated without a read of the old packs. After a flush, a few values of the whole
// database tell whether so many have died in other ways that it must be taken anew.
type Collector struct {
	db      *disk.DB
	latest  *Latest
	shared  *Shared
	changed wake.Flag
	// grown is the bytes of packs added since the last census.
	grown atomic.Int64
	kept  atomic.Pointer[Kept]

	// collecting is held from a census to the last rewrite that relies on it, and guards what follows.
	collecting sync.Mutex
	// live, debt, copying and keptBytes are this database's parts of those in shared.
	live, debt, copying, keptBytes int64
	// census is nil if the next has to be taken anew. wasteInLive is the limit that it was taken for.
	census      *census
	wasteInLive int64
	// witnesses passed for live at its last update.
	witnesses []item
	// through is the version above which it left packs out.
	through wire.Version
}

// NewCollector returns a collector that has yet to Run.
func NewCollector(db *disk.DB, latest *Latest, kept Kept) *Collector {
	c := &Collector{db: db, latest: latest, shared: latest.shared, changed: wake.New()}
	c.Keep(kept)
	return c
}

// Changed says that rows have changed on disk, and how many bytes of packs came with them.
func (c *Collector) Changed(added int64) {
	if added > 0 {
		c.grown.Add(added + fileWaste)
	}
	c.changed.Raise()
}

// Kept says which values stay for the change feed, although they are dead.
type Kept struct {
	// Above is the version after which all do.
	Above wire.Version
	// Also, unless it is nil, picks earlier ones by their stored keys and versions.
	Also func(row []byte, version wire.Version) bool
}

// Has takes a key that Name has given.
func (k Kept) Has(name []byte) bool {
	s, row, _, err := splitName(name)
	return err == nil && (s.version > k.Above || k.Also != nil && s.serial == 0 && k.Also(row, s.version))
}

// Keep must come before the batch that stores those values, or that leaves them dead.
func (c *Collector) Keep(kept Kept) { c.kept.Store(&kept) }

func (c *Collector) keptAbove() wire.Version { return c.kept.Load().Above }

func (c *Collector) keeps(name []byte) bool { return c.kept.Load().Has(name) }

// released returns the bytes of the packs that the last census had to leave out, and the next need not.
func (c *Collector) released() (int64, error) {
	if c.keptAbove() <= c.through {
		return 0, nil
	}
	tables, err := packsBetween(c.db, c.through+1, c.keptAbove())
	return bytesOf(tables), err
}

// Run collects until ctx ends or the database fails.
func (c *Collector) Run(ctx context.Context) error {
	defer c.leave()
	for ticks := time.Tick(lookEvery); ; {
		flushed := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		case <-c.changed:
			flushed = true
		}
		due, err := c.due(ctx, flushed)
		if due && err == nil {
			err = c.collect(ctx)
		}
		if err == nil {
			err = c.joinKept(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (c *Collector) limit() int64 {
	if c.db.Cramped() {
		return crampedWasteInLive
	}
	return wasteInLive
}

func (c *Collector) due(ctx context.Context, flushed bool) (bool, error) {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	if c.census == nil || c.limit() > c.wasteInLive || c.outdatedBy(0) {
		return true, nil
	}
	if !flushed {
		return false, nil
	}
	released, err := c.released()
	if err != nil {
		return false, err
	}
	died, err := c.died(ctx)
	return c.outdatedBy(released + died), err
}

// died estimates the bytes that passed for live at the last update, and are not.
func (c *Collector) died(ctx context.Context) (int64, error) {
	alive, err := keepLive(ctx, c.db, c.latest, c.witnesses, c.keeps)
	return sizeOf(c.witnesses) - sizeOf(alive), err
}

// tolerance is the bytes by which the census may be wrong.
func (c *Collector) tolerance() int64 { return c.live / c.limit() / changeInWaste }

// outdatedBy reports whether the census needs an update, if so many bytes have died since the last.
func (c *Collector) outdatedBy(died int64) bool {
	grown := c.grown.Load()
	return grown+died > c.tolerance() || grown > mostGrown
}

// Collect takes a new census, and rewrites packs until their waste is within the limit.
func (c *Collector) Collect(ctx context.Context) error {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	c.census = nil
	return c.collectLocked(ctx)
}

func (c *Collector) collect(ctx context.Context) error {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	return c.collectLocked(ctx)
}

func (c *Collector) collectLocked(ctx context.Context) (err error) {
	for done := false; !done && err == nil; {
		if err = c.shared.withMemory(ctx, mostMemory, func() error { return c.count(ctx) }); err == nil {
			done, err = c.act(ctx, c.census)
		}
	}
	if err != nil {
		c.census = nil
	}
	return err
}

// count updates the census, or takes it anew if it has missed too many deaths. That reads every pack,
// so it waits while there is more known to collect than it would find: nothing is collected meanwhile.
func (c *Collector) count(ctx context.Context) error {
	c.grown.Store(0)
	c.through = c.keptAbove()
	if c.census != nil && c.limit() <= c.wasteInLive {
		if err := c.census.update(ctx, c.through); err != nil {
			return err
		}
		c.witnesses = c.census.witnesses()
		live, waste := total(c.census.usage)
		if unseen, err := c.died(ctx); err != nil || unseen <= max(c.tolerance(), waste-live/c.limit()) {
			return err
		}
	}
	c.wasteInLive = c.limit()
	c.census = newCensus(c.db, c.latest, c.wasteInLive, c.keeps)
	return c.census.update(ctx, c.through)
}

// act stops early if flushes have outdated the census, whose debt would set too slow a pace.
func (c *Collector) act(ctx context.Context, n *census) (done bool, err error) {
	for {
		live, waste := total(n.usage)
		limit, from, to := c.limit(), 0, 0
		if waste > live/limit {
			from, to = choose(n.usage)
		}
		if from == to {
			c.enter(live, 0, 0)
			c.witnesses = n.witnesses()
			// What has died unseen may have waited for the debt.
			died, err := c.died(ctx)
			return died <= c.tolerance(), err
		}
		debt := waste - live/limit
		c.enter(live, debt, copyingFor(debt, n.usage[from:to]))
		clean := func() error { return n.clean(ctx, from, to, c.shared) }
		if err := c.shared.withMemory(ctx, n.memoryToClean(from, to), clean); err != nil || c.outdatedBy(0) {
			return false, err
		}
	}
}

func (c *Collector) enter(live, debt, copying int64) {
	c.shared.live.Add(live - c.live)
	c.shared.debt.Add(debt - c.debt)
	c.shared.copying.Add(copying - c.copying)
	c.live, c.debt, c.copying = live, debt, copying
}

// leave also has the next Run begin with a census.
func (c *Collector) leave() {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	c.enter(0, 0, 0)
	c.enterKept(0)
	c.census = nil
}
