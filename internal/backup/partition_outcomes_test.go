package backup_test

import (
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/cli/launch"
)

func TestACopyNamesTheIDsThatKeepAnotherOutcome(t *testing.T) {
	t.Parallel()
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	order := func() *catena.Txn { return catena.NewTxn("p").WithID(catena.NamedID("order")).Spend("gold", 30) }
	old.commit(catena.NewTxn("p").WithID(catena.NamedID("fill")).Add("gold", 100))
	old.commit(order())
	if s.commitOnceOpen(order()) == nil {
		t.Fatal("an empty partition has paid")
	}
	dir := old.backup()
	// The second copy finds the other ID too, with the same outcome.
	for range 2 {
		notes := s.spawn("restore", dir, "--partition", "p", "--as", "p").succeeds(`"order" has another outcome`)
		if strings.Count(notes, "another outcome") != 1 {
			t.Errorf("it names other IDs too: %s", notes)
		}
		s.commit(catena.NewTxn("p").Delete("gold"))
	}
}
