package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

func TestARetryNeverGetsTheOutcomeOfALaterCall(t *testing.T) {
	r := expiringReplica(t)
	first := namedAt(r, 10*time.Second)
	r.outcome(first)
	r.wait(time.Minute)
	r.sweepAll()
	later := namedAt(r, 10*time.Second)
	later.Ops = commitAt(r.clock.Wall, 1, add("gold", 2)).Ops
	if status := wire.Status(r.beside(later)[0]); status != wire.Applied {
		t.Fatalf("the later call got the status %d", status)
	}
	var broken error
	if status := wire.Status(r.beside(first)[0]); status != wire.TooOld {
		broken = fmt.Errorf("the retry of an applied call got the status %d", status)
	}
	check(t, broken)
}

func TestARemnantThatIsImportedWithoutItsIDBarsNoNewCall(t *testing.T) {
	from, r := expiringReplica(t), expiringReplica(t)
	from.outcome(namedAt(from, 24*time.Hour))
	r.outcome(namedAt(r, 10*time.Second))
	check(t, record.EachRow(encodeCapture(t, from.Capture()), func(row *record.Row) {
		if row.Kind == record.NamedIDRow {
			r.beside(&wire.Request{Kind: wire.KindAdoptID, Partition: row.Partition, Name: row.Name, Verdict: &row.Value})
		}
	}))
	r.wait(2 * time.Hour)
	r.sweepAll()
	var broken error
	if status := wire.Status(r.beside(namedAt(r, 10*time.Second))[0]); status != wire.Applied {
		broken = fmt.Errorf("a new call got the status %d", status)
	}
	check(t, broken)
}

func TestADeletedKeyLeavesTheIndexOfDeadlines(t *testing.T) {
	r := expiringReplica(t)
	r.write(putFor("mail", 1000*time.Hour))
	r.flush()
	r.write(wire.Op{Code: wire.OpDelete, Key: []byte("mail")})
	r.flush()
	var broken error
	if items := r.indexedDeadlines(); len(items) > 0 {
		broken = fmt.Errorf("the index has %q", items[0].Row)
	}
	check(t, broken)
}

func TestARetryFromAheadNeverGetsTheOutcomeOfALaterCall(t *testing.T) {
	r := expiringReplica(t)
	first := namedAt(r, 10*time.Second)
	first.Began += 30_000
	r.outcome(first)
	r.wait(35 * time.Second)
	r.answersWith(wire.Applied, "the later call", namedAt(r, 10*time.Second))
	r.answersWith(wire.TooOld, "the retry", first)
}

func TestMovedValuesAreNotRepeatedOverASlowLink(t *testing.T) {
	o := newOffice(t)
	o.begin("home", put("save", make([]byte, wire.MaxPart/2)))
	o.begin("home", moveTo("save", "guest"))
	copies := 0
	o.lose = func(m *cross.Message) bool {
		onItsWay := len(m.Body) >= wire.Large
		if onItsWay {
			copies++
		}
		return onItsWay
	}
	if o.pass(2 * time.Second); copies > 3 {
		t.Errorf("the value was sent %d times in 2 s", copies)
	}
}
