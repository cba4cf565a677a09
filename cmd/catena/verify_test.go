package main

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/replication/verify"
	pacing "example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/rows"
)

func TestVerifyHasAReplicaThatDiffersRebuilt(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for name, place := range map[string]int{"head": 0, "tail": 2} {
		t.Run(name, func(t *testing.T) {
			testcluster.Parallel(t)
			c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
			s := newShell(t, c.Address())
			s.ok("add", "realm", "gold", "5")
			chain, err := c.Chain(s.ctx, 0)
			s.must(err)
			victim := chain[place]
			s.must(victim.Stop(time.Minute))
			forgeKey(s, filepath.Join(victim.Dir, "shards", "0"))
			s.must(victim.Start())
			s.must(c.WaitWhole(s.ctx))

			stdout, _ := s.fails(mismatch, "differ in 1 of 1 shards", "verify", "--json")
			verdict := decode[[]verify.Result](s, stdout)[0]
			if !slices.Equal(verdict.Condemned, []cluster.NodeName{cluster.NodeName(victim.Name)}) {
				t.Fatalf("%s differs, and verify printed %s", victim.Name, stdout)
			}
			_, err = c.Wait(s.ctx, func(status *admin.Status) error {
				if !status.Whole || status.Shards[0].Epoch <= verdict.At.Epoch {
					return errors.New("the replica has not been rebuilt")
				}
				return nil
			})
			s.must(err)
			if text := s.ok("verify"); !strings.Contains(text, "3 replicas agree") {
				t.Errorf("verify printed %q", text)
			}
			s.fails(missing, "", "get", "realm", "forged")
			s.prints("6\n", "add", "realm", "gold", "1")
		})
	}
}

// forgeKey gives a stopped replica a key that the others lack. Its files stay
// well-formed and its position stays the same, so only a comparison can tell.
func forgeKey(s shell, dir string) {
	databases, err := filepath.Glob(filepath.Join(dir, "db-*"))
	s.must(err)
	scheduler, failed := pacing.NewScheduler(), func(err error) { s.Error(err) }
	flushes := scheduler.NewClass(pacing.Steady(1 << 30))
	shared := disk.NewShared(vfs.Default, disk.Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, scheduler, flushes, slog.New(slog.DiscardHandler), failed)
	defer shared.Close()
	db, err := shared.Open(databases[0], disk.Existing, failed)
	s.must(err)
	key := rows.AppendStored(nil, rows.Data, []byte("realm"), []byte("forged"))
	value := wire.Value{Kind: wire.Bytes, Version: 1}
	s.must(errors.Join(db.Write(func(b *disk.Batch) error { return b.Set(key, value.Append(nil)) }), db.Close()))
}
