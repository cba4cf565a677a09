package folder

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/badinode"
	"example.com/catena/internal/check/knownbug"
)

const testDir = "data/n1"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start does what a node does at each start.
func start(t *testing.T, fs vfs.FS, logIntact bool) (*Folder, []cluster.RunID) {
	t.Helper()
	f, err := Open(fs, testDir, "n1")
	must(t, err)
	must(t, durable.ReplaceFile(fs, fs.PathJoin(f.LogDir(), "segment"), nil))
	run, runs, err := f.BeginRun(logIntact)
	must(t, err)
	if run == 0 || runs[len(runs)-1] != run {
		t.Fatalf("run %d, list %v", run, runs)
	}
	return f, runs
}

func refused(t *testing.T, fs vfs.FS, name cluster.NodeName, want string) {
	t.Helper()
	if _, err := Open(fs, testDir, name); err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want an error with %q", err, want)
	}
}

func TestRunsAreListedUntilTheirWritesAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		harm            func(vfs.FS, *Folder) error
		logIntact, kept bool
	}{
		"intact":           {func(vfs.FS, *Folder) error { return nil }, true, true},
		"damaged identity": {func(fs vfs.FS, f *Folder) error { return durable.ReplaceFile(fs, f.path(identityFile), nil) }, true, true},
		"missing identity": {func(fs vfs.FS, f *Folder) error { return fs.Remove(f.path(identityFile)) }, true, true},
		"damaged log":      {func(vfs.FS, *Folder) error { return nil }, false, false},
		"missing log":      {func(fs vfs.FS, f *Folder) error { return fs.RemoveAll(f.LogDir()) }, true, false},
		"emptied log":      {func(fs vfs.FS, f *Folder) error { return fs.Remove(f.LogDir() + "/segment") }, true, false},
		"missing shards":   {func(fs vfs.FS, f *Folder) error { return fs.RemoveAll(f.ShardsDir()) }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			f, first := start(t, fs, true)
			must(t, errors.Join(f.Bind(cluster.Binding{Cluster: "c"}), c.harm(fs, f), f.Close()))
			// This start makes a new log, and crashes before it begins its run.
			f, err := Open(fs, testDir, "n1")
			must(t, err)
			must(t, durable.ReplaceFile(fs, f.LogDir()+"/segment", nil))
			f, runs := start(t, fs.CrashClone(vfs.CrashCloneCfg{}), c.logIntact)
			if slices.Contains(runs, first[0]) != c.kept || f.Binding().Cluster != "c" {
				t.Fatalf("runs %v after %v, cluster %q", runs, first, f.Binding().Cluster)
			}
		})
	}
}

func TestPowerLossAtEveryFileOperation(t *testing.T) {
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var promised []cluster.RunID
	crash := func(op errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			_, runs := start(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}), true)
			if len(runs) <= len(promised) || !slices.Equal(runs[:len(promised)], promised) {
				t.Fatalf("crash before %+v: runs %v, want %v first", op, runs, promised)
			}
		}
		return nil
	}
	for range 3 {
		var f *Folder
		f, promised = start(t, errorfs.Wrap(mem, errorfs.InjectorFunc(crash)), true)
		must(t, errors.Join(crash(errorfs.Op{}), f.Bind(cluster.Binding{Cluster: "c"}), f.Close()))
	}
}

func TestOneBadInodeCostsTheFolderNothing(t *testing.T) {
	for _, name := range []string{identityFile, identityCopy, identityFile + durable.TempSuffix, lockFile} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			f, want := start(t, vfs.Default, true)
			must(t, errors.Join(f.Close(), os.WriteFile(f.path(identityFile+durable.TempSuffix), nil, 0o600)))
			bad := badinode.Of(t, f.path(name))
			if name != lockFile {
				f, err := Open(bad, testDir, "n1")
				if err == nil {
					_, _, err = f.BeginRun(true)
					must(t, f.Close())
				}
				knownbug.Shows(t, "a bad inode of a node's small file stops the node", err)
			}
			// In the end the file is readable again, with its old content.
			for _, fs := range []vfs.FS{bad, bad, vfs.Default} {
				f, runs := start(t, fs, true)
				if !slices.Equal(runs[:len(runs)-1], want) {
					t.Errorf("the runs are %v, after %v", runs, want)
				}
				refused(t, bad, "n1", "another node using it")
				refused(t, vfs.Default, "n1", "another node using it")
				must(t, f.Close())
				want = runs
			}
		})
	}
}

func TestRefusals(t *testing.T) {
	fs, path := vfs.NewMem(), testDir+"/"+identityFile
	f, _ := start(t, fs, true)
	refused(t, fs, "n1", "another node using it")
	must(t, f.Bind(cluster.Binding{Cluster: "c"}))
	if err := f.Bind(cluster.Binding{Cluster: "d"}); err == nil || f.Binding().Cluster != "c" {
		t.Fatalf("the folder moved to cluster %q, error %v", f.Binding().Cluster, err)
	}
	must(t, f.Close())
	refused(t, fs, "n2", `belongs to node "n1", not to "n2"`)

	data, err := durable.ReadFile(fs, path)
	must(t, err)
	must(t, durable.ReplaceFile(fs, path, bytes.Replace(data, []byte("format 3"), []byte("format 400"), 1)))
	refused(t, fs, "n1", `format version "400"`)
	for _, path := range []string{path, testDir + "/" + identityCopy} {
		must(t, durable.ReplaceFile(fs, path, bytes.Replace(data, []byte(`"c"`), []byte(`"b"`), 1)))
	}
	refused(t, fs, "n1", "checksum")
	must(t, fs.Remove(testDir+"/"+identityCopy))
	refused(t, fs, "n1", "checksum")
	edited := "\ufeff" + strings.ReplaceAll(string(data), "\n", "\r\n\r\n")
	must(t, durable.ReplaceFile(fs, path, []byte(edited)))
	start(t, fs, true)
}

func TestAnyHarmToTheIdentityButAnotherVersionCostsNothing(t *testing.T) {
	fs, path := vfs.NewMem(), testDir+"/"+identityFile
	f, _ := start(t, fs, true)
	must(t, errors.Join(f.Bind(cluster.Binding{Cluster: "c"}), f.Close()))
	data, err := durable.ReadFile(fs, path)
	must(t, err)
	for at := range data {
		harmed := [][]byte{data[:at]}
		for bit := 0; bit < 8 && at != len(formatPrefix); bit++ {
			flipped := bytes.Clone(data)
			flipped[at] ^= 1 << bit
			harmed = append(harmed, flipped)
		}
		for _, content := range harmed {
			must(t, durable.ReplaceFile(fs, path, bytes.Clone(content)))
			f, err := Open(fs, testDir, "n1")
			if err != nil || f.Binding().Cluster != "c" {
				t.Fatalf("with %q the start ended with %v", content, err)
			}
			must(t, f.Close())
		}
	}
}

func TestTheFoldersOfEarlierReleasesOpen(t *testing.T) {
	const body = `{"node":"n1","cluster":"c","runs":[7]}`
	for version := 1; version < formatVersion; version++ {
		id, err := decodeIdentity(fmt.Appendf(nil, "%s%d\n%s\n%s\n", formatPrefix, version, body, checksum([]byte(body))))
		if err != nil || id.Node != "n1" || !slices.Equal(id.Runs, []cluster.RunID{7}) {
			t.Errorf("version %d gives %+v (%v)", version, id, err)
		}
	}
}

func TestForeignFolderIsLeftAlone(t *testing.T) {
	fs := vfs.NewMem()
	must(t, errors.Join(durable.MakeDir(fs, testDir), durable.ReplaceFile(fs, testDir+"/notes.txt", nil)))
	refused(t, fs, "n1", `"notes.txt"`)
	if names, err := fs.List(testDir); err != nil || len(names) != 1 {
		t.Fatalf("the folder holds %v, error %v", names, err)
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	seed, err := identity{Node: "n1", Binding: cluster.Binding{Cluster: "c"}, Runs: []cluster.RunID{1 << 63}}.encode()
	must(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		id, err := decodeIdentity(data)
		if err != nil {
			return
		}
		data, err = id.encode()
		must(t, err)
		if again, err := decodeIdentity(data); err != nil || !reflect.DeepEqual(again, id) {
			t.Fatalf("%+v came back as %+v, error %v", id, again, err)
		}
	})
}

func TestAFolderKeepsRemovalsAndTheOriginsOfEarlierRebuilds(t *testing.T) {
	fs := vfs.NewCrashableMem()
	f, _ := start(t, fs, true)
	first, second := cluster.Binding{Cluster: "c", Generation: 1, Rebuild: 7}, cluster.Binding{Cluster: "c", Generation: 2, Rebuild: 9}
	removals := cluster.Removals{Version: 4, Runs: cluster.RemovedRuns{"n2": {1 << 63}}}
	must(t, errors.Join(f.Bind(cluster.Binding{Cluster: "c"}), f.Bind(first), f.StoreFacts(cluster.Facts{Removals: removals}), f.Bind(second), f.Bind(second)))
	f, _ = start(t, fs.CrashClone(vfs.CrashCloneCfg{}), false)
	if !slices.Equal(f.Origins(), cluster.Origins{first.FirstEpoch()}) || !reflect.DeepEqual(f.Facts().Removals, removals) {
		t.Errorf("the origins are %v, and the removals %+v", f.Origins(), f.Facts().Removals)
	}
}

func TestAFolderKeepsTheGenerationInWhichItJoined(t *testing.T) {
	for joined := range cluster.Generation(2) {
		fs := vfs.NewCrashableMem()
		f, _ := start(t, fs, true)
		must(t, errors.Join(f.Bind(cluster.Binding{Cluster: "c", Generation: joined}), f.Bind(cluster.Binding{Cluster: "c", Generation: 2})))
		if f, _ = start(t, fs.CrashClone(vfs.CrashCloneCfg{}), false); f.Joined() != joined {
			t.Errorf("the folder joined in generation %d, and says %d", joined, f.Joined())
		}
	}
}
