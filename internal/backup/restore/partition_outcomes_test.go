package restore_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnAppliedOutcomeThatComesWithItsKeysReplacesOnlyARefusal(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, file := start(t, alone), filepath.Join(t.TempDir(), "export")
	spend := func(s *site, id catena.ID, gold int64) error {
		return s.commitOnceOpen(catena.NewTxn("p").WithID(id).Spend("gold", gold))
	}
	order, expiring, tooDear, other := catena.NamedID("order"), catena.NewExpiringID(), catena.NewExpiringID(), catena.NamedID("other")
	old.commit(catena.NewTxn("p").WithID(catena.NamedID("fill")).Add("gold", 100))
	check(t, errors.Join(spend(old, order, 30), spend(old, expiring, 30), spend(old, other, 1)))
	if spend(old, tooDear, 1000) == nil {
		t.Fatal("it has paid more than it had")
	}
	old.run("export", file)
	namesOther := map[string]string{"restore": `"other" has another outcome`, "import": "; 1 more had another outcome"}
	for _, bring := range [][]string{{"restore", old.backup(), "--partition", "p", "--as", "p"}, {"import", file, "--merge"}} {
		s := start(t, alone)
		for id, gold := range map[*catena.ID]int64{&order: 30, &expiring: 30, &tooDear: 1000} {
			if err := spend(s, *id, gold); !errors.Is(err, catena.ErrRefused) {
				t.Fatalf("an empty partition gave %v", err)
			}
		}
		s.commit(catena.NewTxn("p").WithID(other).Delete("gold"))
		notes := s.spawn(bring...).succeeds("now replays as applied")
		if !strings.Contains(notes, `"order"`) || strings.Count(notes, "now replays") != 1 || strings.Count(notes, "another outcome") != 1 {
			t.Errorf("%s says: %s", bring[0], notes)
		}
		if err := spend(s, order, 30); err != nil {
			t.Errorf("after %s, the named ID gives %v", bring[0], err)
		}
		if err := spend(s, expiring, 30); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("after %s, the expiring ID gives %v", bring[0], err)
		}
		if err := spend(s, tooDear, 1000); !errors.Is(err, catena.ErrRefused) {
			t.Errorf("after %s, the ID that both have refused gives %v", bring[0], err)
		}
		if !s.commit(catena.NewTxn("p").WithID(other).Delete("gold")).Replay || s.gold("p") != 39 {
			t.Errorf("after %s, the ID that both have applied has run again, or the gold is %d for 39", bring[0], s.gold("p"))
		}
		// A second time it finds the other named IDs too, with the same outcomes.
		s.commit(catena.NewTxn("p").Delete("gold"))
		notes = s.spawn(bring...).succeeds(namesOther[bring[0]])
		if strings.Count(notes, "another outcome") != 1 || strings.Contains(notes, "now replays") {
			t.Errorf("a second %s names other IDs too: %s", bring[0], notes)
		}
	}
}
