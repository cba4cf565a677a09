package group

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// flap has these members lose the messages to them for most of ten seconds, though never for as long as Raft's time-out. It counts the elections.
func (w *world) flap(while func() bool, members ...*member) (elections int) {
	terms := func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return len(w.leaders)
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, m := range w.members {
		watchers.Go(func() { _ = m.running().YieldIfCutOff(ctx) })
	}
	before := terms()
	for range 40 {
		for _, deaf := range []bool{true, true, true, true, false} {
			for _, m := range members {
				m.deafen(deaf && while())
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return terms() - before
}

func TestALeaderThatKeepsLosingItsQuorumHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		leader, _ := w.roles()
		if w.flap(leader.running().Leads, w.members...) == 0 {
			t.Fatal("it still leads")
		}
		w.mustCommit()
	})
}

func TestALeaderThatHasHandedOverInVainStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := reign{yieldedAt: time.Now()}
		yields := func(d, between time.Duration, inContact bool) (yields bool) {
			for range d / between {
				time.Sleep(between)
				yields = r.note(between, inContact, ElectionTimeout(0)) || yields
			}
			return yields
		}
		if yields(LeastReign/2, pulseEvery, false) {
			t.Error("it passes the lead on again for the same trouble")
		}
		if yields(2*provenAfter, pulseEvery, true) || yields(5*time.Second, 5*pulseEvery, false) {
			t.Error("it hands over while it is in contact, or starved")
		}
		if !yields(time.Second, pulseEvery, false) {
			t.Error("it stays in spite of a new trouble")
		}
	})
}
