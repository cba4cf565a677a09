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

// cancels reports whether a plain resolve of a name says that it never ran.
func (s *site) cancels(partition, name string) (cancelled bool) {
	s.t.Helper()
	eventually(s.t, "a resolve is answered", func() bool {
		_, err := s.client.Resolve(s.t.Context(), partition, catena.NamedID(name))
		cancelled = errors.Is(err, catena.ErrRefused)
		return cancelled || errors.Is(err, catena.ErrTooOld)
	})
	return cancelled
}

func TestAGuestThatComesAfterItsHomesCheckKeepsItsCommitFromBeingCancelled(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	realms := testcluster.PartitionsByShard("realm-", 2)
	home, guest := realms[0], realms[1]
	old := start(t, alone)
	check(t, old.commitOnceOpen(catena.NewTxn(home).WithID(catena.NamedID("prize")).Add("orders", 1).In(guest).Credit("gold", 100)))
	eventually(t, "the guest is paid", func() bool { return old.gold(guest) == 100 })
	lines, backup := old.run("export", "--partition", guest), old.backup()

	recovered := func() *site {
		s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
		s.run("thaw", "--without-restore")
		s.loseShard(0)
		s.run("thaw", "--without-restore")
		if !s.cancels(home, "unused") {
			t.Fatal("the check has a gap before any guest has come")
		}
		return s
	}
	s, copied, restored, sound := recovered(), recovered(), start(t, alone), start(t, alone)
	// The home's shard has given it away since the check.
	s.run("isolate", home)
	whole, ofHome, checked := s.run("export"), s.run("export", "--partition", home), s.backup()
	for name, bring := range map[string]func(*site){
		"a whole export and then the guest": func(s *site) { s.importText(whole); s.importText(lines, "--merge") },
		"the guest and then a whole export": func(s *site) { s.importText(lines); s.importText(whole) },
		"one file with both":                func(s *site) { s.importText(whole + lines) },
		"the home alone and then the guest": func(s *site) { s.importText(ofHome); s.importText(lines, "--merge") },
		"a copy of the home and the guest": func(s *site) {
			s.run("restore", checked, "--partition", home, "--as", home)
			s.importText(lines, "--merge")
		},
	} {
		t.Run(name, func(t *testing.T) {
			target := start(t, alone)
			if bring(target); target.cancels(home, "prize") {
				t.Error("the cluster has cancelled a commit whose guest is paid")
			}
			check(t, target.commitOnceOpen(catena.NewTxn(home).Add("orders", 1).In(guest).Credit("gold", 1)))
		})
	}
	restored.run("restore", checked)
	copied.run("restore", backup, "--partition", guest, "--as", guest)
	for name, s := range map[string]*site{"recovered": s, "restored": restored} {
		if !s.cancels(home, "still unused") {
			t.Errorf("the %s cluster is unsure before any guest has come", name)
		}
		if s.importText(lines, "--merge"); s.cancels(home, "prize") {
			t.Errorf("the %s cluster has cancelled a commit whose guest is paid", name)
		}
	}
	if copied.cancels(home, "prize") {
		t.Error("after a copy the cluster has cancelled a commit whose guest is paid")
	}
	if !s.cancels(guest, "unused") {
		t.Error("a shard that never had a loss or a move is unsure")
	}
	if sound.importText(lines); !sound.cancels(home, "unused") {
		t.Error("a cluster that never had a loss is unsure")
	}
}

// importAsIfLater imports like a command whose clock is a whole window ahead, and so takes every earlier ID for expired.
func (s *site) importAsIfLater(lines string) {
	heads := s.heads()
	heads.Settings.IDWindow = 0
	check(s.t, s.importThrough(heads, strings.NewReader(lines), "", io.Discard))
}

func TestAWholeImportIntoALongerWindowRunsNoIDOfAPartitionWithoutKeys(t *testing.T) {
	testcluster.Parallel(t)
	long := launch.Settings{Nodes: 1, Replicas: 1, Shards: 4, IDWindow: 24 * time.Hour}
	used, own := start(t, long), catena.NewExpiringID()
	mail := func(s *site, id catena.ID) error {
		return s.commitOnceOpen(catena.NewTxn("inbox").WithID(id).Add("gold", 100))
	}
	check(t, mail(used, own))

	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, IDWindow: 2 * time.Second})
	var id catena.ID
	// On a crowded machine an ID can expire before it has run.
	eventually(t, "a payment is applied", func() bool { id = catena.NewExpiringID(); return mail(old, id) == nil })
	eventually(t, "its key is deleted", func() bool { return old.commitOnceOpen(catena.NewTxn("inbox").Delete("gold")) == nil })
	var lines string
	eventually(t, "the source has forgotten all IDs of the partition", func() bool {
		old.command("", io.Discard, "put", "clock", "k", "v")
		lines = old.run("export")
		return !strings.Contains(lines, "inbox")
	})

	fresh, newer, misjudged := start(t, long), start(t, long), start(t, long)
	misjudged.importAsIfLater(lines)
	if err := mail(misjudged, id); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("after an import by a command whose clock is ahead, the retry gave %v", err)
	}
	recent := catena.NewExpiringID()
	check(t, newer.commitOnceOpen(catena.NewTxn("other").WithID(recent).Add("gold", 1)))
	for s, flags := range map[*site][]string{fresh: nil, newer: {"--merge"}} {
		s.importText(lines, flags...)
		s.importText(lines)
		if err := mail(s, id); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("the retry gave %v", err)
		}
		check(t, mail(s, catena.NewExpiringID()))
	}
	if _, err := newer.client.Resolve(t.Context(), "other", recent); err != nil {
		t.Errorf("an ID of the target's own gave %v", err)
	}

	var notes strings.Builder
	if _, code := used.command(lines, &notes, "import", "--merge"); code == 0 || !strings.Contains(notes.String(), "nothing was imported") || !strings.Contains(notes.String(), "Import after") {
		t.Errorf("beside an older ID of the target's own, the import exits with %d: %s", code, &notes)
	}
	if check(t, mail(used, own)); used.gold("inbox") != 100 {
		t.Errorf("the own ID of the target has left the gold at %d", used.gold("inbox"))
	}
}
