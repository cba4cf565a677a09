package store

import (
	"fmt"
	"testing"

	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/wire"
)

func TestAnImportedTraceBarsNoFirstUseOfAName(t *testing.T) {
	source := newBranches(t)
	firstUse := func() error {
		target := &branches{home: newOffice(t), guest: source.guest.exported(t)}
		if status := target.send(0); status != wire.Applied {
			return fmt.Errorf("the first use got the status %d", status)
		}
		return nil
	}
	check(t, firstUse())
	source.pays(wire.Applied, "the source's call", 0)
	knownbug.Shows(t, "a guest that is imported without its home bars the first use of a name", firstUse())
}
