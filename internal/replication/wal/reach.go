package wal

import "example.com/catena/internal/base/protocol/cluster"

// Floor returns the highest entry that the shard's copy has had and the log
// lacks. A database that ends before it has lost entries, and the log cannot bring them back.
func (s *Shard) Floor() cluster.Seq {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	for _, span := range s.index.spans() {
		if span.First <= s.reach && s.reach <= span.Last {
			return max(span.First, 1) - 1
		}
	}
	return s.reach
}

// raiseReachLocked comes before the entries up to seq can be forgotten, so
// whatever record or checkpoint drops them is preceded by this one.
func (s *Shard) raiseReachLocked(seq cluster.Seq) {
	if seq > s.reach {
		s.reach = seq
		s.log.noteLocked(kindReach, s.id, appendNumbers(nil, uint64(seq)))
	}
}
