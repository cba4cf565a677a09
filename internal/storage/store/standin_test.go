package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

func (r *replica) answersWarmAndCold(request *wire.Request, status wire.Status) {
	r.t.Helper()
	for range 2 {
		if got, _ := wire.Peek(r.beside(request)); got != status {
			r.t.Errorf("the ID gave the status %d, want %d", got, status)
		}
		r.chill()
	}
}

func TestAStandInBarsOnlyAnIDWithoutAVerdict(t *testing.T) {
	r, a, b := withFiveGold(t)
	known, copied := commitAt(r.clock.Wall, 100, add("gems", 1)), commitAt(r.clock.Wall, 101, add("gold", 100))
	r.outcome(known)
	a.undo(StandIn(known.Partition, known.Expiring[:], r.clock.Window))
	b.undo(StandIn(copied.Partition, copied.Expiring[:], r.clock.Window))
	r.answersWarmAndCold(copied, wire.TooOld)
	r.answersWarmAndCold(&wire.Request{Kind: wire.KindResolve, Partition: copied.Partition, Expiring: copied.Expiring}, wire.TooOld)
	r.answersWarmAndCold(known, wire.Applied)
	r.answersWarmAndCold(commitAt(r.clock.Wall, 102, add("gems", 1)), wire.Applied)
	r.reopen()
	r.answersWarmAndCold(copied, wire.TooOld)
	r.wantGold(5)
}

func TestAnIDDoesNotOutlastItsStandIn(t *testing.T) {
	r, a, _ := withFiveGold(t)
	copied := commitAt(r.clock.Wall, 100, add("gold", 100))
	row := StandIn(copied.Partition, copied.Expiring[:], r.clock.Window)
	a.undo(row)
	// As after a restore into a cluster with a longer window.
	r.clock.Window, r.clock.Wall = 1000*time.Hour, time.UnixMilli(int64(row.Value.Deadline)).Add(time.Minute)
	r.sweepAll()
	r.answersWarmAndCold(copied, wire.TooOld)
	r.wantGold(5)
}

func TestAShardTakesNoStandInThatItWouldNotLookFor(t *testing.T) {
	r, a, _ := withFiveGold(t)
	ahead := commitAt(r.clock.Wall.Add(10*time.Minute), 100, add("gold", 100))
	take, write := a.take(), a.write(5)
	write.IDs = []txn.Write{StandIn(ahead.Partition, ahead.Expiring[:], r.clock.Window)}
	r.answers(nil, take)
	r.answers(errStandInAhead, write)
}
