package partition

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

func TestAfterAGapARestoreRemovesAnUndoneIDOnceMore(t *testing.T) {
	for afterGap, want := range map[bool]int{false: 0, true: 1} {
		var ids rewoundIDs
		succeed(t, ids.takeLater([]byte("payment"), wire.Value{}, 1, true))
		succeed(t, ids.takeLater([]byte("forgotten"), wire.Value{}, 1, false))
		succeed(t, ids.plan([]byte("realm"), time.Hour, 2, afterGap))
		if ids.steps.taken != want {
			t.Errorf("after a gap: %v; it changes %d IDs, and should change %d", afterGap, ids.steps.taken, want)
		}
		succeed(t, ids.close())
	}
}

func TestACopysTombstonesOutlastItsNewWindow(t *testing.T) {
	realm, id := []byte("realm"), []byte{1, 0x90, 15: 0}
	marker := func(partition, id []byte, window time.Duration) txn.Write {
		return record.Marker(partition, id, nil, window)
	}
	for _, row := range []func([]byte, []byte, time.Duration) txn.Write{record.Tombstone, marker} {
		ids, brought := rewoundIDs{ofCopy: true}, row(realm, id, time.Second)
		succeed(t, ids.takeEarlier(brought.Key, brought.Value))
		_, err := ids.planMissing(txn.Write{}, 24*time.Hour, func(func(*record.Row)) error { return nil })
		succeed(t, err)
		var got wire.Deadline
		succeed(t, ids.steps.eachStep(func(step *record.LockStep, _ int) error {
			for _, id := range step.IDs {
				got = id.Value.Deadline
			}
			return nil
		}))
		if want := row(realm, id, 24*time.Hour).Value.Deadline; got != want {
			t.Errorf("the row ends at %d; want %d", got, want)
		}
		succeed(t, ids.close())
	}
}

func TestNoClockLeavesACopiedIDFreeToRunAgain(t *testing.T) {
	realm, id := []byte("realm"), []byte{1, 0x90, 15: 0}
	at := ids.TimeOf(id)
	for _, wrong := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		copied := rewoundIDs{ofCopy: true}
		succeed(t, copied.takeExpiring(id, nil))
		edge, err := copied.planMarkers(realm, time.Hour, int64(at)+wrong.Milliseconds())
		if succeed(t, err); copied.steps.taken == 0 && edge <= at {
			t.Errorf("with a clock that is %v ahead the ID has no marker, and the edge is %d", wrong, edge)
		}
		succeed(t, copied.close())
	}
}
