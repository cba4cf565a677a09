package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/jsonl"
	"example.com/catena/internal/backup/namedids"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/dispatch"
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

	// It was all that the partition had, by either kind of ID, in the home or in a guest.
	for i, id := range []catena.ID{catena.NewExpiringID(), catena.NamedID("gift")} {
		home, guest := fmt.Sprint("home", i), fmt.Sprint("guest", i)
		s.commit(catena.NewTxn(home).Put("sword", nil).In(guest).Put("shield", nil))
		files := map[string]string{home: export(s, "--partition", home), guest: export(s, "--partition", guest)}
		s.commit(catena.NewTxn(home).WithID(id).MoveTo("sword", "market", home).In(guest).MoveTo("shield", "market", guest))
		for partition, file := range files {
			refused(fmt.Sprintf("the partition %q", partition), file)
		}
	}

	// It was alone in its batch.
	wide := catena.NewTxn("wide")
	for n := range 501 {
		wide.Put(fmt.Sprintf("%03d", n), nil)
	}
	s.commit(wide)
	file = export(s, "--partition", "wide")
	s.commit(catena.NewTxn("wide").MoveTo("500", "market", "lot"))
	refused(`the partition "wide", which lacks the key "500"`, file)

	// It is gold that has been spent.
	s.commit(catena.NewTxn("purse").Add("gold", 100))
	file = export(s, "--partition", "purse")
	s.commit(catena.NewTxn("purse").Spend("gold", 60))
	refused(`another value for the key "gold"`, file, "--overwrite")

	// Another export has brought it. That import's own IDs stay behind when the partition goes on to a third.
	s.run("import", file, "--partition", "copy")
	refused(`the partition "copy"`, export(s, "--partition", "chest"), "--partition", "copy")
	file = export(s, "--partition", "copy")
	if s.run("import", file, "--partition", "third"); s.gold("third") != 100 || strings.Contains(string(must(os.ReadFile(file))), "catena-import") {
		t.Errorf("the third partition has %d gold from %s", s.gold("third"), must(os.ReadFile(file)))
	}
}

// passes is an input that calls back before each reading but the first, and reads from what that returns.
type passes struct {
	io.Reader
	next func() io.Reader
}

func (p *passes) Seek(int64, int) (int64, error) {
	p.Reader = p.next()
	return 0, nil
}

// importWith has the last reading, which stores the keys, come from last. Any of those before it must see all lines.
func (s *site) importWith(lines, into string, last func() io.Reader) error {
	var notes lockedNotes
	in := &passes{strings.NewReader(lines), func() io.Reader {
		if notes.has("had another outcome") {
			return last()
		}
		return strings.NewReader(lines)
	}}
	return s.importThrough(s.heads(), in, into, &notes)
}

// importThrough imports as the command does, with these heads.
func (s *site) importThrough(heads *control.Cluster, in io.ReadSeeker, into string, notes io.Writer) error {
	_, err := jsonl.Import(s.t.Context(), s.client, in, s.importOptions(heads, into, notes))
	return err
}

func (s *site) importOptions(heads *control.Cluster, into string, notes io.Writer) jsonl.ImportOptions {
	return jsonl.ImportOptions{
		Into: into, Progress: notes,
		MayEditIDs: func(release.Level) error { return nil },
		WithHeads:  func(use func(*control.Cluster) error) error { return use(heads) },
		NewEditor: func() *namedids.Editor {
			return namedids.NewEditor(s.t.Context(), dispatch.Options{Seeds: strings.Split(s.Address(), ","), Timeout: patience, Network: new(transport.Network)})
		},
	}
}

type lockedNotes struct {
	mu   sync.Mutex
	text strings.Builder
}

func (n *lockedNotes) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.text.Write(p)
}

func (n *lockedNotes) has(text string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Contains(n.text.String(), text)
}

func TestAnImportStoresEachKeyOnceBesideTrades(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	has := func(partition, key string) bool { return must(s.client.Get(t.Context(), partition, key)).Exists() }

	// Each of these keys is a batch, and the first 64 fill a round.
	const keys = 66
	for n := range keys {
		s.commit(catena.NewTxn("realm").Put(fmt.Sprintf("%02d", n), bytes.Repeat([]byte("x"), 256<<10)))
	}
	lines := s.export("--partition", "realm")
	check(t, s.importWith(lines, "realm", func() io.Reader {
		s.commit(catena.NewTxn("realm").MoveTo("00", "market", "first"))
		return strings.NewReader(lines)
	}))
	if has("realm", "00") {
		t.Error("the import has brought back what was sold after its check")
	}

	err := s.importWith(lines, "copy", func() io.Reader {
		return io.MultiReader(strings.NewReader(lines[:strings.Index(lines, `"key":"65"`)]), iotest.ErrReader(io.ErrUnexpectedEOF))
	})
	if !errors.Is(err, jsonl.ErrUnfinished) || !has("copy", "00") || has("copy", "65") {
		t.Fatalf("the interrupted import gave %v", err)
	}
	s.commit(catena.NewTxn("copy").MoveTo("00", "market", "second").Put("01", nil))
	if _, code := s.command(lines, io.Discard, "import", "--partition", "copy"); code != 3 {
		t.Errorf("the second run exits with %d, although a key has gone", code)
	}
	if n := must(s.client.Count(t.Context(), "copy", catena.Range{})); n != keys-1 || has("copy", "00") {
		t.Errorf("after a sale and a second run, there are %d keys of %d", n, keys)
	}
	s.commit(catena.NewTxn("copy").ClearPartition())
	if s.refusesImport(lines, "--partition", "copy"); has("copy", "65") {
		t.Error("a third run has stored a key again")
	}

	// Two exports of one item meet in a partition that is still empty.
	s.commit(catena.NewTxn("bob").Put("sword", nil))
	earlier := s.export("--partition", "bob")
	s.commit(catena.NewTxn("bob").Move("sword", "hand"))
	check(t, s.importWith(earlier, "both", func() io.Reader {
		s.command(s.export("--partition", "bob"), io.Discard, "import", "--partition", "both")
		return strings.NewReader(earlier)
	}))
	if !has("both", "sword") || has("both", "hand") {
		t.Error("the partition does not have the first export alone")
	}
}

func TestAnImportRefusesAPartitionThatWasEmptiedLongAgo(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, IDWindow: 2 * time.Second})
	// On a crowded machine an ID can expire before it has run.
	apply := func(txn *catena.Txn) *catena.Txn {
		eventually(t, "a commit is applied", func() bool { return s.commitOnceOpen(txn.WithID(catena.NewExpiringID())) == nil })
		return txn
	}
	apply(catena.NewTxn("bob").Put("sword", nil))
	lines := s.export("--partition", "bob")
	apply(catena.NewTxn("bob").Delete("sword"))
	later := apply(catena.NewTxn("alice").Put("sword", nil))
	eventually(t, "the shard has forgotten those IDs", func() bool {
		s.command("", io.Discard, "put", "clock", "k", "v")
		return errors.Is(s.commitOnceOpen(later), catena.ErrTooOld)
	})
	s.refusesImport(lines)
}

func TestANewerExportDoesNotGoBesideAnOlderOne(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}
	old, s := start(t, alone), start(t, alone)
	for _, shop := range []string{"stocked", "emptied"} {
		first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
		stock := catena.NewTxn(shop).Put("sword", nil)
		if shop == "stocked" {
			stock.Put("shield", nil)
		} else {
			old, s = start(t, alone), start(t, alone)
		}
		old.commit(stock)
		old.run("export", first)
		s.run("import", first)
		old.commit(catena.NewTxn(shop).Delete("sword"))
		old.commit(catena.NewTxn("buyer").Put("sword", nil))
		old.run("export", second)
		s.refusesImport(string(must(os.ReadFile(second))))
	}
}

// refusesImport also checks that no key has changed.
func (s *site) refusesImport(lines string, flags ...string) {
	s.t.Helper()
	before := s.export("--no-ids")
	var notes strings.Builder
	if _, code := s.command(lines, &notes, append([]string{"import"}, flags...)...); code != 3 || !strings.Contains(notes.String(), "nothing was imported") {
		s.t.Errorf("the import with %v exits with %d: %s", flags, code, &notes)
	}
	if after := s.export("--no-ids"); after != before {
		s.t.Errorf("the import with %v has made\n%s\nof\n%s", flags, after, before)
	}
}
