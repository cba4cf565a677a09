package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// undo sets the gold to 5 again, and changes one row among the IDs.
func (l *locker) undo(id txn.Write) {
	take, write := l.take(), l.write(5)
	write.IDs = []txn.Write{id}
	l.r.answers(nil, take, write, l.open())
}

func TestNoAttemptOfAnUndoneCallRunsAgain(t *testing.T) {
	r, a, _ := withFiveGold(t)
	call := commitAt(r.clock.Wall, 0, add("gold", 100))
	call.Name, call.Expiring, call.Began = []byte("exploit"), wire.UUID{}, r.clock.Wall.UnixMilli()
	r.outcome(call)
	r.wantGold(105)
	a.undo(txn.Write{Key: call.Name})
	r.chill()
	if o := r.outcome(call); o.Status != wire.TooOld {
		t.Errorf("the attempt gave %+v", o)
	}
	r.wantGold(5)
}

func TestAnUndoneExpiringIDNeverAnswersThatItIsApplied(t *testing.T) {
	r, a, _ := withFiveGold(t)
	kept, undone := commitAt(r.clock.Wall, 100, add("gems", 1)), commitAt(r.clock.Wall, 101, add("gold", 100))
	want := func(request *wire.Request, status wire.Status) {
		t.Helper()
		for range 2 {
			if got, _ := wire.Peek(r.beside(request)); got != status {
				t.Errorf("the ID gave the status %d, want %d", got, status)
			}
			r.chill()
		}
	}
	r.outcome(kept)
	r.outcome(undone)
	stone := record.Tombstone(undone.Partition, undone.Expiring[:], r.clock.Window)
	a.undo(stone)
	want(undone, wire.TooOld)
	want(kept, wire.Applied)
	r.wantGold(5)

	// The tombstone ends while the shard is down, so that the window's edge has not moved.
	r.clock.Wall = time.UnixMilli(int64(stone.Value.Deadline)).Add(r.clock.Window)
	r.sweepAll()
	want(undone, wire.TooOld)
}
