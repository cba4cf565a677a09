package store

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func (o *office) adopts(row *record.Row) {
	o.t.Helper()
	value := row.Value
	o.answersWith(wire.Applied, "an import", &wire.Request{Kind: wire.KindAdoptID, Partition: row.Partition, Name: row.Name, Verdict: &value})
}

// exported returns another head that has imported the IDs of this one.
func (o *office) exported(t *testing.T) *office {
	target, c := newOffice(t), o.Capture()
	target.clock = o.clock
	adopt := func(row *record.Row, _ engine.Cursor) error { target.adopts(row); return nil }
	check(t, c.Scan(engine.Selection{KeysOnly: true, OnlyNamed: true, Named: true, Remnants: true, Traces: true}, engine.Cursor{}, engine.Visitor{Record: adopt, Interrupt: func() {}}))
	check(t, c.Discard())
	return target
}

func TestAnExportHasTheTracesOfNamedIDs(t *testing.T) {
	b := newBranches(t)
	b.pays(wire.Applied, "the first call", 0)
	b.guest = b.guest.exported(t)
	b.loseHome(t)
	b.pays(wire.TooOld, "its second delivery", 0)
}

func TestAnExportHasMarkers(t *testing.T) {
	o, copied := newOffice(t), commitAt(startClock.Wall, 1, add("gold", 1))
	row := record.Marker(copied.Partition, copied.Expiring[:], nil, time.Hour)
	o.commitRecords(&record.NamedID{Partition: copied.Partition, Name: row.Key, Verdict: row.Value})
	o.exported(t).answersWith(wire.TooOld, "the retry of a copied ID", copied)
}

func TestAnImportTakesTheTimeOfALossUnderRelease07(t *testing.T) {
	b := newBranches(t)
	b.wait(2 * time.Hour)
	lost := binary.AppendUvarint(bytes.Clone(record.LossVerdict), uint64(record.ClockAt(startClock.Wall)+1))
	b.home.adopts(&record.Row{Kind: record.NamedIDRow, Partition: []byte("p"), Name: []byte("a loss"), Value: wire.Value{Kind: wire.Bytes, Bytes: lost}})
	if status := b.update("runner-up"); status != wire.TooOld {
		t.Errorf("a call from before the loss got the status %d", status)
	}
}

func TestAnExportHasTheTraceOfAPartThatItSettles(t *testing.T) {
	b := newBranches(t)
	if status := b.send(0); status != wire.Applied {
		t.Fatalf("the first call got the status %d", status)
	}
	// The guest has yet to hear of the decision.
	home, guest := b.home.Capture(), b.guest.Capture()
	settlements := must(record.Settle([][]byte{home.Pending, guest.Pending}, nil))
	check(t, home.Discard())
	check(t, guest.Discard())
	b.guest = b.guest.exported(t)
	for i := range settlements[1].Traces {
		b.guest.adopts(&settlements[1].Traces[i])
	}
	b.loseHome(t)
	b.pays(wire.TooOld, "its second delivery", 0)
}

func TestAGuestThatIsImportedWithoutItsHomeTakesNoCommitTwice(t *testing.T) {
	source := newBranches(t)
	imported := func() *branches { return &branches{home: newOffice(t), guest: source.guest.exported(t)} }
	imported().pays(wire.Applied, "a call that the source has not had", 0)
	source.pays(wire.Applied, "the source's call", 0)
	imported().pays(wire.TooOld, "the call whose part the guest has", 0)
}
