package store

// FlushIfNear flushes at once if that would soon be asked for anyway, by the memory or by the log. It is called where a draft has
// just ended. At any other time a flush cuts off the rest of one, and the log's syncs wait while the disk discards those blocks.
func (s *Shard) FlushIfNear(logNear bool) {
	if s.frozen == s.flushed && (logNear || s.flushIsNear()) {
		s.flushNow()
	}
}
