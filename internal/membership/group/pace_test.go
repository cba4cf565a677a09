package group

import (
	"testing"
	"testing/synctest"
	"time"
)

// pause holds all of Raft's messages for d.
func (w *world) pause(d time.Duration) {
	for _, m := range w.members {
		m.deafen(true)
	}
	time.Sleep(d)
	for _, m := range w.members {
		m.deafen(false)
	}
}

func TestALeaderOutlastsPausesThatHaveBeenSeenBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		elections := func() int {
			w.mu.Lock()
			defer w.mu.Unlock()
			return len(w.leaders)
		}
		before := elections()
		for _, d := range []time.Duration{300, 900, 200, 1200, 900, 1500, 1500} {
			w.pause(d * time.Millisecond)
			time.Sleep(3 * time.Second)
		}
		if now := elections(); now != before {
			t.Fatalf("%d changes of leader", now-before)
		}

		time.Sleep(gapMemory)
		leader, followers := w.roles()
		leader.stop()
		if !w.within(2*time.Second, func() bool { return followers[0].leading+followers[1].leading > 0 }) {
			t.Fatal("a calm group is still slow to replace its leader")
		}
	})
}
