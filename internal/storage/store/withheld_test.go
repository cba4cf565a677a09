package store

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store/engine"
)

func TestADeleteIsFlushedBehindLargeTablesWhereFreedBlocksGoToRoot(t *testing.T) {
	const mib, unflushed = 1 << 20, 12 << 20
	for name, c := range map[string]struct {
		valueSize int
		// cleared has the new rows lie inside a deleted range.
		cleared bool
	}{"rows": {2000, false}, "rows in a deleted range": {2000, true}, "large values": {500_000, false}} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			disk := sized.NewWithRoot(vfs.Default, dir, 512*mib)
			ctx, stop := context.WithCancel(t.Context())
			account := space.New(ctx, space.Options{FS: disk, Dir: dir, IsTable: engine.IsTable, IsFlush: engine.IsFlush, Logger: slog.New(slog.DiscardHandler)})
			env := newEnv(t, account.Files(), 256*mib)
			env.LimitFiles(account.LargestTable)
			r := openReplica(t, env, filepath.Join(dir, "shard"))
			defer account.Wait()
			defer stop()
			check(t, account.Start(space.Books{Survey: env.Survey, Unwritten: env.Unflushed, Measured: func(*cluster.Disk) {}}))
			eventually := func(what string, done func() bool) {
				t.Helper()
				for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
					if r.Poll(); time.Now().After(deadline) {
						t.Fatal("waited in vain until", what)
					}
				}
			}
			for i := range 20 {
				r.write(put(fmt.Sprint("old/", i), make([]byte, mib)))
			}
			const stale = 200
			for i := range stale {
				r.write(put(fmt.Sprint("new/-", i), nil))
			}
			if r.flush(); c.cleared {
				r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("new/")})
			}
			value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, c.valueSize) }
			for i := range unflushed / c.valueSize {
				r.write(put(fmt.Sprint("new/", i), value(i)))
			}
			eventually("the backing is made", func() bool { return diskuse.Allocated(filepath.Join(dir, space.BackingFolder)) >= unflushed })
			disk.Overdrawn.Store(true)
			r.flushNow()
			r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("old/")})
			r.Flush()
			eventually("the delete has freed its space", func() bool { return r.Durable() == r.Applied() && env.SizeOf(r.dir) < unflushed+4*mib })

			disk.Overdrawn.Store(false)
			r.reopen()
			for i := range unflushed / c.valueSize {
				if !bytes.Equal(r.get(fmt.Sprint("new/", i)).Bytes, value(i)) {
					t.Fatalf("value %d is wrong", i)
				}
			}
			for i := range stale {
				if missing := r.get(fmt.Sprint("new/-", i)).Kind == wire.Missing; missing != c.cleared {
					t.Fatalf("row %d from before: missing is %v", i, missing)
				}
			}
		})
	}
}
