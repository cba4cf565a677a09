package restore_test

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnImportRefusesWhatWouldExistTwice(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}
	old, s := start(t, alone), start(t, alone)
	export := func(from *site, flags ...string) string {
		file := filepath.Join(t.TempDir(), "export")
		from.run(append([]string{"export", file}, flags...)...)
		return file
	}
	refused := func(because string, args ...string) {
		t.Helper()
		before := s.run("export", "-", "--no-ids")
		var notes strings.Builder
		if _, code := s.command("", &notes, append([]string{"import"}, args...)...); code != 3 || !strings.Contains(notes.String(), "nothing was imported") || !strings.Contains(notes.String(), because) {
			t.Errorf("%v: exit code %d and %q; want a refusal with %q", args, code, &notes, because)
		}
		if after := s.run("export", "-", "--no-ids"); after != before {
			t.Errorf("%v has made\n%s\nof\n%s", args, after, before)
		}
	}

	// One payment has run in both clusters, with other guests. The home's keys do not show it.
	for site, guest := range map[*site]string{old: "first", s: "second"} {
		site.commit(catena.NewTxn("shop").WithID(catena.NamedID("payment")).Add("sales", 1).In(guest).Add("gold", 100))
		must(site.client.Get(t.Context(), guest, "gold"))
	}
	refused(`the ID "payment" of partition "shop"`, export(old))
	refused(`the ID "payment" of partition "shop"`, export(old, "--partition", "shop"), "--overwrite")
	s.commit(catena.NewTxn("shop").Delete("sales"))
	copying := []string{"restore", old.backup(), "--partition", "shop", "--as", "shop"}
	s.refuses("have each applied the IDs payment", copying...)
	s.run(append(copying, "--split-commits")...)

	// The sword has gone to another key, beside a key that stays or alone.
	s.commit(catena.NewTxn("realm").Put("bob/name", nil).Put("bob/sword", nil))
	s.commit(catena.NewTxn("chest").Put("bob/sword", nil))
	for _, partition := range []string{"realm", "chest"} {
		file := export(s, "--partition", partition)
		s.run("import", file)
		s.commit(catena.NewTxn(partition).Delete("bob/sword").Put("alice/sword", nil))
		refused(fmt.Sprintf(`the partition %q, which lacks the key "bob/sword"`, partition), file)
		refused("--merge", file, "--overwrite")
		if s.run("import", file, "--merge"); !must(s.client.Get(t.Context(), partition, "bob/sword")).Exists() {
			t.Errorf("the merge has not brought the key to %s", partition)
		}
	}

	// It has left the partition.
	file := export(s, "--partition", "realm")
	s.commit(catena.NewTxn("realm").Delete("bob/sword"))
	refused(`the partition "realm"`, file)
	if _, code := s.command(`{"partition":"realm","key":"bob/name","value":""}`+"\n"+`{"partition":"realm","key":"new","value":""}`, io.Discard, "import"); code != 0 {
		t.Errorf("plain keys give the exit code %d", code)
	}

	// An import was interrupted after its first commit.
	var keys strings.Builder
	for n := range 1200 {
		fmt.Fprintf(&keys, `{"partition":"wide","key":"%04d","value":""}`+"\n", n)
	}
	for site, lines := range map[*site]int{old: 1200, s: 500} {
		if _, code := site.command(keys.String()[:keys.Len()/1200*lines], io.Discard, "import"); code != 0 {
			t.Fatalf("plain keys give the exit code %d", code)
		}
	}
	s.run("import", export(old, "--partition", "wide"))

	t.Run("into a partition that has given its only key away", func(t *testing.T) {
		s.commit(catena.NewTxn("bob").Put("sword", nil))
		file := export(s, "--partition", "bob")
		s.commit(catena.NewTxn("bob").Delete("sword").In("alice").Put("sword", nil))
		var broken error
		if _, code := s.command("", io.Discard, "import", file); code == 0 {
			broken = errors.New("the import has brought the sword back")
		}
		knownbug.Shows(t, "an import takes a partition that has lost all its keys for one that never had them", broken)
	})
}
