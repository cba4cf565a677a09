package serve

import (
	"math"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/storage/store/ids"
)

// expiry is for a head, which has a map.
func (s *server) expiry() format.Expiry {
	now, window := time.Now(), s.Newest().Settings.IDWindow
	// A head that has not heard the members yet has only its own clock, which the restoring command's must confirm.
	if doubt := s.Replicas.ClockDoubt(now); doubt < math.MaxInt64 {
		now = now.Add(-doubt)
	}
	return format.Expiry{Window: window, Before: ids.Millis(now.Add(-window).UnixMilli())}
}
