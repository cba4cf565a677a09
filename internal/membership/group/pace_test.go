package group

import (
	"errors"
	"math/rand/v2"
	"slices"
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

// restartAgainAndAgain has the leader die soon after each of its starts, and reports whether another member then led for long.
func restartAgainAndAgain(w *world, looper *member, up time.Duration) bool {
	const lasting = 5 * time.Second
	var term uint64
	var since time.Time
	for began := time.Now(); time.Since(began) < 30*time.Second; {
		looper.stop()
		time.Sleep(100 * time.Millisecond)
		looper.start()
		time.Sleep(up)
		var leading uint64
		w.mu.Lock()
		for _, m := range w.members {
			if m != looper {
				leading = max(leading, m.leading)
			}
		}
		w.mu.Unlock()
		if leading == 0 || leading != term {
			term, since = leading, time.Now()
		} else if time.Since(since) >= lasting {
			return true
		}
	}
	return false
}

func TestAMemberThatDiesAfterEachStartLeavesTheOthersALeader(t *testing.T) {
	for _, up := range []time.Duration{100, 300, 1000} {
		synctest.Test(t, func(t *testing.T) {
			w := startWorld(t, 3)
			// Pauses stretch the others' time-outs.
			for _, d := range []time.Duration{300, 900} {
				w.pause(d * time.Millisecond)
				time.Sleep(time.Second)
			}
			if leader, _ := w.roles(); !restartAgainAndAgain(w, leader, up*time.Millisecond) {
				t.Errorf("no leader lasted beside a member that runs for %d ms at a time", up)
			}
		})
	}
}

func TestAMemberThatDiesAfterEachStartLeavesTheOthersALeaderWhileAnotherIsDown(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 5)
		leader, followers := w.roles()
		if followers[0].stop(); !restartAgainAndAgain(w, leader, 300*time.Millisecond) {
			broken = errors.New("no leader lasted")
		}
	})
	if broken != nil {
		t.Error(broken)
	}
}

func TestTwoMembersRestartInTurnWhileAnotherIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 5)
		_, followers := w.roles()
		followers[0].stop()
		for _, m := range followers[1:3] {
			m.stop()
			m.start()
			time.Sleep(3 * time.Second)
		}
		time.Sleep(15 * time.Second)
		w.mu.Lock()
		defer w.mu.Unlock()
		if !slices.ContainsFunc(w.members, func(m *member) bool { return m.leading != 0 }) {
			t.Error("four members run, and none leads")
		}
	})
}

func TestAMemberThatDiesAfterEachElectionLeavesTheOthersALeaderWhileAnotherIsDown(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 5)
		leader, followers := w.roles()
		if followers[0].stop(); !restartAgainAndAgain(w, leader, 3000*time.Millisecond) {
			broken = errors.New("no leader lasted")
		}
	})
	if broken != nil {
		t.Error(broken)
	}
}

func TestALongTimeOutIsWaitedForOnce(t *testing.T) {
	const tolerance, trials = 2 * time.Second, 40
	var waits []time.Duration
	for range trials {
		synctest.Test(t, func(t *testing.T) {
			w := startWorld(t, 3)
			leader, followers := w.roles()
			for _, m := range w.members {
				m.running().Tolerate(tolerance)
			}
			time.Sleep(tolerance + rand.N(tolerance))
			w.isolate(leader)
			began := time.Now()
			if !w.within(time.Minute, func() bool { return followers[0].leading+followers[1].leading > 0 }) {
				t.Fatal("no leader was elected")
			}
			waits = append(waits, time.Since(began))
		})
	}
	slices.Sort(waits)
	// Raft draws its own random numbers, and votes may split any number of times.
	if least, most := waits[0], waits[trials*3/4]; least < tolerance*3/4 || most > tolerance*4/3 {
		t.Errorf("the quickest election came after %v, and three in four within %v", least, most)
	}
}
