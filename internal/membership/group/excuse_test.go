package group

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// restartWithout cuts all power, and starts the members that are not dark.
func (w *world) restartWithout(dark ...*member) (lit []*member) {
	w.stopAll()
	w.heal()
	for _, m := range w.members {
		if !slices.Contains(dark, m) {
			m.start()
			lit = append(lit, m)
		}
	}
	return lit
}

// goOnWithout does what the operator's command does, through the member at.
func (w *world) goOnWithout(at *member, dark ...*member) {
	w.Helper()
	var addresses []string
	for _, m := range dark {
		addresses = append(addresses, m.address)
	}
	if err := at.running().Excuse(w.Context(), addresses); err != nil {
		w.Fatal(err)
	}
	for tries := 0; len(addresses) > 0; tries++ {
		leader, _ := w.roles()
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		err := leader.running().Reseat(ctx, addresses[0])
		cancel()
		if err == nil {
			addresses = addresses[1:]
		} else if tries > 10 {
			w.Fatal(err)
		}
	}
}

// leaveOneHolder commits an entry on a bare majority, and has all of those but the leader
// forget it in a power cut. That is f lost disks. It returns the leader, which stays dark.
func (w *world) leaveOneHolder(lostDisk func(*member) *vfs.MemFS) (holder *member, lit []*member) {
	leader, followers := w.roles()
	f := len(w.members) / 2
	for _, m := range followers[f:] {
		m.deafen(true)
	}
	for range 5 {
		w.mustCommit()
	}
	w.stopAll()
	for i, m := range followers {
		if m.deafen(false); i < f {
			m.disk = lostDisk(m)
		}
	}
	return leader, w.restartWithout(leader)
}

// Not even four of five may go on by themselves, since they cannot tell this case from a plain power cut.
func TestNoWaitStandsInForADarkMember(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			forgetful(t, size, func(w *world, lostDisk func(*member) *vfs.MemFS) {
				dark, lit := w.leaveOneHolder(lostDisk)
				if w.commit(30 * time.Second) {
					w.Fatal("the members that lack an entry committed another")
				}
				if waiting := lit[0].running().answer().Waiting; !strings.HasSuffix(waiting, ": catena recover --without "+dark.address) {
					w.Fatalf("the member offers no command: %s", waiting)
				}
			})
		})
	}
}

func TestExcusedMemberDoesNotBringBackWhatTheOthersForgot(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			forgetful(t, size, func(w *world, lostDisk func(*member) *vfs.MemFS) {
				kept := len(w.committed)
				dark, lit := w.leaveOneHolder(lostDisk)
				// The operator's risk comes true.
				w.mu.Lock()
				w.committed = w.committed[:kept]
				w.mu.Unlock()
				w.goOnWithout(lit[0], dark)
				w.mustCommit()
			})
		})
	}
}

func TestExcusedMemberThatWasOnlyCutOffStopsAndRejoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		away, other := w.members[0], w.members[1]
		w.isolate(away)
		other.stop()
		other.start()
		w.goOnWithout(other, away)
		w.heal()
		w.awaitFailure(away, "gone on without this one")
		away.stop()
		away.start()
		w.mustCommit()
		w.awaitLevel()
	})
}

func TestMemberBelowItsFloorOffersTheCommandToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		leader, followers := w.roles()
		w.raiseFloors(followers)
		leader.stop()
		w.heal()
		g := followers[0].running()
		w.await("the offer", func() bool { return strings.HasSuffix(g.answer().Waiting, "--without "+leader.address) })
		w.goOnWithout(followers[0], leader)
		w.mustCommit()
		w.await("the wait is over", func() bool { return g.answer().Waiting == "" })
	})
}

func TestExcusesThatCannotHelpAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 5)
		g := w.restartWithout(w.members[3:]...)[0].running()
		refused := func(words string, addresses ...string) {
			t.Helper()
			if err := g.Excuse(t.Context(), addresses); err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("without %v: %v", addresses, err)
			}
		}
		refused("catena recover --without m3:1 --without m4:1", "m3:1")
		refused("still running", "m2:1", "m3:1", "m4:1")
		refused("not a member", "m9:1")
		w.members[2].stop()
		refused("most members must be running", "m2:1", "m3:1", "m4:1")
	})
}

// TestRandomPowerCuts ends each round of random faults with a power cut in the middle of some commits.
// Up to f members stay dark and are excused. Any that f leaves over come back with an old disk.
func TestRandomPowerCuts(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				size := 3 + 2*random.IntN(2)
				w := startWorld(t, size)
				for range 3 {
					faultyRound(w, random)
					var victims []*member
					for _, i := range random.Perm(size)[:size/2] {
						victims = append(victims, w.members[i])
					}
					dark, last := victims[:1+random.IntN(len(victims))], victims[len(victims)-1]
					old := last.backup()
					w.isolate(w.members[random.IntN(size)])
					for range random.IntN(5) {
						w.commit(time.Duration(random.IntN(700)) * time.Millisecond)
					}
					w.stopAll()
					last.disk = old
					lit := w.restartWithout(dark...)
					w.goOnWithout(lit[random.IntN(len(lit))], dark...)
					w.commit(time.Duration(random.IntN(700)) * time.Millisecond)
					w.startAll()
					w.mustCommit()
					w.awaitLevel()
				}
			})
		})
	}
}
