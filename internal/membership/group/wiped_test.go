package group

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	if !mostlyLed(true) {
		t.Error("there was mostly no leader")
	}
}

func TestAForgetfulMemberCatchesUpFromALeaderThatItNeverKnew(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		const comer = "m3:1"
		m := w.members[0]
		w.replace(w.members[1], comer)
		for leader, _ := w.roles(); leader.address != comer; leader, _ = w.roles() {
			leader.running().HandOver(comer)
			time.Sleep(time.Second)
		}
		w.mustCommit()
		w.awaitLevel()
		m.restartWith(lostDisk(m))
		w.awaitLevel()
	})
}

func TestAMemberThatSparesItsLeaderStillMakesAMajority(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		_, followers := w.roles()
		w.mustCommit()
		w.awaitLevel()
		followers[0].restartWith(lostDisk(followers[0]))
		w.await("it says why it waits", func() bool { return followers[0].group.answer().Waiting == sparing })
		followers[1].stop()
		if !w.commit(longestElection - time.Second) {
			w.Fatal("two members of three run, and nothing commits")
		}
	})
}

func TestAForgetfulMemberIsNotReadyUntilItHasTheLog(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		_, followers := w.roles()
		w.mustCommit()
		w.awaitLevel()
		m := followers[0]
		w.block(func(_, to, path string) bool { return path != askPath && to == m.address })
		m.restartWith(lostDisk(m))
		time.Sleep(time.Second)
		if m.running().Ready(w.Context()) == nil {
			w.Fatal("it is ready, and has got no entry")
		}
		w.heal()
		w.awaitLevel()
		if err := m.running().Ready(w.Context()); err != nil {
			w.Fatal(err)
		}
	})
}
