package store

import (
	"fmt"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
)

// Deleting a missing key makes every digest stale, although all guards still hold. So giving way gains the read nothing.
func readThatLosesItsDigests(t *testing.T) (o wire.Outcome, longestHoldUp int) {
	s := newSlowly(t)
	var guards []wire.Op
	for i := range 120 {
		guards = append(guards, s.guardOf(keyNumber(i), keyNumber(longKeys)))
	}
	read := getOf([]byte("save"))
	read.Guards = encodeOps(guards)
	s.start(read)
	var holdUp int
	s.runUntil(func() bool {
		if holdUp++; s.latches.deferred == 0 {
			holdUp = 0
			for _, e := range s.entriesOf(put("save", nil), wire.Op{Code: wire.OpDelete, Key: append(keyNumber(longKeys-1), 0)}) {
				s.apply(e)
			}
		}
		longestHoldUp = max(longestHoldUp, holdUp)
		s.latches.mayFreeze()
		return s.replies[read] != nil
	})
	o, _ = s.finish(read)
	return o, longestHoldUp
}

func TestAReadThatLosesItsDigestsDoesNotStopItsShard(t *testing.T) {
	t.Parallel()
	const slicesInGuard = longKeys*rowWork/sliceWork + 1
	if o, slices := readThatLosesItsDigests(t); slices > maxHoldUp/sliceWork+2*slicesInGuard || o.Status != wire.Applied && o.Status != wire.Retryable {
		t.Fatalf("the shard waited for %d slices, and the read got %+v", slices, o)
	}
}

func TestAReadThatLosesItsDigestsIsAnswered(t *testing.T) {
	var broken error
	if o, _ := readThatLosesItsDigests(t); o.Status != wire.Applied {
		broken = fmt.Errorf("the read got %+v", o)
	}
	knownbug.Shows(t, "a read whose large guarded ranges are all touched again and again is turned away", broken)
}
