package store

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// filled returns a replica on real files, with one table of many blocks and nothing in memory.
func filled(t *testing.T, fs vfs.FS) *replica {
	r := openReplica(t, newEnv(t, fs, 8<<20), t.TempDir())
	for n := range 100 {
		r.write(put(string(keyNumber(n)), make([]byte, 2000)))
	}
	r.chill()
	return r
}

// fileIn returns the newest of the wanted files.
func fileIn(dir string, wanted func(name string) bool) string {
	names := must(vfs.Default.List(dir))
	slices.Sort(names)
	slices.Reverse(names)
	return vfs.Default.PathJoin(dir, names[slices.IndexFunc(names, wanted)])
}

func isManifest(name string) bool { return strings.HasPrefix(name, "MANIFEST") }

func TestHarmToACheckpointCondemnsNoDatabase(t *testing.T) {
	fs := vfs.Default
	for name, harm := range map[string]func(dir string) error{
		"removed":          fs.RemoveAll,
		"without a table":  func(dir string) error { return fs.Remove(fileIn(dir, disk.HoldsData)) },
		"with no manifest": func(dir string) error { return fs.Remove(fileIn(dir, isManifest)) },
		"with a bad one":   func(dir string) error { return durable.ReplaceFile(fs, fileIn(dir, isManifest), []byte("bad")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := filled(t, fs)
			c := r.Capture()
			check(t, c.Await())
			check(t, harm(c.Dir))
			if err := scanCapture(c); err == nil || r.Damaged() {
				t.Fatalf("the scan ended with %v, and damaged is %v", err, r.Damaged())
			}
		})
	}
}

func TestACheckpointThatIsRemovedWhileItIsMadeCondemnsNoDatabase(t *testing.T) {
	var r *replica
	r = filled(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && disk.HoldsData(op.Path) {
			return vfs.Default.RemoveAll(fileIn(r.dir, engine.IsCopy))
		}
		return nil
	})))
	if _, err := r.trySnapshot(); err == nil || r.Damaged() {
		t.Fatalf("the snapshot ended with %v, and damaged is %v", err, r.Damaged())
	}
}

func TestACheckpointFindsTheDamageOfItsDatabase(t *testing.T) {
	for _, prefix := range []string{"MANIFEST", "OPTIONS", "0"} {
		r := filled(t, vfs.Default)
		check(t, vfs.Default.Remove(fileIn(r.Database().Dir, func(name string) bool { return strings.HasPrefix(name, prefix) })))
		if _, err := r.trySnapshot(); err == nil || !r.Damaged() {
			t.Errorf("without %s* the snapshot ended with %v, and damaged is %v", prefix, err, r.Damaged())
		}
	}
}

func TestAnOpenTableThatIsCutShortCostsOnlyItsShard(t *testing.T) {
	r := filled(t, vfs.Default)
	// This has both readers open the table.
	r.get(string(keyNumber(0)))
	check(t, r.Database().Disk.Read(func(reader *disk.Reader) error {
		return reader.Scan([]byte{0}, record.ContentEnd, func(_, _ []byte) (bool, error) { return false, nil })
	}))
	check(t, syscall.Truncate(fileIn(r.Database().Dir, disk.HoldsData), 100_000))
	if o := r.outcome(getOf(keyNumber(90))); o.Status != wire.Retryable || !r.Damaged() {
		t.Fatalf("got %+v, and damaged is %v", o, r.Damaged())
	}
}

func TestASyncThatFindsNoSpaceIsFatalAndNotRepeated(t *testing.T) {
	for name, failing := range map[string]func(path string) bool{"a flush": disk.IsBatch, "a checkpoint": engine.IsCopy} {
		t.Run(name, func(t *testing.T) {
			var syncs atomic.Int64
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && failing(op.Path) && strings.Count(op.Path, "/") > 1 {
					if syncs.Add(1) == 1 {
						return syscall.ENOSPC
					}
				}
				return nil
			}))
			fatal := make(chan error, 10)
			stop := func(err error) { fatal <- err }
			account := space.New(t.Context(), space.Options{FS: fs, IsTable: engine.IsTable, IsCopy: engine.IsCopy, Fatal: stop, Logger: slog.New(slog.DiscardHandler)})
			e := must(NewEnv(engine.Options{FS: account.Files(), Memory: 8 << 20, Fatal: stop}))
			t.Cleanup(func() { check(t, e.Close()) })
			e.SetShards(1)
			r := openReplica(t, e, "s")
			r.write(put("a", nil))
			err := scanCapture(r.Capture())
			if len(fatal) == 0 || err == nil || r.Damaged() {
				t.Fatalf("after %d syncs nothing was fatal, or the capture ended with %v", syncs.Load(), err)
			}
			if _, ok := errors.AsType[durable.SyncFailure](<-fatal); !ok {
				t.Fatal("the fatal error is not the sync's")
			}
		})
	}
}

// The audit lists the folder before a flush adds its table, and reads the manifest while that flush syncs it.
func TestAnAuditThatMeetsAFlushCondemnsNoDatabase(t *testing.T) {
	var (
		r                 *replica
		auditing, flushes atomic.Bool
	)
	syncing, audited := make(chan struct{}), make(chan struct{})
	r = filled(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !isManifest(vfs.Default.PathBase(op.Path)):
		case op.Kind == errorfs.OpOpen && auditing.Swap(false):
			flushes.Store(true)
			r.flushNow()
			<-syncing
		case op.Kind == errorfs.OpFileSync && flushes.Swap(false):
			close(syncing)
			<-audited
		}
		return nil
	})))
	r.write(put("new", nil))
	auditing.Store(true)
	proof := r.Database().Audit(disk.ErrCorrupt)
	if close(audited); proof != nil || auditing.Load() {
		t.Fatalf("the audit found %v, and met the flush: %v", proof, !auditing.Load())
	}
}

// Pebble copies a table that it cannot link.
func TestACheckpointWithNoInodeForItsTablesIsNotCalledDamaged(t *testing.T) {
	r := filled(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && disk.HoldsData(op.Path) || op.Kind == errorfs.OpCreate && disk.HoldsData(op.Path) && engine.IsCopy(op.Path) {
			return syscall.ENOSPC
		}
		return nil
	})))
	if _, err := r.trySnapshot(); !durable.RanOut(err) || disk.IsCorrupt(err) {
		t.Fatalf("the snapshot ended with %v", err)
	}
}
