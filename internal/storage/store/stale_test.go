package store

import (
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// Deleting a missing key makes the digest of the first range stale, although its guard still holds.
func TestAReadGoesOnGivingWayAfterItHasLostACheapDigest(t *testing.T) {
	s := newSlowly(t)
	const costly = 8
	guards := []wire.Op{s.guardOf(keyNumber(0), keyNumber(leastWatchedKeys))}
	for i := range costly {
		guards = append(guards, s.guardOf(keyNumber(leastWatchedKeys+i), keyNumber(longKeys)))
	}
	read := getOf([]byte("save"))
	read.Guards = encodeOps(guards)
	s.start(read)
	// A flush is always waiting. It has waited for so many runs in a row.
	var waited, longest int
	runs := s.runUntil(func() bool {
		if waited++; s.latches.deferred == 0 {
			waited = 0
			for _, e := range s.entriesOf(put("save", nil), wire.Op{Code: wire.OpDelete, Key: append(keyNumber(1), 0)}) {
				s.apply(e)
			}
		}
		longest = max(longest, waited)
		s.latches.mayFreeze()
		return s.replies[read] != nil
	})
	if o, _ := s.finish(read); o.Status != wire.Applied || longest > 2*runs/costly {
		t.Fatalf("the flush waited for %d of the read's %d runs, and the read got %+v", longest, runs, o)
	}
}
