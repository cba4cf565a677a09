package backup_test

import (
	"errors"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestALateAttemptFindsItsIDForgottenEvenInAnotherShard(t *testing.T) {
	t.Parallel()
	s, began := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), time.Now()
	realms := testcluster.PartitionsByShard("realm-", 2)
	pay := func(realm string) *catena.Txn {
		return catena.NewTxn(realm).WithID(catena.NamedID("order")).Add("gold", 1)
	}
	for _, realm := range realms {
		s.commit(pay(realm).BegunAt(began))
	}
	for _, realm := range realms {
		s.run("forget-ids", realm, "--all")
	}
	s.run("reshard", "2")
	for _, realm := range realms {
		if _, err := s.client.Commit(t.Context(), pay(realm).BegunAt(began)); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("a late attempt in %s gives %v", realm, err)
		}
		s.commit(pay(realm))
		must(s.client.UpdateWithID(t.Context(), realm, catena.NamedID("gift"), func(r *catena.Run) error { r.Add("gold", 1); return nil }))
		soldOut := errors.New("sold out")
		if _, err := s.client.UpdateWithID(t.Context(), realm, catena.NamedID("sale"), func(*catena.Run) error { return soldOut }); !errors.Is(err, soldOut) {
			t.Errorf("an update that gives up in %s ends with %v", realm, err)
		}
		if gold := s.gold(realm); gold != 3 {
			t.Errorf("three calls have paid %d in %s", gold, realm)
		}
	}
}
