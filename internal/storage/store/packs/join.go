package packs

import (
	"context"
	"math"

	"example.com/catena/internal/storage/store/disk"
)

// The census leaves out the packs whose values the feed keeps, since none of those can go yet. But each flush
// adds one, and the feed may keep them for days. So small ones are joined, by their sizes alone.
const leastJoined, mostJoined = 4, 64

// joinable returns the groups of adjacent packs that are worth making one of, and their bytes.
func joinable(packs []disk.Table, wanted int64) (groups [][]disk.Table, bytes int64) {
	for len(packs) >= leastJoined {
		var size, largest int64
		count := 0
		for _, p := range packs[:min(len(packs), mostJoined)] {
			if p.Size >= wanted || size+p.Size > min(leastJoined*wanted, FullPack) {
				break
			}
			count, size, largest = count+1, size+p.Size, max(largest, p.Size)
		}
		// No pack is rewritten unless that doubles it.
		if count < leastJoined || 2*largest > size {
			packs = packs[1:]
			continue
		}
		groups, bytes, packs = append(groups, packs[:count]), bytes+size, packs[count:]
	}
	return groups, bytes
}

// joinKept joins each pack at most once, so it cannot keep the collector from its census.
func (c *Collector) joinKept(ctx context.Context) (err error) {
	c.collecting.Lock()
	defer c.collecting.Unlock()
	var kept []disk.Table
	if above := max(c.through, c.keptAbove()); above < math.MaxUint64 {
		if kept, err = packsBetween(c.db, above+1, math.MaxUint64); err != nil {
			return err
		}
	}
	if c.enterKept(bytesOf(kept)); c.db.Cramped() {
		return nil
	}
	groups, copying := joinable(kept, max(c.shared.wantedPack(), fileWaste))
	c.enter(c.live, c.debt, copying)
	defer c.enter(c.live, c.debt, 0)
	for _, group := range groups {
		if err := c.join(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func (c *Collector) join(ctx context.Context, tables []disk.Table) error {
	n := newCensus(c.db, c.latest, wasteInLive, c.keeps)
	n.packs, n.usage = make([]pack, len(tables)), make([]usage, len(tables))
	var largest int64
	for i, table := range tables {
		n.packs[i].Table, largest = table, max(largest, table.Size)
	}
	// That is about what memoryFor would say of their lists, which are yet to be read.
	const listsInPack = 16
	return c.shared.withMemory(ctx, int(min(2*largest+bytesOf(tables)/listsInPack, mostMemory)), func() error {
		kept, err := n.surveyWhole(ctx, 0, len(tables))
		if err != nil {
			return err
		}
		return n.rewrite(ctx, 0, len(tables), kept, c.shared.class)
	})
}

func (c *Collector) enterKept(bytes int64) {
	c.shared.kept.Add(bytes - c.keptBytes)
	c.keptBytes = bytes
}

func bytesOf(packs []disk.Table) (bytes int64) {
	for _, p := range packs {
		bytes += p.Size
	}
	return bytes
}
