package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// Release 0.1.0 wrote the folder, in two flushes. The second changes a key, deletes
// one, and deletes a prefix and writes under it. Its tables are columnar, with Pebble's filter.
func TestAShardOfTheFirstReleaseOpensWhole(t *testing.T) {
	const theirChecksum = "ed7e3ec90f43361fb0b1455c232e041f"
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("testdata/shard-0.1.0")))
	replicas := openReplicas(t, newEnv(t, vfs.Default, 8<<20), dir, t.TempDir())
	old, copied := replicas[0], replicas[1]
	copied.install(bytes.NewReader(old.snapshot()))

	for _, r := range replicas {
		if sum := r.checksum(); hex.EncodeToString(sum[:]) != theirChecksum {
			t.Errorf("the checksum is %x, want %s", sum, theirChecksum)
		}
		r.write(put("added", []byte("three")))
		r.chill()
		for key, want := range map[string]string{"kept": "one", "changed": "two", "deleted": "", "bag/a": "", "bag/b": "two", "added": "three"} {
			if got := r.get(key); string(got.Bytes) != want {
				t.Errorf("%s is %+v, want %q", key, got, want)
			}
		}
		named := &wire.Request{Kind: wire.KindCommit, Partition: []byte("p"), Name: []byte("order"), Ops: encodeOps([]wire.Op{add("gold", 5)})}
		for _, request := range []*wire.Request{named, commitAt(r.clock.Wall, 100, add("gold", 7))} {
			if o := r.outcome(request); o.Status != wire.Applied || !o.Replay {
				t.Errorf("got %+v, want a replay", o)
			}
		}
	}
}

// Release 0.2.0 wrote the folder, with a save and a counter for each of eight players. A second
// flush replaces one save, shrinks another, deletes a third, and deletes a player by prefix.
func TestLargeValuesOfFormatOneMoveToPacksThroughAnyCrash(t *testing.T) {
	t.Parallel()
	const theirChecksum, liveSaves = "0f0836d3f4978217f892901dd5572260", 5
	fs := newCrashFS()
	must(vfs.Clone(vfs.Default, fs, "testdata/shard-0.2.0", "s", vfs.CloneSync))
	check(t, durable.SyncDir(fs, "/"))
	clear(fs.images)
	upgrade := func(r *replica) {
		if got := r.get("p1/save"); !bytes.Equal(got.Bytes, bytes.Repeat([]byte{'l'}, 4107)) {
			t.Fatalf("the save is %.20q", got.Bytes)
		}
		r.awaitUpgrade()
		if pointers := r.countPointers(); pointers != liveSaves {
			t.Fatalf("%d rows point to packs, want %d", pointers, liveSaves)
		}
		if sum := r.checksum(); fmt.Sprintf("%x", sum) != theirChecksum {
			t.Fatalf("the checksum is %x, want %s", sum, theirChecksum)
		}
	}
	withReplica(t, fs, "s", (*replica).awaitUpgrade)
	for image := range fs.images {
		withReplica(t, image, "s", upgrade)
	}
}

// Writes go on during an upgrade of several steps, and a snapshot carries it over unfinished.
func TestAnUpgradeUndoesNoWrite(t *testing.T) {
	t.Parallel()
	const players = 3 * engine.UpgradeStep / saveSize
	fs := vfs.NewMem()
	replicas := openReplicas(t, newEnv(t, fs, 64<<20), "s", "copy")
	r, copied, want := replicas[0], replicas[1], saves{}
	r.write(add("gold", 1))
	r.flush()
	check(t, r.Database().Disk.Write(func(b *disk.Batch) error {
		for n := range players {
			want[saveKey(n)] = saveOf(n)
			v := wire.Value{Kind: wire.Bytes, Version: 1, Bytes: saveOf(n)}
			check(t, b.Set(rows.AppendStored(nil, rows.Data, []byte("p"), []byte(saveKey(n))), v.Append(nil)))
		}
		return nil
	}))
	check(t, fs.Rename("s/db-1/"+engine.TaggedFormatFile, "s/db-1/"+engine.FirstFormatFile))
	r.reopen()
	copied.install(bytes.NewReader(r.snapshot()))
	for n := range 40 {
		want.put(r, n*37%players, players+n)
		r.flush()
	}
	copied.catchUp(r.log)
	for _, r := range replicas {
		r.awaitUpgrade()
		if want.check(r); r.countPointers() != players {
			t.Errorf("%d of %d rows point to packs", r.countPointers(), players)
		}
	}
}

func (r *replica) awaitUpgrade() {
	for unfinished, start := true, time.Now(); unfinished; time.Sleep(time.Millisecond) {
		check(r.t, r.Database().Disk.Read(func(reader *disk.Reader) error {
			from, err := reader.Get(engine.UpgradeKey)
			unfinished = from != nil
			return err
		}))
		if time.Since(start) > patience {
			r.t.Fatal("the upgrade did not end")
		}
	}
}

func (r *replica) countPointers() (count int) {
	r.flush()
	check(r.t, r.Database().Disk.Read(func(reader *disk.Reader) error {
		return reader.Scan([]byte{byte(rows.Data)}, []byte{byte(rows.Data) + 1}, func(_, stored []byte) (bool, error) {
			if packs.IsPointer(stored) {
				count++
			}
			return true, nil
		})
	}))
	return count
}
