package backup_test

import (
	"errors"
	"testing"

	"example.com/catena"
)

func TestAnIDThatARestoreHasBroughtBackGoesWithItsKeys(t *testing.T) {
	t.Parallel()
	s, dir, _ := archived(t, 1)
	named := func(id string) *catena.Txn { return catena.NewTxn("realm").WithID(catena.NamedID(id)).Add("gold", 1) }
	rewind := func(to string) { s.run("restore", dir, "--partition", "realm", "--at", to) }
	unpaid := s.tickInto("realm")
	s.commit(named("payment"))
	paid := s.lastChange("realm")
	rewind(unpaid)
	undone := s.lastChange("realm")

	trade := named("trade")
	trade.In("other").Credit("gold", 1)
	s.commit(trade)
	_, _ = s.client.Resolve(t.Context(), "realm", catena.NamedID("cancelled"))
	// Each of these writes IDs that came after undone: the payment's again, and those that must stay.
	traded := s.lastChange("realm")
	rewind(traded)
	rewind(paid)
	rewind(undone)
	if s.gold("realm") != 0 || s.commit(named("payment")).Replay || !s.commit(trade).Replay || s.gold("realm") != 1 || s.gold("other") != 1 {
		t.Errorf("the realm has %d gold and the other %d; want one payment, and the trade only there", s.gold("realm"), s.gold("other"))
	}
	if _, err := s.client.Commit(t.Context(), named("cancelled")); !errors.Is(err, catena.ErrRefused) {
		t.Errorf("a cancelled ID gave %v", err)
	}
}
