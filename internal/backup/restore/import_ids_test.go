package restore_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func (s *site) importText(lines string, flags ...string) {
	s.t.Helper()
	var notes strings.Builder
	if _, code := s.command(lines, &notes, append([]string{"import"}, flags...)...); code != 0 {
		s.t.Fatalf("the import's exit code is %d: %s", code, &notes)
	}
}

func TestNoExpiringIDRunsAgainAfterAnImport(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s, id := start(t, alone), start(t, alone), catena.NewExpiringID()
	pay := func(s *site, partition string, id catena.ID) error {
		return s.commitOnceOpen(catena.NewTxn(partition).WithID(id).Add("gold", 100))
	}
	check(t, errors.Join(pay(old, "realm", id), pay(old, "neighbour", catena.NewExpiringID())))
	s.importText(old.run("export"))
	s.importText(old.run("export", "--partition", "realm"), "--partition", "renamed")
	s.importText(s.run("export", "--partition", "renamed"), "--partition", "renamed twice")
	for _, p := range []string{"realm", "renamed", "renamed twice"} {
		if err := pay(s, p, id); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("in %s the retry gave %v", p, err)
		}
		if check(t, pay(s, p, catena.NewExpiringID())); s.gold(p) != 200 {
			t.Errorf("in %s two payments of 100 have left %d", p, s.gold(p))
		}
	}
	old.importText(old.run("export"))
	if check(t, pay(old, "realm", id)); old.gold("realm") != 100 {
		t.Errorf("its own export has left the source with %d", old.gold("realm"))
	}
}

func TestAnImportIntoALongerWindowRunsNoIDThatItsSourceHadForgotten(t *testing.T) {
	testcluster.Parallel(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, IDWindow: 2 * time.Second})
	var id catena.ID
	pay := func(s *site) error { return s.commitOnceOpen(catena.NewTxn("realm").WithID(id).Add("gold", 100)) }
	// On a crowded machine an ID can expire before it has run.
	eventually(t, "a payment is applied", func() bool { id = catena.NewExpiringID(); return pay(old) == nil })
	eventually(t, "the source has forgotten the ID", func() bool {
		old.command("", io.Discard, "put", "clock", "k", "v")
		return errors.Is(pay(old), catena.ErrTooOld)
	})
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, IDWindow: 24 * time.Hour})
	s.importText(old.run("export"))
	if err := pay(s); !errors.Is(err, catena.ErrTooOld) || s.gold("realm") != old.gold("realm") {
		t.Errorf("the retry gave %v, and the gold is %d", err, s.gold("realm"))
	}
	s.commit(catena.NewTxn("realm").Add("gold", 1))
}
