package store

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func (r *replica) answersWith(want wire.Status, what string, request *wire.Request) {
	r.t.Helper()
	if reply := r.beside(request); wire.Status(reply[0]) != want {
		r.t.Errorf("%s got %q, want the status %d", what, reply, want)
	}
}

func undatedAt(r *replica, keep time.Duration) *wire.Request {
	request := namedAt(r, keep)
	request.Undated = true
	return request
}

func TestARetryThatOutlastsItsRemnantGetsNoLaterOutcome(t *testing.T) {
	r := expiringReplica(t)
	first := namedAt(r, time.Minute)
	r.outcome(first)
	for range 2 {
		r.wait(2 * time.Hour)
		r.sweepAll()
	}
	r.answersWith(wire.Applied, "a new call", namedAt(r, 0))
	r.answersWith(wire.TooOld, "the retry after the end", first)

	r = expiringReplica(t)
	first = namedAt(r, 0)
	r.payAndForget(first, func() { r.wait(time.Second) })
	r.wait(2 * time.Hour)
	r.sweepAll()
	r.answersWith(wire.Applied, "a new call", namedAt(r, 0))
	r.answersWith(wire.TooOld, "the retry after the erasure", first)
}

func TestACallThatIsReplayedInAFreezeNeverRuns(t *testing.T) {
	r := expiringReplica(t)
	r.outcome(namedAt(r, time.Minute))
	r.commitRecords(&record.Switch{Kind: record.Freeze})
	r.wait(2 * time.Minute)
	c, repeat := r.Capture(), namedAt(r, time.Minute)
	rows := encodeCapture(t, c)
	backup := []record.Record{c.BeginRestore(), &record.LoadRows{Rows: rows}, new(record.FinishRestore)}
	r.answersWith(wire.Applied|wire.ReplayBit, "a repeat past the deadline", repeat)
	r.wait(time.Second)
	restored := expiringReplica(t)
	restored.clock = r.clock
	restored.commitRecords(backup...)
	r.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
	imported := expiringReplica(t)
	imported.clock = r.clock
	check(t, record.EachRow(rows, func(row *record.Row) {
		if row.Kind == record.NamedIDRow {
			imported.beside(&wire.Request{Kind: wire.KindAdoptID, Partition: row.Partition, Name: row.Name, Verdict: &row.Value})
		}
	}))
	for _, r := range []*replica{r, restored, imported} {
		r.wait(time.Second)
		r.answersWith(wire.TooOld, "its next attempt", repeat)
		r.answersWith(wire.Applied, "a new call", namedAt(r, time.Minute))
		r.answersWith(wire.TooOld, "an attempt after that", repeat)
	}
}
