package store

import "example.com/catena/internal/storage/store/engine"

// Flush has all that is applied written after the other shards that have asked. Shards
// that ask together so drift apart, and the disk sees an even stream.
func (s *Shard) Flush() {
	if s.usable() && s.frozenAt != s.applied.Position {
		s.Database().FlushSoon()
	}
}

// flushNow does not wait for other shards. If a flush is running, the next starts when it has ended.
func (s *Shard) flushNow() {
	if !s.usable() {
		return
	}
	if s.frozen > s.flushed || !s.latches.mayFreeze() {
		s.Use.FlushWanted.Store(s.frozenAt != s.applied.Position)
		return
	}
	s.freeze()
}

// freeze ends the active memtable and queues its flush.
func (s *Shard) freeze() {
	defer s.Use.FlushWanted.Store(false)
	if s.frozenAt == s.applied.Position {
		return
	}
	s.latches.breakIf((*longCall).defers)
	d := s.Database()
	g := &engine.Memtable{Rows: s.rows.Freeze(s.applied.Version), IDs: s.ids.Freeze(), Meta: s.applied, Swept: s.expiries.swept, Tail: d.Tail, Feed: d.Tail.Freeze()}
	s.expiries.swept, g.Meta.Pending = 0, s.pending.Append(nil)
	s.frozen++
	s.frozenAt = s.applied.Position
	s.measure()
	d.EnqueueFlush(g)
}

// Outline describes the applied state.
func (s *Shard) Outline() engine.Outline {
	m := &s.applied
	return engine.Outline{Summary: engine.Summary{Position: m.Position, Carried: m.Carried()}, Access: s.Access(), Switches: m.Origin.Switches, Owners: s.ownersIn(m), Pending: s.pending.Append(nil)}
}

// Capture keeps the applied state. It returns at once: the flush and the
// checkpoint follow in the background, ahead of any later flush.
func (s *Shard) Capture() *engine.Capture {
	outline := s.Outline()
	s.freeze()
	return s.EnqueueCapture(outline)
}

// keepCut returns at once: the flush and the checkpoint follow in the background, ahead of any later flush.
func (s *Shard) keepCut(name string) {
	if s.env.Cuts() != nil {
		at := s.applied.Position
		s.freeze()
		s.EnqueueCut(name, at)
	}
}

// FlushIfNear flushes at once if that would soon be asked for anyway, by the memory or by the log. It is called where a draft has
// just ended. At any other time a flush cuts off the rest of one, and the log's syncs wait while the disk discards those blocks.
func (s *Shard) FlushIfNear(logNear bool) {
	if s.frozen == s.flushed && (logNear || s.FlushIsNear()) {
		s.flushNow()
	}
}
