package format

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func FuzzManifest(f *testing.F) {
	f.Add((&Manifest{Format: PiecedFormat, Shards: make([]ShardFile, 1)}).Seal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := decodeManifest(b); err == nil && (len(m.Shards) != 1 || m.Shards[0].Summary != engine.Summary{} || m.Shards[0].Content != Content{} || len(m.Shards[0].Pieces) > 0) {
			t.Fatalf("a changed manifest was accepted: %+v", m)
		}
	})
}

// FuzzShardFile checks that no block comes out of a file unless it went in.
func FuzzShardFile(f *testing.F) {
	rec := record.Row{Kind: record.KeyRow, Partition: []byte("p"), Name: []byte("k"), Value: wire.Value{Kind: wire.Counter, Version: 1}}
	block, path := rec.Append(nil), filepath.Join(f.TempDir(), "shard")
	if _, err := writeFile(path, new(atomic.Int64), func(take func([]byte) error) error { return take(block) }); err != nil {
		f.Fatal(err)
	}
	seed, _ := os.ReadFile(path)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		_ = ReadBlocks(bytes.NewReader(b), func(got []byte) error {
			if !bytes.Equal(got, block) {
				t.Fatalf("the block is %x", got)
			}
			return nil
		})
	})
}
