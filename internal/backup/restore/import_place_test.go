package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/jsonl"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

var oneNode = launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}

func TestAFinishedImportSucceedsAgainOnlyWhileItsKeysAreThere(t *testing.T) {
	testcluster.Parallel(t)
	old, s := start(t, oneNode), start(t, oneNode)
	old.commit(catena.NewTxn("realm").Add("gold", 100))
	lines := old.export()
	for _, partition := range []string{"realm", "copy"} {
		s.importText(lines, "--partition", partition)
		s.importText(lines, "--partition", partition)
		s.run("clear", partition)
		s.refusesImport(lines, "--partition", partition)
		s.run("forget-ids", partition, "--all")
		s.refusesImport(lines, "--partition", partition)
		if s.importText(lines, "--partition", partition, "--merge"); s.gold(partition) != 100 {
			t.Errorf("the merge has left %d gold in %s", s.gold(partition), partition)
		}
	}
}

func TestAnExportOfKeysWithNoIDIsStillAnExport(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, oneNode)
	s.commit(catena.NewTxn("realm").Put("sword", nil).Put("shield", nil))
	s.run("restore", s.backup(), "--partition", "realm", "--as", "copy")
	lines := s.export("--partition", "copy")
	s.commit(catena.NewTxn("copy").MoveTo("sword", "market", "sword"))
	s.refusesImport(lines)

	fresh := start(t, oneNode)
	if fresh.importText(lines); fresh.export("--no-ids") != strings.Join(keyLines(lines), "") {
		t.Errorf("a new cluster has\n%s\nof\n%s", fresh.export("--no-ids"), lines)
	}
}

func keyLines(lines string) []string {
	return slices.DeleteFunc(slices.Collect(strings.Lines(lines)), func(line string) bool { return !strings.Contains(line, `"key":`) })
}

func (s *site) interruptAfterClaim(lines string) {
	in := &passes{strings.NewReader(lines), func() io.Reader { return iotest.ErrReader(io.ErrUnexpectedEOF) }}
	if err := s.importThrough(s.heads(), in, "", io.Discard); !errors.Is(err, jsonl.ErrUnfinished) {
		s.t.Fatalf("the interrupted import gave %v", err)
	}
}

func TestARetryBetweenTwoRunsOfAnImportDoesNotPayTwice(t *testing.T) {
	testcluster.Parallel(t)
	old := start(t, oneNode)
	id := catena.NewExpiringID()
	// The key is another in each run, so no key of the export clashes with the retry's.
	old.commit(catena.NewTxn("realm").WithID(id).Put("prize/1", nil))
	lines := old.export()
	s := start(t, oneNode)
	s.interruptAfterClaim(lines)
	s.commit(catena.NewTxn("realm").WithID(id).Put("prize/2", nil))
	s.refusesImport(lines)

	s = start(t, oneNode)
	s.interruptAfterClaim(lines)
	if s.importText(lines); !must(s.client.Get(t.Context(), "realm", "prize/1")).Exists() {
		t.Error("with no retry, the second run has not stored the key")
	}

	// It comes after the only run's check, before the IDs.
	s = start(t, oneNode)
	retried := false
	in := &passes{strings.NewReader(lines), func() io.Reader {
		if !retried {
			retried = true
			s.commit(catena.NewTxn("realm").WithID(id).Put("prize/2", nil))
		}
		return strings.NewReader(lines)
	}}
	if err := s.importThrough(s.heads(), in, "", io.Discard); !jsonl.IsRefusal(err) || must(s.client.Get(t.Context(), "realm", "prize/1")).Exists() {
		t.Errorf("beside the retry, the import gave %v", err)
	}
}

func TestAnImportSeesARetryThatHasLeftNothingBehind(t *testing.T) {
	testcluster.Parallel(t)
	old := start(t, oneNode)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, IDWindow: 2 * time.Second})
	old.commit(catena.NewTxn("realm").Put("prize", nil))
	s.interruptAfterClaim(old.export())
	// The hash has only the keys, so the ID may be made this late. On a crowded machine it can expire before it has run.
	var id catena.ID
	prize := func() *catena.Txn { return catena.NewTxn("realm").WithID(id).Put("prize", nil) }
	eventually(t, "the retry is applied", func() bool { id = catena.NewExpiringID(); return s.commitOnceOpen(prize()) == nil })
	old.commit(prize())
	eventually(t, "the prize is spent", func() bool {
		id = catena.NewExpiringID()
		return s.commitOnceOpen(catena.NewTxn("realm").WithID(id).Delete("prize")) == nil
	})
	eventually(t, "the shard has forgotten those IDs", func() bool {
		// A refusal moves the shard's time, and leaves it unused.
		_ = s.commitOnceOpen(catena.NewTxn("clock").Spend("gold", 1))
		return strings.Count(s.export("--partition", "realm"), "\n") <= 1
	})
	var broken error
	if _, code := s.command(old.export(), io.Discard, "import"); code == 0 {
		broken = errors.New("the import has brought the prize a second time")
	}
	knownbug.Shows(t, "an import misses a retry between its runs whose keys and ID have gone", broken)
}

func TestAnImportDoesNotRefillALostPartition(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, oneNode)
	for _, into := range []string{"realm", "copy"} {
		s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
		s.run("thaw", "--without-restore")
		old.commit(catena.NewTxn("realm").Put("sword", nil))
		lines := old.export()
		s.importText(lines, "--partition", into)
		lost := (&cluster.Owners{Founders: 2}).Locate(cluster.HashOf(into))
		buyer := testcluster.PartitionsByShard("buyer-", 2)[1-lost]
		s.commit(catena.NewTxn(buyer).Put("sword", nil).In(into).Delete("sword"))
		s.loseShard(lost)
		s.run("thaw", "--without-restore")
		if into == "realm" {
			s.refusesImport(lines, "--partition", into)
			continue
		}
		var broken error
		if _, code := s.command(lines, io.Discard, "import", "--partition", into); code == 0 {
			broken = errors.New("the copy has its sword again")
		}
		knownbug.Shows(t, "a copy that a forced recovery has lost can be imported again", broken)
	}
}

func TestASecondRunOfAnInterruptedMergeBringsNothingBack(t *testing.T) {
	testcluster.Parallel(t)
	old, s := start(t, oneNode), start(t, oneNode)
	s.commit(catena.NewTxn("market").Add("gold", 1))
	// Each of these keys is a batch, and the first 64 fill a round.
	const keys = 66
	for n := range keys {
		old.commit(catena.NewTxn("realm").Put(fmt.Sprintf("%02d", n), bytes.Repeat([]byte("x"), 256<<10)))
	}
	lines := old.export("--partition", "realm")
	has := func(key string) bool { return must(s.client.Get(t.Context(), "realm", key)).Exists() }
	var notes lockedNotes
	options := s.importOptions(s.heads(), "", &notes)
	options.Merge = true
	_, err := jsonl.Import(t.Context(), s.client, &passes{strings.NewReader(lines), func() io.Reader {
		if !notes.has("had another outcome") {
			return strings.NewReader(lines)
		}
		return io.MultiReader(strings.NewReader(lines[:strings.Index(lines, `"key":"65"`)]), iotest.ErrReader(io.ErrUnexpectedEOF))
	}}, options)
	if !errors.Is(err, jsonl.ErrUnfinished) || !has("00") || has("65") {
		t.Fatalf("the interrupted merge gave %v", err)
	}
	s.commit(catena.NewTxn("realm").MoveTo("00", "market", "sold"))
	if _, code := s.command(lines, io.Discard, "import", "--merge"); code != 3 || has("00") || !has("65") {
		t.Errorf("the second run exits with %d. The sold key is back: %v. The last is stored: %v", code, has("00"), has("65"))
	}
}

func TestAnOldLossBarsNoCopy(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run("thaw", "--without-restore")
	names := testcluster.PartitionsByShard("realm-", 2)
	s.commit(catena.NewTxn(names[0]).Put("sword", nil))
	s.loseShard(1)
	s.run("thaw", "--without-restore")
	if s.importText(s.export("--partition", names[0]), "--partition", names[1]); !must(s.client.Get(t.Context(), names[1], "sword")).Exists() {
		t.Error("the copy lacks its key")
	}
}
