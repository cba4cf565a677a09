package wal

import (
	"errors"

	"example.com/catena/internal/base/protocol/cluster"
)

// Loss is a span of entries that the log held, and could not read back.
type Loss struct {
	cluster.Span
	Cause error
}

func (l Loss) unread() bool { return errors.Is(l.Cause, errUnreadable) }

// Losses returns those since its last call. Damaged entries count towards Floor, so a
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

// sift reads a run again whose read has failed, in ever smaller parts, and returns the entries that fail even alone.
// So a bad entry takes no readable one with it, and an error that has passed takes none at all.
func (l *Log) sift(id cluster.ShardID, failed run) ([]Loss, error) {
	return l.siftTo(id, failed, func(cluster.Entry) bool { return true })
}

// siftTo also hands the other entries to visit, until that returns false.
func (l *Log) siftTo(id cluster.ShardID, failed run, visit func(cluster.Entry) bool) (losses []Loss, _ error) {
	for budget := chunkSize; failed.First <= failed.Last; {
		source := l.newReader(failed.file)
		read, _, err := readRun(source, id, failed, budget, nil, func(rec record) cluster.Entry { return rec.Entry })
		switch err = errors.Join(err, source.close()); {
		case err == nil:
			for _, e := range read {
				if !visit(e) {
					return nil, nil
				}
			}
			failed.First, budget = failed.First+cluster.Seq(len(read)), min(max(2*budget, headerSize), chunkSize)
		case !errors.Is(err, ErrDamaged):
			return nil, err
		case budget > 0:
			budget /= 16
		default:
			if n := len(losses); n == 0 || losses[n-1].Last+1 < failed.First || losses[n-1].unread() != errors.Is(err, errUnreadable) {
				losses = append(losses, Loss{cluster.Span{First: failed.First}, err})
			}
			losses[len(losses)-1].Last = failed.First
			failed.First++
		}
	}
	return losses, nil
}

// loseLocked drops the entries that sift has found in a run, or marks them if they were only unreadable.
// Those that have
// moved since were read from a file that was being recycled, and are not lost.
func (s *Shard) loseLocked(failed run, losses []Loss) {
	for _, loss := range losses {
		for _, r := range s.index.within(loss.Span) {
			if r.file != failed.file || r.epoch != failed.epoch {
				continue
			}
			if loss.unread() {
				r.unread = true
				r.scar()
				s.index.put(r)
				s.noteLocked(kindMark, nil) // its sync wakes the shard
			} else {
				s.dropLostLocked(r.Span)
			}
			s.losses = append(s.losses, Loss{r.Span, loss.Cause})
			s.hasLosses.Store(true)
		}
	}
}

func (s *Shard) dropLostLocked(span cluster.Span) {
	next := s.holdings
	next.index = s.index.within(from(0))
	next.lose(span)
	s.replaceLocked(next)
	s.noteLocked(kindLoss, appendSpan(nil, span))
}

func (t *track) scar() {
	if t.file.scarred = true; t.table != nil {
		t.table.scarred = true
	}
}

// lose leaves it to the database to have the entries in span.
func (h *holdings) lose(span cluster.Span) {
	for _, r := range h.index.within(span) {
		r.scar()
	}
	h.index.cut(span)
	h.reach = max(h.reach, span.Last)
}
