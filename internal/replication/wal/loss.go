package wal

import "example.com/catena/internal/base/cluster"

// Loss is a span of entries that the log held, and could not read back.
type Loss struct {
	cluster.Span
	Cause error
}

// Losses returns those since its last call. They count towards Floor, so a
// later Open needs no verdict on the whole log.
func (s *Shard) Losses() (losses []Loss) {
	if !s.hasLosses.Load() {
		return nil
	}
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.hasLosses.Store(false)
	losses, s.losses = s.losses, nil
	return losses
}

// loseLocked drops the entries of a run whose read has failed. Those that have
// moved since were read from a file that was being recycled, and are not lost.
func (s *Shard) loseLocked(failed run, cause error) {
	for _, r := range s.index.within(failed.Span) {
		if r.file != failed.file || r.epoch != failed.epoch {
			continue
		}
		next := s.holdings
		next.index = s.index.within(from(0))
		next.lose(r.Span)
		s.replaceLocked(next)
		s.losses = append(s.losses, Loss{r.Span, cause})
		s.hasLosses.Store(true)
		s.noteLocked(kindLoss, appendSpan(nil, r.Span))
	}
}

// lose leaves it to the database to have the entries in span.
func (h *holdings) lose(span cluster.Span) {
	for _, r := range h.index.within(span) {
		if r.file.scarred = true; r.table != nil {
			r.table.scarred = true
		}
	}
	h.index.cut(span)
	h.reach = max(h.reach, span.Last)
}
