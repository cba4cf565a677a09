package wal

import "example.com/catena/internal/replication/chain"

// Disown logs whether the shard's database belongs to a copy that has been erased.
// While that is so, the log may hold a new copy, and a start must delete the
// database instead of opening it. Any goroutine may call it.
func (s *Shard) Disown(disowned bool) chain.Ticket {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.disowned = disowned
	return s.log.noteLocked(kindDisown, s.id, appendNumbers(nil, bit(disowned)))
}

// Disowned returns what Disown last logged. It is false after the log was found damaged.
func (s *Shard) Disowned() bool {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	return s.disowned
}
