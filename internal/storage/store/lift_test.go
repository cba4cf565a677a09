package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

func TestTheEndOfAnOutcomeThatChangedNothingLiftsNoTrace(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindResolve, wire.KindCommit} {
		b := newBranches(t)
		b.pays(wire.Applied, "the first delivery", time.Hour)
		b.loseHome(t)
		r := commitAt(b.home.clock.Wall, 1, add("orders", -1))
		if r.Kind, r.Name, r.Keep, r.Began = kind, []byte("order"), 3000, b.home.clock.Wall.UnixMilli(); kind == wire.KindResolve {
			r.Ops = nil
		}
		b.home.answersWith(wire.Refused, "a call with a short keep", r)
		b.wait(time.Minute)
		b.home.sweepAll()
		b.pays(wire.TooOld, "the second delivery", time.Hour)
		b.wait(time.Hour)
		b.pays(wire.Applied, "a call after the first one's end", time.Hour)
	}
}

// paysAgain delivers a use of the name that has paid the guest, and is still kept.
func (b *branches) paysAgain() error {
	b.wait(time.Second)
	b.home.sweepAll()
	b.wait(2 * time.Minute)
	if status := b.send(time.Hour); status != wire.TooOld {
		return fmt.Errorf("the second delivery got the status %d", status)
	}
	return nil
}

func TestTheCopyOfAnOlderHomeLiftsNoTraceOfALaterUse(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first use", time.Minute)
	var first []txn.Write
	check(t, record.EachRow(encodeCapture(t, b.home.Capture()), func(row *record.Row) {
		if row.Kind == record.NamedIDRow && string(row.Name) == "order" {
			value := row.Value
			value.Bytes = append([]byte(nil), value.Bytes...)
			first = append(first, txn.Write{Key: []byte("order"), Value: value})
		}
	}))
	b.wait(2 * time.Minute)
	b.home.sweepAll()
	b.pays(wire.Applied, "the second use", time.Hour)
	b.loseHome(t)
	copier := &locker{b.home.replica, record.Lock{Owner: 1}}
	b.home.answers(nil, copier.take())
	step := copier.write(1)
	step.IDs = first
	b.home.answers(nil, step, copier.open())
	knownbug.Shows(t, "the copy of a home from before a name's later use lets that use pay its guest again", b.paysAgain())
}

func TestAThawAtLevel2LiftsNoTraceOfALaterUse(t *testing.T) {
	b := newBranches(t)
	b.home.clock.Level, b.guest.clock.Level = release.Level2, release.Level2
	b.pays(wire.Applied, "the first use", time.Minute)
	older := newOffice(t)
	older.clock = b.home.clock
	for _, e := range b.home.log {
		older.commitPayload(e.Payload)
	}
	older.commitRecords(&record.Switch{Kind: record.Freeze})
	b.wait(2 * time.Minute)
	b.home.sweepAll()
	b.pays(wire.Applied, "the second use", time.Hour)
	b.wait(time.Second)
	older.clock, b.home = b.home.clock, older
	b.home.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
	knownbug.Shows(t, "below level 3, an end that was put off lets a name's lost use pay its guest again", b.paysAgain())
}
