package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestRestoreKeepsTheContract(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, ctx := start(t, launch.Settings{Nodes: 3, Shards: 4}), t.Context()
	requests := []*catena.Txn{
		catena.NewTxn("p").WithID(catena.NamedID("applied")).Add("gold", 5).Put("gone", nil),
		catena.NewTxn("p").WithID(catena.NamedID("refused")).Spend("gold", 50),
		catena.NewTxn("p").WithID(catena.NamedID("cancelled")).Add("gold", 1),
		catena.NewTxn("p").Spend("gold", 60),
		catena.NewTxn("p").Add("gold", 100).Delete("gone"),
	}
	_, _ = old.client.Resolve(ctx, "p", catena.NamedID("cancelled"))
	replay := func(s *site) (outcomes []any) {
		for _, txn := range requests {
			result, err := s.client.Commit(ctx, txn)
			outcomes = append(outcomes, result, err)
		}
		return outcomes
	}
	replay(old)
	first, gold, dir := replay(old), must(old.client.Get(ctx, "p", "gold")), old.backup()

	issued := map[catena.Version]bool{}
	write := func(s *site) {
		for range 20 {
			version := s.commit(catena.NewTxn("p").Add("gold", 1)).Version
			if issued[version] || version <= gold.Version {
				t.Fatalf("version %d was given out before", version)
			}
			issued[version] = true
		}
	}
	write(old)
	old.refuses("has been written to", "restore", dir)
	old.KillAll()

	for _, shards := range []int{4, 1} {
		s := start(t, launch.Settings{Nodes: 3, Shards: shards})
		s.run("restore", dir)
		s.KillAll()
		check(t, errors.Join(s.StartAll(), s.WaitReady(ctx)))
		if again := replay(s); !reflect.DeepEqual(again, first) {
			t.Errorf("the outcomes are %v; want %v", again, first)
		}
		if got := must(s.client.Get(ctx, "p", "gold")); !reflect.DeepEqual(got, gold) {
			t.Errorf("gold is %+v; want %+v", got, gold)
		}
		if _, err := s.client.Commit(ctx, catena.NewTxn("p").WithID(catena.NamedID("applied")).Add("gold", 6)); !errors.Is(err, catena.ErrInvalid) {
			t.Errorf("a known ID with another body: %v", err)
		}
		write(s)
		s.refuses("has finished", "restore", dir)
		s.KillAll()
	}
}

// The new cluster's window is long enough to take the forgotten ID for a new one.
func TestRestoreKeepsTheEdgeOfTheIDWindow(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 2, IDWindow: time.Second})
	forgotten := catena.NewTxn("p").Add("gold", 1)
	old.commit(forgotten)
	eventually(t, "the ID expires", func() bool {
		old.commit(catena.NewTxn("p").Add("other", 1))
		_, err := old.client.Commit(t.Context(), forgotten)
		return errors.Is(err, catena.ErrTooOld)
	})
	dir := old.backup()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 3, IDWindow: time.Hour})
	s.run("restore", dir)
	if _, err := s.client.Commit(t.Context(), forgotten); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("the forgotten ID: %v", err)
	}
	s.commit(catena.NewTxn("p").Add("gold", 1))
}

// fill writes incompressible values to many partitions.
func fill(s *site, megabytes int) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<10)
	for n := range megabytes * 16 {
		txn := catena.NewTxn(fmt.Sprint("p", n%50))
		for i := range 64 {
			_, _ = random.Read(value)
			txn.Put(fmt.Sprint(n, "/", i), value)
		}
		if n%2 == 0 {
			txn.WithID(catena.NamedID(fmt.Sprint(n)))
		}
		s.commit(txn)
	}
}

func TestDamagedBackupIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 3})
	fill(old, 1)
	good := old.backup()
	old.commit(catena.NewTxn("p1").Add("later", 1))
	later := old.backup()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	last, manifest := firstPiece(t, good, 2), "manifest.json"
	replace := func(from, to string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(from), []byte(to), 1) }
	}
	for _, c := range []struct {
		file, because string
		change        func([]byte) []byte
	}{
		{last, "checksum does not match", func(b []byte) []byte { b[len(b)/2] ^= 1; return b }},
		{last, "should have", func(b []byte) []byte { return b[:len(b)-1] }},
		{last, "should have", func(b []byte) []byte { return append(b, 0) }},
		{last, "incomplete", nil},
		{manifest, "never finished", nil},
		{manifest, "is damaged", func(b []byte) []byte { return b[:len(b)/2] }},
		{manifest, "checksum does not match", replace(`"version": "`, `"version": "1`)},
		{manifest, "has format 4", replace(`"format": 3`, `"format": 4`)},
		{manifest, "incomplete", func([]byte) []byte { return must(os.ReadFile(filepath.Join(later, manifest))) }},
		{last, "is damaged", func([]byte) []byte { return must(os.ReadFile(filepath.Join(good, firstPiece(t, good, 1)))) }},
	} {
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(good)))
		if path := filepath.Join(dir, c.file); c.change == nil {
			check(t, os.Remove(path))
		} else {
			check(t, os.WriteFile(path, c.change(must(os.ReadFile(path))), 0o600))
		}
		s.refuses(c.because, "restore", dir)
		s.refuses(c.because, "restore", "--check-only", dir)
	}
	// Any step of those restores would have tied the cluster to that backup.
	s.run("restore", later)
}

// A refusal has no version and changes no key, but its ID could clash with one in the backup.
func TestOneRefusalMakesAClusterNotEmpty(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	dir := s.backup()
	_, _ = s.client.Resolve(t.Context(), "p", catena.NamedID("id"))
	s.refuses("has been written to", "restore", dir)
	for _, partition := range testcluster.PartitionsByShard("p", 2) {
		s.commit(catena.NewTxn(partition).Add("k", 1))
	}
}

// failSecondRead has a file yield only its first three quarters the second time. It calls midway when half of it has been read again.
func failSecondRead(t *testing.T, path string, midway func()) (repair func()) {
	content := must(os.ReadFile(path))
	return pipeSecondRead(t, path, func(pipe io.Writer) {
		_, _ = pipe.Write(content[:len(content)/2])
		midway()
		_, _ = pipe.Write(content[len(content)/2 : len(content)/4*3])
	})
}

// pipeSecondRead makes a file a pipe that yields all of it once, and then what second writes.
func pipeSecondRead(t *testing.T, path string, second func(io.Writer)) (repair func()) {
	content := must(os.ReadFile(path))
	newPipe := func() {
		if err := errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)); err != nil {
			t.Error(err)
		}
	}
	newPipe()
	go func() {
		pipe := must(os.OpenFile(path, os.O_WRONLY, 0))
		newPipe()
		must(pipe.Write(content))
		_ = pipe.Close()
		pipe = must(os.OpenFile(path, os.O_WRONLY, 0))
		defer pipe.Close()
		second(pipe)
	}()
	return func() { check(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600))) }
}

func TestInterruptedRestoreCarriesOn(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 2})
	other := old.backup()
	fill(old, 32)
	old.commit(catena.NewTxn("p1").Put("largest", make([]byte, 4<<20)))
	want, dir := old.records(), old.backup()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 4, Shards: 3})
	head := must(s.Chain(t.Context(), 1))[0]
	repair := failSecondRead(t, filepath.Join(dir, firstPiece(t, dir, 1)), head.Kill)
	s.refuses("Run the same command again", "restore", dir, "--parallel", "1")
	repair()
	counts, _ := readManifest(t, dir).Total()
	if loaded := must(restore.Loaded(t.Context(), s.heads())); loaded == 0 || loaded >= counts.Keys+counts.IDs {
		t.Fatalf("%d of %+v were loaded; want only some", loaded, counts)
	}

	check(t, head.Start())
	check(t, s.WaitWhole(t.Context()))
	s.KillAll()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	if value, err := s.client.Get(t.Context(), "p1", "largest"); !turnedAway(err, catena.ReasonNotRestored) {
		t.Errorf("a read in the middle of a restore gave version %d and %v", value.Version, err)
	}
	s.awaitStatus("since a restore has not finished")
	eventually(t, "the page says so", func() bool { return strings.Contains(s.page(), "<h1>Closed until a restore has finished") })
	s.refuses("closed until its restore has finished", "thaw", "--without-restore")
	s.refuses("unfinished restore of another backup", "restore", other)
	s.refuses("middle of a restore", "backup", filepath.Join(t.TempDir(), "half"))

	var notes strings.Builder
	if _, code := s.command("", &notes, "restore", dir); code != 0 || !strings.Contains(notes.String(), "carrying on") {
		t.Fatalf("exit code %d: %s", code, &notes)
	}
	if got := s.records(); !slices.Equal(got, want) {
		t.Errorf("the %d records differ from the %d of the old cluster", len(got), len(want))
	}
	s.run("verify")
}
