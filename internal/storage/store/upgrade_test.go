package store

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/wire"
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
