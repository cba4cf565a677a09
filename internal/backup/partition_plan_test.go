package backup

import (
	"testing"
	"time"

	"example.com/catena/internal/base/wire"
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
