package group

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var seeds = flag.Int("seeds", 20, "how many random runs TestRandomFaults makes")

// forgetful runs a test with a member's disk wiped, and with it rolled back.
func forgetful(t *testing.T, size int, test func(w *world, lostDisk func(*member) *vfs.MemFS)) {
	for _, kind := range []string{"empty", "old"} {
		t.Run(kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := startWorld(t, size)
				disks := map[*member]*vfs.MemFS{}
				for _, m := range w.members {
					if disks[m] = vfs.NewCrashableMem(); kind == "old" {
						disks[m] = m.backup()
					}
				}
				test(w, func(m *member) *vfs.MemFS { return disks[m] })
				w.heal()
				w.startAll()
				w.mustCommit()
				w.awaitLevel()
			})
		})
	}
}

func TestForgetfulMemberWaitsForAllOthers(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		leader, followers := w.roles()
		w.isolate(followers[1])
		w.mustCommit()
		leader.stop()
		followers[0].restartWith(lostDisk(followers[0]))
		w.heal()
		if w.commit(30 * time.Second) {
			w.Fatal("two members that lack an entry committed another")
		}
	})
}

func TestFloorKeepsStaleMembersFromWinning(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		leader, followers := w.roles()
		w.isolate(followers[1])
		w.mustCommit()
		// The only holder of the entry answers questions, but takes no part in Raft.
		w.block(func(from, to, path string) bool {
			return path != askPath && (from == leader.address || to == leader.address)
		})
		followers[0].restartWith(lostDisk(followers[0]))
		if w.commit(30 * time.Second) {
			w.Fatal("two members that lack an entry committed another")
		}
		if waiting := followers[0].running().answer().Waiting; waiting != "" {
			w.Fatalf("the member never started Raft: %s", waiting)
		}
	})
}

func TestStartSpendsTheVoteOfAHigherTerm(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		leader, followers := w.roles()
		w.block(func(_, _, path string) bool { return path != askPath })
		term := leader.running().answer().Term
		time.Sleep(2 * time.Second) // the leader steps down
		m := followers[0]
		m.restartWith(lostDisk(m))
		time.Sleep(longestElection + time.Second) // it first leaves the election to the others
		m.stop()
		d, err := openDisk(m.disk, "data", nil)
		if err != nil {
			w.Fatal(err)
		}
		defer d.close()
		if d.hard.Term != term+1 || d.hard.Vote != d.standing().Committed.id(m.address) {
			w.Fatalf("after term %d the disk has %+v", term, d.hard)
		}
	})
}

func TestRestartLeavesTheLeaderInPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		former, _ := w.roles()
		former.stop()
		w.mustCommit()
		leader, _ := w.roles()
		term := leader.running().answer().Term
		// The first start has a log from the term before, and the second one from this term.
		for range 2 {
			former.start()
			w.mustCommit()
			w.awaitLevel()
			time.Sleep(5 * time.Second)
			former.stop()
			w.mustCommit()
			if a := leader.running().answer(); !a.Leading || a.Term != term {
				w.Fatalf("the leader of term %d now says %+v", term, a)
			}
			d, err := openDisk(former.disk, "data", nil)
			if err != nil {
				w.Fatal(err)
			}
			if d.close(); d.hard.Term != term || d.hard.Vote == 0 {
				w.Fatalf("the member could vote again in term %d: %+v", term, d.hard)
			}
		}
	})
}

func TestLeaderThatCountsOnForgottenEntriesIsUnseated(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		_, followers := w.roles()
		w.mustCommit()
		w.awaitLevel()
		followers[0].restartWith(lostDisk(followers[0]))
		w.awaitLevel()
	})
}

// A leader that stays in place still counts what a member acknowledged before
// it forgot. So an entry can commit on two disks of five, and only the floor guards it.
func TestFloorGuardsAnEntryThatCommittedOnAForgottenAcknowledgement(t *testing.T) {
	forgetful(t, 5, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		leader, followers := w.roles()
		forgetter, holder := followers[0], followers[1]
		before := len(w.committed)
		for _, m := range followers[1:] {
			m.deafen(true)
		}
		if w.commit(30 * time.Millisecond) {
			w.Fatal("two members of five committed an entry")
		}
		forgetter.deafen(true)
		forgetter.restartWith(lostDisk(forgetter))
		time.Sleep(20 * time.Millisecond)
		holder.deafen(false)
		w.await("the entry commits", func() bool { return len(w.committed) > before })
		w.isolate(leader, holder)
		for _, m := range followers {
			m.deafen(false)
		}
		if w.commit(30 * time.Second) {
			w.Fatal("three members that lack an entry committed another")
		}
	})
}

// raiseFloors blocks Raft, and has the followers take their floor from entries that only the leader has.
func (w *world) raiseFloors(followers []*member) {
	w.block(func(_, _, path string) bool { return path != askPath })
	w.commit(100 * time.Millisecond)
	for _, m := range followers {
		m.stop()
		m.start()
	}
	time.Sleep(100 * time.Millisecond)
}

func TestFloorIsLoweredWhenItsHolderForgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		leader, followers := w.roles()
		before := leader.backup()
		w.raiseFloors(followers)
		leader.restartWith(before)
		w.heal()
		w.mustCommit()
	})
}

func TestFreshEntryServesForAMissingMemberOfFive(t *testing.T) {
	forgetful(t, 5, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		_, followers := w.roles()
		followers[0].stop()
		w.mustCommit()
		followers[1].restartWith(lostDisk(followers[1]))
		w.mustCommit()
		w.awaitLevel()
	})
}

func TestWipedMembersFoundNoSecondCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		id := w.members[2].running().Cluster()
		w.members[2].stop()
		w.members[0].restartWith(vfs.NewCrashableMem())
		w.members[1].restartWith(vfs.NewCrashableMem())
		time.Sleep(time.Minute)
		w.members[2].start()
		w.mustCommit()
		w.awaitLevel()
		for _, m := range w.members {
			if got := m.running().Cluster(); got != id {
				t.Errorf("%s is in cluster %q, not %q", m.address, got, id)
			}
		}
	})
}

func TestFolderOfAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := startWorld(t, 3)
		other.stopAll()
		w := startWorld(t, 3)
		w.members[0].restartWith(other.members[0].disk)
		w.awaitFailure(w.members[0], "the folder belongs to cluster")
		w.mustCommit()
	})
}

func TestFoundersMustAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.members[2].peers = []string{"m1:1", "m2:1", "m9:1"}
		w.startAll()
		w.awaitFailure(w.members[0], "--peers is m0:1, m1:1, m2:1 here")
	})
}

func TestGroupOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 1)
		w.stopAll()
		w.startAll()
		w.mustCommit()
	})
}

// replace swaps old for a new member, as an operator would.
func (w *world) startComer(old *member, address string) {
	old.stop()
	comer := &member{world: w, address: address, disk: vfs.NewCrashableMem()}
	w.mu.Lock()
	w.members[slices.Index(w.members, old)] = comer
	for _, m := range w.members {
		comer.peers = append(comer.peers, m.address)
	}
	w.mu.Unlock()
	slices.Sort(comer.peers)
	comer.start()
}

func (w *world) replace(old *member, address string) {
	w.startComer(old, address)
	for range 10 {
		leader, _ := w.roles()
		g := leader.running()
		if g.PrepareReplacement(w.Context(), old.address, address) == nil && g.Replace(w.Context(), old.address, address) == nil {
			return
		}
	}
	w.Fatalf("cannot replace %s", old.address)
}

// Until Raft has left its joint step, a quorum needs both of the old members that are left.
func TestAReplacementDoesNotSucceedHalfway(t *testing.T) {
	forgetful(t, 3, func(w *world, _ func(*member) *vfs.MemFS) {
		leader, followers := w.roles()
		old, g := followers[0], leader.running()
		w.startComer(old, "m3:1")
		w.block(func(_, to, path string) bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			return to == followers[1].address && path == messagesPath && len(g.members.VotersOutgoing) > 0
		})
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		if err := g.PrepareReplacement(ctx, old.address, "m3:1"); err != nil {
			w.Fatal(err)
		}
		if g.Replace(ctx, old.address, "m3:1") == nil {
			w.Fatal("the replacement succeeds while the group cannot lose a member")
		}
		w.heal()
		w.mustCommit()
		if err := g.Replace(w.Context(), old.address, "m3:1"); err != nil {
			w.Fatal(err)
		}
	})
}

func TestOldDiskFindsMembersThatItNeverKnew(t *testing.T) {
	forgetful(t, 3, func(w *world, lostDisk func(*member) *vfs.MemFS) {
		m := w.members[0]
		w.replace(w.members[1], "m3:1")
		w.mustCommit()
		w.awaitLevel()
		w.isolate(w.members[2])
		w.mustCommit()
		w.isolate(w.members[1])
		m.restartWith(lostDisk(m))
		if w.commit(30 * time.Second) {
			w.Fatal("the members that lack an entry committed another")
		}
	})
}

// TestRandomFaults crashes and cuts off any members, and in each round lets up
// to f of them lose their disks. The seed draws the faults, but not Raft's own
// time-outs or the order of goroutines.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				w := startWorld(t, 3+2*random.IntN(2))
				for round := range 4 {
					faultyRound(w, random)
					if random.IntN(4) == 0 {
						w.replace(w.members[random.IntN(len(w.members))], fmt.Sprintf("r%d:1", round))
						w.mustCommit()
						w.awaitLevel()
					}
				}
			})
		})
	}
}

func faultyRound(w *world, random *rand.Rand) {
	size := len(w.members)
	backups := map[*member][]*vfs.MemFS{}
	for _, i := range random.Perm(size)[:size/2] {
		backups[w.members[i]] = []*vfs.MemFS{vfs.NewCrashableMem(), w.members[i].backup()}
	}
	for range 25 {
		m := w.members[random.IntN(size)]
		switch random.IntN(7) {
		case 0:
			m.stop()
		case 1:
			w.startAll()
		case 2:
			w.heal()
		case 3:
			w.isolate(m)
		case 4:
			cut := map[[2]string]bool{}
			for range size {
				cut[[2]string{w.members[random.IntN(size)].address, w.members[random.IntN(size)].address}] = true
			}
			w.block(func(from, to, path string) bool { return path != askPath && cut[[2]string{from, to}] })
		default:
			if old := backups[m]; old != nil {
				backups[m] = append(old, m.backup())
				m.restartWith(old[random.IntN(len(old))].CrashClone(vfs.CrashCloneCfg{}))
			}
		}
		for range random.IntN(4) {
			w.commit(time.Duration(random.IntN(700)) * time.Millisecond)
		}
	}
	w.heal()
	w.startAll()
	w.mustCommit()
	w.awaitLevel()
}
