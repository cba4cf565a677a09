package format

import (
	"bytes"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func TestABlockThatNoRestoreWouldReadIsNotStored(t *testing.T) {
	rec := record.Row{Kind: record.KeyRow, Partition: []byte("p"), Name: []byte("k"), Value: wire.Value{Kind: wire.Bytes, Version: 1, Bytes: make([]byte, 1<<20)}}
	block := bytes.Repeat(rec.Append(nil), MaxBlock>>20)
	_, err := writeFile(filepath.Join(t.TempDir(), "shard"), new(atomic.Int64), func(take func([]byte) error) error { return take(block) })
	if err == nil || !strings.Contains(err.Error(), "over the limit") {
		t.Fatalf("a block of %d bytes gave %v", len(block), err)
	}
}
