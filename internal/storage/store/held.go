package store

// Held shows visit the calls that wait for another's hold to end. visit must not call the shard.
func (s *Shard) Held(visit func(*Call)) {
	for i := range s.holds.waiting {
		visit(&s.holds.waiting[i].Call)
	}
}
