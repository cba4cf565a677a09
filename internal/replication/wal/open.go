package wal

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

// start recovers what is on disk and begins a new segment, so that a torn end
// is never written to again. No goroutine runs yet. Nothing is removed before
// the new checkpoint, with the verdict in it, is durable.
func (l *Log) start(lastRun cluster.RunID) error {
	if err := durable.MakeDir(l.fs, l.dir); err != nil {
		return err
	}
	found, err := l.listFiles()
	if err != nil {
		return err
	}
	slices.SortFunc(found, func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(bit(a.spill), bit(b.spill)))
	})
	state, number, ended, err := l.recoverAll(found, lastRun)
	if err != nil {
		return err
	}
	state.dropIdleEnd()
	garbage := l.adopt(state, found)
	l.findProofs()

	size := min(uint32(l.firstSize), l.segmentSize)
	first, err := l.prepareSegment(number, size, nil)
	if err != nil {
		return err
	}
	l.filling = new(round)
	l.beginSegmentLocked(first)
	if err := l.writeNow(); err != nil {
		return err
	}
	if err := l.removeBookmarks(ended); err != nil {
		return err
	}
	if err := l.removeFiles(garbage, l.takeDeadDraftsLocked()...); err != nil {
		return err
	}
	spare, err := l.prepareSegment(number+1, size, nil)
	if err != nil {
		return err
	}
	l.offerSpareLocked(spare)
	if err := l.writeNow(); err != nil {
		return err
	}
	return l.openWitness()
}

func (l *Log) writeNow() error {
	if l.err != nil {
		return l.err
	}
	r, err := l.writeRound(new(round))
	if err == nil {
		l.finishLocked(r, nil)
	}
	return err
}

// adopt takes over a recovered state, and returns the files that it does not need.
func (l *Log) adopt(state *checkpoint, found []*file) []*file {
	l.damaged, l.damagedAtOpen = state.damaged, state.damaged
	var logged int64
	for _, f := range state.files {
		if !f.spill {
			f.base, logged = logged, logged+f.logged()
			l.segments = append(l.segments, f)
		}
	}
	for id, h := range state.shards {
		l.shardLocked(id).replaceLocked(*h)
	}
	l.others = l.neededSpillsLocked()
	needed := map[fileID]bool{}
	for _, f := range slices.Concat(l.segments, l.others) {
		needed[f.fileID] = true
	}
	return slices.DeleteFunc(found, func(f *file) bool {
		if !needed[f.fileID] && l.keepsLocked(f) {
			// The keeper removes it when the bookmark goes, and must not recycle it.
			f.scarred, needed[f.fileID], l.others = true, true, append(l.others, f)
		}
		return needed[f.fileID]
	})
}

// dropIdleEnd lets the new segment take the place of the last one, if no entry that is still held needs that. The new
// checkpoint has all else that it says. Otherwise each start that fails would leave a segment, and none would evict one.
func (c *checkpoint) dropIdleEnd() {
	last := len(c.files) - 1
	if c.damaged || last < 1 {
		return
	}
	for _, h := range c.shards {
		if slices.ContainsFunc(h.index, func(r run) bool { return r.needs(c.files[last]) }) {
			return
		}
	}
	c.files = c.files[:last]
}

func emptyState() *checkpoint { return &checkpoint{shards: map[cluster.ShardID]*holdings{}} }

// replay applies a record of f that changes a shard or the verdict.
func (c *checkpoint) replay(f *file, r *record) error {
	h := c.shards[r.shard]
	if h == nil {
		h = new(holdings)
		c.shards[r.shard] = h
	}
	d := newDecoder(r.Payload)
	switch r.kind {
	case kindHollow, kindScattered, kindSummedHollow:
		s, err := decodeShell(r)
		if err != nil {
			return err
		}
		for _, c := range s.cavities {
			f.refer(c.draft, c.Size)
		}
		fallthrough
	case kindEntry:
		// A segment has a second record of an entry only if the first could not be read.
		if !f.spill || !h.index.has(r.Position) {
			h.index.add(f, r)
		}
	case kindHistory:
		h.setHistory(d.history())
		return d.finish()
	case kindReach:
		h.reach = max(h.reach, cluster.Seq(d.Uvarint()))
		return d.finish()
	case kindErase:
		*h = h.erased()
	case kindDisown:
		h.disowned = d.bool()
		return d.finish()
	case kindMemo:
		h.memo = d.memo()
		return d.finish()
	case kindDrop:
		h.index.cut(d.span())
		return d.finish()
	case kindLoss:
		h.lose(d.span())
		return d.finish()
	case kindDamageFound, kindDamageForgotten:
		c.damaged = r.kind == kindDamageFound
	case kindTable, kindCheckpoint, kindSuccessor, kindMark:
	default:
		return fmt.Errorf("a record has the unknown kind %d", r.kind)
	}
	return nil
}
