package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/folder"
)

// A replica asks again after an error, and the system may give the same one for ever.
func TestALogThatCannotBeReadHoldsUpNoChain(t *testing.T) {
	var broken atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && broken.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	pool, err := rounds.Start(1)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	options := wal.Options{FS: fs, Rounds: pool, Dir: "log", SizeCap: 1 << 20, FlushAfter: 1 << 20, Fatal: func(err error) { t.Error(err) }}
	log, err := wal.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	first := cluster.Position{Epoch: 1, Seq: 1}
	log.Shard(0).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{first}})
	log.Shard(0).Append(cluster.Entry{Position: first, Payload: make([]byte, 64<<10)})
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	var cause error
	n := &node{logger: slog.New(slog.DiscardHandler), fatal: func(err error) { cause = err }}
	if n.log, err = wal.Open(options); err != nil {
		t.Fatal(err)
	}
	defer n.log.Close()

	broken.Store(true)
	span := cluster.Span{First: 1, Last: 1}
	if entries, err := n.serveLog(0, span); len(entries) > 0 || err != nil || cause != nil {
		t.Errorf("a joiner got %d entries and %v, and the node stopped for %v; want it sent on to a snapshot", len(entries), err, cause)
	}
	if _, err := n.readOwnLog(0, span); err == nil || !errors.Is(cause, errorfs.ErrInjected) {
		t.Errorf("the node's own replica got %v, and the node stopped for %v", err, cause)
	}
}

func TestARunningNodeDoesNotMakeItsFolderAnew(t *testing.T) {
	pool, err := rounds.Start(1)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	n := &node{rounds: pool, logger: slog.New(slog.DiscardHandler), budget: divide(256 << 20), fatal: func(error) {}}
	n.Name, n.Dir = "db1", filepath.Join(t.TempDir(), "db1")
	n.guard, n.scheduler = folder.NewGuard(), background.NewScheduler()
	n.space = n.newAccount(t.Context())
	if _, err := n.openDisk(); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(n.log.Close(), n.folder.Close(), os.RemoveAll(n.Dir)); err != nil {
		t.Fatal(err)
	}
	// The databases, and beneath them the reserve and the backing.
	for _, fs := range []vfs.FS{n.storeFS, n.space.FS} {
		err := durable.MakeDir(fs, filepath.Join(n.folder.ShardsDir(), "0"))
		if _, missing := os.Stat(n.Dir); err == nil || missing == nil {
			t.Fatalf("the folder is back, and the error is %v", err)
		}
	}
}
