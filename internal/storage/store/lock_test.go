package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

// locker makes one command's steps for the partition "p".
type locker struct {
	r    *replica
	lock record.Lock
}

func (l *locker) step(act record.LockAct) *record.LockStep {
	return &record.LockStep{Act: act, Lock: l.lock, Effects: record.Effects{Partition: []byte("p")}}
}

func (l *locker) take() *record.LockStep {
	locks := l.r.Locks()
	found, _ := locks.Of([]byte("p"))
	l.lock.Content = found.Content
	step := l.step(record.TakeLock)
	step.Seen = locks.Version
	return step
}

func (l *locker) write(gold int64) *record.LockStep {
	l.lock.Steps, l.lock.Content = l.lock.Steps+1, record.Torn
	step := l.step(record.WriteLocked)
	step.Writes = setGold(gold).Writes
	return step
}

func (l *locker) open() *record.LockStep {
	l.lock.Steps++
	return l.step(record.OpenRestored)
}

func withFiveGold(t *testing.T) (r *replica, a, b *locker) {
	r = openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	r.write(add("gold", 5))
	return r, &locker{r, record.Lock{Owner: 1}}, &locker{r, record.Lock{Owner: 2}}
}

// deliver takes a step as it comes from a command.
func (r *replica) deliver(step record.Record) error {
	entry, err := r.ExecuteRecord(must(record.DecodeStep(record.EncodeStep(step, r.clock.Wall))), r.now())
	if err == nil {
		r.commitPayload(entry.Payload)
	}
	return err
}

func (r *replica) answers(want error, steps ...record.Record) {
	r.t.Helper()
	for i, step := range steps {
		if err := r.deliver(step); !errors.Is(err, want) {
			r.t.Fatalf("step %d gave %v, want %v", i, err, want)
		}
	}
}

const closed = -1

func (r *replica) wantGold(want int64) {
	r.t.Helper()
	got := int64(closed)
	if _, reason := wire.Peek(r.call(readOf(wire.Op{Code: wire.OpGet, Key: []byte("gold")}))); reason != wire.ReasonNotRestored {
		got = r.get("gold").Counter
	}
	if got != want {
		r.t.Fatalf("the gold is %d, want %d", got, want)
	}
}

func TestALockTakesEachStepOnceAndOnlyFromItsOwner(t *testing.T) {
	r, a, b := withFiveGold(t)
	take, first, second, end := a.take(), a.write(1), a.write(2), a.open()
	r.answers(record.ErrOvertaken, first, end)
	r.answers(nil, take)
	r.answers(record.ErrOvertaken, second, end)
	r.answers(nil, first, take, second, first)
	r.chill()
	if r.wantGold(closed); r.write(add("gold", 1)).Reason != wire.ReasonNotRestored {
		t.Error("the closed partition has taken a write")
	}
	r.answers(nil, end, end)
	r.wantGold(2)
	r.chill()
	r.answers(record.ErrLocksChanged, take)
	r.wantGold(2)

	// A lock that was taken over has not ended, and one that has ended still has.
	overtaken := &locker{r, record.Lock{Owner: 3}}
	r.answers(nil, overtaken.take(), overtaken.write(3))
	r.answers(nil, b.take(), end)
	r.answers(record.ErrOvertaken, overtaken.step(record.GiveUpLock))
	r.wantGold(closed)
	r.answers(nil, b.write(4), b.open())
	r.answers(record.ErrOvertaken, overtaken.open())
	r.wantGold(4)
}

func TestALockKnowsWhetherItsPartitionHasChanged(t *testing.T) {
	r, a, b := withFiveGold(t)
	r.answers(nil, a.take())
	asItWas, unaware := a.step(record.GiveUpLock), b.take()
	r.answers(nil, a.write(1))
	r.answers(record.ErrLocksChanged, asItWas, unaware)
	r.answers(nil, b.take())
	r.wantGold(closed)
	r.answers(nil, b.step(record.GiveUpLock))
	r.wantGold(0)
}

func TestALockIsNotTakenOnceThatIsCalledOffOrItsRangeWasAway(t *testing.T) {
	r, a, _ := withFiveGold(t)
	take, off := a.take(), a.take()
	off.Act = record.CallOff
	r.answers(nil, off)
	r.answers(record.ErrLocksChanged, take)
	take = a.take()
	r.commitRecords(&record.Assign{HashRange: cluster.AllHashes, Shard: 1}, &record.Assign{HashRange: cluster.AllHashes})
	r.answers(record.ErrLocksChanged, take)
	r.wantGold(5)
}

func TestALockEndsOnAFullDisk(t *testing.T) {
	r, a, b := withFiveGold(t)
	full := Shortage{State: cluster.DiskExhausted}
	r.answers(nil, a.take())
	r.clock.Shortage = full
	r.answers(nil, a.step(record.GiveUpLock))
	r.answers(full, b.take())
	r.wantGold(5)

	r.clock.Shortage = Shortage{}
	r.answers(nil, b.take(), b.write(1))
	r.clock.Shortage = full
	r.answers(full, b.write(2))
	r.answers(nil, a.take(), a.step(record.GiveUpLock))
	r.wantGold(0)
}

// Three commands at a time restore the partition to their own number, by way of a negative one. Each step that was ever sent may come again.
func TestLateAndRepeatedStepsOfRestoresChangeNothing(t *testing.T) {
	type command struct {
		locker
		last *record.LockStep
	}
	for seed := range uint64(5) {
		r, _, _ := withFiveGold(t)
		random, running, owners := rand.New(rand.NewPCG(seed, 0)), [3]*command{}, uint64(10)
		var sent []*record.LockStep
		// logged has the steps that took effect, and holder the owner whose lock must stand.
		logged, holder, gold, torn := map[*record.LockStep]bool{}, uint64(0), int64(5), false
		deliver := func(step *record.LockStep) error {
			before := r.Locks().Version
			err := r.deliver(step)
			if r.Locks().Version != before {
				if logged[step] || step.Act != record.TakeLock && step.Owner != holder {
					t.Fatalf("seed %d: %+v took effect twice, or under the lock of %d", seed, step, holder)
				}
				switch logged[step] = true; {
				case step.Act == record.TakeLock:
					holder = step.Owner
				case step.Act == record.WriteLocked:
					torn = true
				case step.Act == record.OpenRestored:
					holder, gold, torn = 0, int64(step.Owner), false
				case torn:
					holder, gold, torn = 0, 0, false
				default:
					holder = 0
				}
			}
			if err == nil && !logged[step] {
				t.Fatalf("seed %d: %+v succeeded, and never took effect", seed, step)
			} else if holder != 0 {
				r.wantGold(closed)
			} else {
				r.wantGold(gold)
			}
			return err
		}
		for range 1000 {
			i := random.IntN(len(running) + 4)
			if i == len(running) && len(sent) > 0 {
				_ = deliver(sent[random.IntN(len(sent))])
				continue
			}
			// The first command runs fastest, so that some get to their end.
			i = max(len(running)-1-i, 0)
			c := running[i]
			switch {
			case c == nil:
				owners++
				c = &command{locker: locker{r, record.Lock{Owner: owners}}}
				c.last, running[i] = c.take(), c
			case deliver(c.last) != nil || c.last.Act >= record.OpenRestored:
				running[i] = nil
				continue
			case random.IntN(8) == 0:
				c.last = c.step(record.GiveUpLock)
			case c.lock.Steps < 2:
				c.last = c.write([]int64{-2, int64(c.lock.Owner)}[c.lock.Steps])
			default:
				c.last = c.open()
			}
			sent = append(sent, c.last)
		}
		if len(r.applied.Locks.Opened) == 0 {
			t.Errorf("seed %d: no restore has ended", seed)
		}
	}
}
