package restore_test

import (
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestALateAttemptFindsItsIDForgottenEvenInAnotherShard(t *testing.T) {
	testcluster.Parallel(t)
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

func TestAnUndatedRetryFindsItsIDForgottenEvenAfterARestore(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	post := func(s *site, id string) string {
		body := `{"partition":"realm","id":"` + id + `","ops":[{"key":"gold","add":1}]}`
		response, err := http.Post("http://"+s.Nodes()[0].Address+"/v1/commit", "application/json", strings.NewReader(body))
		check(t, err)
		defer response.Body.Close()
		return string(must(io.ReadAll(response.Body)))
	}
	post(s, "order")
	s.run("forget-ids", "realm", "--all")
	if again, ids := s.run("forget-ids", "realm", "--all"), s.run("export", "-", "--ids"); again != "forgot 0 IDs\n" || strings.Contains(ids, `"id"`) {
		t.Errorf("a second command %s, and the export is %s", again, ids)
	}
	if all := strings.Join(s.records(), ""); strings.Contains(all, "order") {
		t.Errorf("a backup has the name: %q", all)
	}
	s.tickInto("realm")
	sites := []*site{s}
	for _, source := range []string{dir, s.backup()} {
		restored := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
		restored.run("restore", source)
		sites = append(sites, restored)
	}
	imported, file := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}), filepath.Join(t.TempDir(), "export")
	s.run("export", file)
	imported.run("import", file)
	for i, s := range append(sites, imported) {
		if retry, other := post(s, "order"), post(s, "next"); !strings.Contains(retry, "TOO_OLD") || s.gold("realm") != 2 {
			t.Errorf("in cluster %d the retry got %s, and another call %s", i, retry, other)
		}
	}
}

func TestTheEarliestCallAndTheRemnantsGoWhereverAPartitionGoes(t *testing.T) {
	testcluster.Parallel(t)
	small := launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}
	s, restored, imported, file := start(t, small), start(t, small), start(t, small), filepath.Join(t.TempDir(), "export")
	pay := func(realm, id string, began time.Time) *catena.Txn {
		return catena.NewTxn(realm).WithID(catena.NamedID(id)).BegunAt(began).Add("gold", 1)
	}
	began := time.Now()
	s.commit(pay("realm", "order", began))
	s.run("forget-ids", "realm", "--all")
	restored.run("restore", s.backup())
	s.run("export", file, "--partition", "realm")
	imported.run("import", file, "--partition", "merged")
	for realm, s := range map[string]*site{"realm": restored, "merged": imported} {
		// The second stands for an ID whose remnant has ended.
		for _, attempt := range []*catena.Txn{pay(realm, "order", began), pay(realm, "older", began.Add(-2*time.Hour))} {
			if _, err := s.client.Commit(t.Context(), attempt); !errors.Is(err, catena.ErrTooOld) {
				t.Errorf("a late attempt of %v in %s gives %v", attempt.ID(), realm, err)
			}
		}
		s.commit(pay(realm, "next", began))
	}
}
