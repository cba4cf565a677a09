package wal

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/disk/blocks"
	"example.com/catena/internal/storage/store/packs"
)

// Values may be put in a draft ahead of their entry, as bare blocks. No ticket waits for that
// write, so the node's shards take turns with it, and a round queues behind little of it on the disk.
// An entry that comes too early makes it an ordinary extension, for which its ticket waits.

const (
	// turnPatience is that of such a write in the node's lane.
	turnPatience = 10 * time.Millisecond
	// aheadPiece is the most of it that the disk is given at once.
	aheadPiece = 128 << 10
)

// Ahead is values that have been written ahead.
type Ahead struct {
	draft     *draft
	extension *extension
	cavities  []cavity
}

// Synced reports whether they are durable. Until then their bytes must not change.
func (a *Ahead) Synced() bool { return a.extension.synced.Load() }

// WriteAhead puts values in a draft, or returns nil if none has room. The shard is notified once they are synced.
func (s *Shard) WriteAhead(values [][]byte) *Ahead {
	frames, size := make([]blocks.Frame, len(values)), uint32(0)
	for i, value := range values {
		frames[i] = blocks.NewBareFrame(value)
		size += uint32(frames[i].Size())
	}
	l := s.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil || l.backlogLocked() >= CrowdedAt {
		return nil
	}
	d := s.draftLocked(size)
	if d == nil {
		return nil
	}
	a := &Ahead{draft: d, extension: s.extendLocked(d, frames, size), cavities: make([]cavity, len(frames))}
	for i, frame := range frames {
		a.cavities[i] = cavity{draft: d.id, sum: frame.Sum(), Place: l.placeLocked(d, frame)}
	}
	return a
}

// Sent is a large value of an entry that has the same bytes as one which was written ahead.
type Sent struct {
	packs.Value
	In    *Ahead
	Index int
}

// AppendSent is Append for an entry with such values, which are in order. Its record only refers to them.
func (s *Shard) AppendSent(e cluster.Entry, values []Sent) chain.Ticket {
	r, held := scatter(s.id, e, values)
	if len(r.Payload) < leastLent {
		defer held.Release()
	}
	if t, ok := s.appendScattered(r, values); ok {
		return t
	}
	return s.Append(e)
}

func scatter(id cluster.ShardID, e cluster.Entry, values []Sent) (*record, *buffer.Buffer) {
	const mostForValue = 3*binary.MaxVarintLen32 + addressSize
	room := binary.MaxVarintLen32 + len(e.Payload)
	for _, v := range values {
		room += mostForValue - (v.End - v.Start)
	}
	b, held := buffer.New(room)
	b, at := appendNumbers(b, uint64(len(values))), 0
	for _, v := range values {
		c := v.In.cavities[v.Index]
		c.before, at = e.Payload[at:v.Start], v.End
		b = appendAddress(c.append(b), c.draft, c.Offset)
	}
	e.Payload = append(b, e.Payload[at:]...)
	return &record{kind: kindScattered, shard: id, Entry: e}, held
}

func (s *Shard) appendScattered(r *record, values []Sent) (_ chain.Ticket, ok bool) {
	l, sum := s.log, payloadSum(r.Payload)
	l.mu.Lock()
	defer l.mu.Unlock()
	gone := func(v Sent) bool { return !l.drafts.all[v.In.draft.id] }
	if l.err != nil || s.index.has(r.Position) || slices.ContainsFunc(values, gone) {
		return 0, false
	}
	for _, v := range values {
		s.awaitExtensionLocked(v.In.extension)
		l.filling.file.refer(v.In.draft.id, 0)
		d := v.In.draft
		d.values = append(d.values, draftedValue{packs.Drafted{Name: v.Name, Place: v.In.cavities[v.Index].Place}, r.Position})
	}
	ticket := s.appendLocked(r, sum)
	if len(l.drafts.unsynced) == 0 {
		l.markValuesLocked()
	}
	return ticket, true
}

// awaitTurn enters the node's lane. It returns nil instead while a ticket waits for the shard.
func (x *extender) awaitTurn() (leave func()) {
	s, l := x.shard, x.shard.log
	l.mu.Lock()
	select {
	case <-x.hurry:
	default:
	}
	awaited, made := slices.ContainsFunc(s.extensions, (*extension).awaited), s.extensions[0].made
	l.mu.Unlock()
	if awaited {
		return nil
	}
	return l.lane.Enter(made, turnPatience, x.hurry)
}
