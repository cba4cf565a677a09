package group

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALeaderThatHasEndedIsReplacedEarly(t *testing.T) {
	const tolerance = 2 * time.Second
	for _, ended := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := startWorld(t, 3)
			leader, followers := w.roles()
			for _, m := range w.members {
				m.running().Tolerate(tolerance)
			}
			if time.Sleep(tolerance); ended {
				leader.stop()
			} else {
				w.isolate(leader)
			}
			// Votes may split any number of times, so the test ends when the leader is given up.
			old := followers[0].running()
			old.mu.Lock()
			id := old.roster.id(leader.address)
			old.mu.Unlock()
			time.Sleep(3 * tolerance / 4)
			old.mu.Lock()
			followed := old.followsLocked(id)
			old.mu.Unlock()
			if followed == ended {
				t.Errorf("ended: %v, and still followed: %v", ended, followed)
			}
			w.mustCommit()
		})
	}
}
