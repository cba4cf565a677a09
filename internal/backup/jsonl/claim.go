package jsonl

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"example.com/catena"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/wire"
)

// The import of an export commits under named IDs of its own, which stay for good. The first claims an empty partition
// for one input, and each later one stands for a batch. So however often the import runs, and whatever has been traded
// meanwhile, each key is stored once. The IDs speak of this partition alone, and no export carries them.

// claimName begins the names of all those IDs. Clusters have it stored.
const claimName = "catena-import-7c1e9b52"

func isOwnID(name []byte) bool { return bytes.HasPrefix(name, []byte(claimName)) }

// inputHash stands for the lines of keys and for how they fall into batches, so that a batch's number always means the same keys.
type inputHash struct {
	hasher *xxh3.Hasher
	buffer []byte
	// text is set by finish.
	text string
}

func newInputHash() *inputHash {
	h := &inputHash{hasher: xxh3.New()}
	fmt.Fprintln(h.hasher, roundSize, batchSize, rowOverhead, batchOverhead, wire.MaxOps)
	return h
}

func (h *inputHash) note(r row) {
	b := wire.AppendBytes(wire.AppendBytes(h.buffer[:0], r.partition), r.key)
	for _, n := range [...]int64{int64(r.value.Kind), r.value.Counter, int64(r.value.Deadline), int64(len(r.value.Bytes))} {
		b = binary.AppendVarint(b, n)
	}
	h.buffer = b
	_, _ = h.hasher.Write(b) // a hash takes all
	_, _ = h.hasher.Write(r.value.Bytes)
}

func (h *inputHash) finish() { h.text = fmt.Sprintf("%x", h.hasher.Sum128().Bytes()) }

// claim replays for this input, and fails for any other, since the hash is in its body. The zero digest is that of no keys.
func (m *importer) claim(ctx context.Context, partition string) error {
	txn := catena.NewTxn(partition).WithID(catena.NamedID(claimName))
	txn.Guard(catena.RangeUnchanged(catena.Range{}, catena.Digest{})).Require(catena.Absent(m.hash.text))
	_, err := m.commitOwn(ctx, partition, txn)
	return err
}

// claimUnused comes before the IDs are stored, which a second run would otherwise take for a history.
func (m *importer) claimUnused(ctx context.Context) error {
	var partitions []string
	for partition, h := range m.histories {
		if h == unused {
			partitions, m.histories[partition] = append(partitions, partition), claimed
		}
	}
	return parallel.Do(ctx, len(partitions), callsAtOnce, func(ctx context.Context, i int) error { return m.claim(ctx, partitions[i]) })
}

func (m *importer) storeClaimed(ctx context.Context, b *batch) error {
	if m.histories[b.partition] != claimed {
		return nil
	}
	id := catena.NamedID(fmt.Sprintf("%s/%s/%d", claimName, m.hash.text, b.number))
	result, err := m.commitOwn(ctx, b.partition, txnOf(b.partition, b.rows, false).WithID(id))
	if result.Replay {
		m.replayed.Add(int64(len(b.rows)))
	}
	return err
}

func (m *importer) commitOwn(ctx context.Context, partition string, txn *catena.Txn) (catena.Result, error) {
	result, err := m.client.Commit(ctx, txn)
	if e, ok := errors.AsType[*catena.Error](err); ok {
		switch e.Reason {
		case catena.ReasonIDReused, catena.ReasonRangeChanged, catena.ReasonExists:
			err = errHasHistory(fmt.Sprintf("the partition %.64q, which another writer has used meanwhile", partition))
		}
	}
	return result, err
}
