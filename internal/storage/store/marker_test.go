package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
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

func TestAMarkerBarsOnlyAnIDWithoutAVerdict(t *testing.T) {
	r, a, b := withFiveGold(t)
	known, copied := commitAt(r.clock.Wall, 100, add("gems", 1)), commitAt(r.clock.Wall, 101, add("gold", 100))
	r.outcome(known)
	a.undo(record.Marker(known.Partition, known.Expiring[:], nil, r.clock.Window))
	b.undo(record.Marker(copied.Partition, copied.Expiring[:], nil, r.clock.Window))
	r.answersWarmAndCold(copied, wire.TooOld)
	r.answersWarmAndCold(&wire.Request{Kind: wire.KindResolve, Partition: copied.Partition, Expiring: copied.Expiring}, wire.TooOld)
	r.answersWarmAndCold(known, wire.Applied)
	r.answersWarmAndCold(commitAt(r.clock.Wall, 102, add("gems", 1)), wire.Applied)
	r.reopen()
	r.answersWarmAndCold(copied, wire.TooOld)
	r.wantGold(5)
}

func TestAnIDDoesNotOutlastItsMarker(t *testing.T) {
	r, a, _ := withFiveGold(t)
	copied := commitAt(r.clock.Wall, 100, add("gold", 100))
	row := record.Marker(copied.Partition, copied.Expiring[:], nil, r.clock.Window)
	a.undo(row)
	// As after a restore into a cluster with a longer window.
	r.clock.Window, r.clock.Wall = 1000*time.Hour, time.UnixMilli(int64(row.Value.Deadline)).Add(time.Minute)
	r.sweepAll()
	r.answersWarmAndCold(copied, wire.TooOld)
	r.wantGold(5)
}

func TestAMarkerBarsAnIDFromFarAhead(t *testing.T) {
	r, a, _ := withFiveGold(t)
	ahead := commitAt(r.clock.Wall.Add(5*time.Minute), 100, add("gold", 100))
	row := record.Marker(ahead.Partition, ahead.Expiring[:], nil, r.clock.Window)
	a.undo(row)
	r.clock.Wall = r.clock.Wall.Add(5 * time.Minute)
	r.chill()
	r.reopen()
	r.answersWarmAndCold(ahead, wire.TooOld)
	r.wantGold(5)

	restored := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	restored.commitRecords(&record.BeginRestore{Backup: "b"}, &record.LoadRows{Backup: "b", Rows: (&record.Row{Kind: record.NamedIDRow, Partition: ahead.Partition, Name: row.Key, Value: row.Value}).Append(nil)})
	if restored.applied.Copied != r.applied.Copied {
		t.Errorf("after a restore, calls look for markers up to %d, and not %d", restored.applied.Copied, r.applied.Copied)
	}
}

func TestOneMarkerBarsAllIDsBeforeAnEdge(t *testing.T) {
	r, a, _ := withFiveGold(t)
	edge := r.clock.Wall.Add(-time.Second)
	expired := commitAt(edge.Add(-time.Millisecond), 100, add("gold", 100))
	a.undo(record.MarkerBefore(expired.Partition, record.ClockAt(edge), r.clock.Window))
	r.answersWarmAndCold(expired, wire.TooOld)
	r.answersWarmAndCold(commitAt(edge, 101, add("gems", 1)), wire.Applied)
	r.wantGold(5)
}

func TestAnUndoneIDDoesNotOutlastItsTombstoneInALongerWindow(t *testing.T) {
	r, a, _ := withFiveGold(t)
	undone := commitAt(r.clock.Wall, 100, add("gems", 1))
	r.outcome(undone)
	row := record.Tombstone(undone.Partition, undone.Expiring[:], r.clock.Window)
	a.undo(row)
	r.clock.Window, r.clock.Wall = 1000*time.Hour, time.UnixMilli(int64(row.Value.Deadline)).Add(time.Minute)
	r.sweepAll()
	r.answersWarmAndCold(undone, wire.TooOld)
}
