package store

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func TestAGuestThatIsImportedAfterTheCheckStopsItsUpdate(t *testing.T) {
	b := newBranches(t)
	if status := b.update("winner"); status != wire.Applied {
		t.Fatalf("the first run got the status %d", status)
	}
	export := b.guest.Capture()
	b.guest = newOffice(t)
	b.recoverHome(t)
	// The guest comes back to the home's own shard.
	adopt := func(row *record.Row, _ engine.Cursor) error { b.home.adopts(row); return nil }
	check(t, export.Scan(engine.Selection{KeysOnly: true, OnlyNamed: true, Named: true, Remnants: true, Traces: true}, engine.Cursor{}, engine.Visitor{Record: adopt, Interrupt: func() {}}))
	check(t, export.Discard())
	var broken error
	if b.update("runner-up") == wire.Applied {
		broken = errors.New("the same call has paid a second guest")
	}
	knownbug.Shows(t, "a guest that comes back after its home's check makes no gap", broken)
}
