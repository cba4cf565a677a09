package group

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/knownbug"
)

func TestAMemberThatStartsEmptyAgainAndAgainLeavesTheOthersALeader(t *testing.T) {
	// mostlyLed reports whether most of the member's short runs end with a leader in place.
	mostlyLed := func(wiped bool) bool {
		const runs = 40
		led := 0
		synctest.Test(t, func(t *testing.T) {
			w := startWorld(t, 3)
			looper, _ := w.roles()
			for range runs {
				if looper.stop(); wiped {
					looper.disk = vfs.NewCrashableMem()
				}
				time.Sleep(100 * time.Millisecond)
				looper.start()
				time.Sleep(600 * time.Millisecond)
				w.mu.Lock()
				if w.leaderLocked() != nil {
					led++
				}
				w.mu.Unlock()
			}
		})
		t.Logf("wiped: %v; %d of %d runs ended with a leader", wiped, led, runs)
		return led > runs/2
	}
	if !mostlyLed(false) {
		t.Fatal("a member that keeps its folder leaves the others no leader")
	}
	var broken error
	if !mostlyLed(true) {
		broken = errors.New("there was mostly no leader")
	}
	// Raft's time-outs are random.
	knownbug.MayShow(t, "a member that starts empty again and again keeps the service without a leader", broken)
}
