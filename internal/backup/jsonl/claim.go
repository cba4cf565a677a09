package jsonl

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

// The import of an export commits under named IDs of its own, which stay for good. The first claims a new place for one input,
// the second says that the place was still empty once it had the input's IDs, each later one stands for a batch, and the last ends the import.
// So however often the import runs, and whatever has been traded meanwhile, each key is stored once. No export carries those IDs.

// claimName begins the names of all those IDs. Clusters have it stored.
const claimName = "catena-import-7c1e9b52"

func isOwnID(name []byte) bool { return bytes.HasPrefix(name, []byte(claimName)) }

// exportMark is the line for an export that has no other ID, and would look like plain keys. No import stores it.
func exportMark(partition []byte) *record.Row {
	verdict := record.AppendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled})
	return &record.Row{Kind: record.NamedIDRow, Partition: partition, Name: []byte(claimName + "/export"), Value: wire.Value{Kind: wire.Bytes, Bytes: verdict}}
}

// stage is how far the import of this input has come in its place.
type stage byte

const (
	unclaimed stage = iota
	// claimed may have some of the IDs, so a client's retry can still run there.
	claimed
	storing
	// finished stores nothing again, even if the ID of a batch has been erased or undone.
	finished
)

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

// home is the partition of the claim and the steps. Two imports into one cluster must meet there.
// A merge has no claim, and needs no shard but those of its lines.
func (m *importer) home() string {
	if m.Merge {
		return slices.Min(slices.Collect(maps.Keys(m.repeats.greatest)))
	}
	return cmp.Or(m.copy, anyPartition)
}

// These steps of an import stand beside the numbers of its batches.
const firstStep, lastStep = "begun", "finished"

func (m *importer) nameOf(step string) string { return claimName + "/" + m.hash.text + "/" + step }

// findStage stores nothing. The claim that it finds may be another input's.
func (m *importer) findStage(ctx context.Context) (found stage, _ error) {
	stages := map[string]stage{claimName: claimed, m.nameOf(firstStep): storing, m.nameOf(lastStep): finished}
	err := m.eachID(ctx, m.home(), claimName, func(id *record.Row) {
		if isRun(id) {
			found = max(found, stages[string(id.Name)])
		}
	})
	return found, err
}

// claim replays for this input, and fails for any other, since the hash is in its body. The zero digest is that of no keys.
// It comes before the IDs are stored, which a second run would otherwise take for a history.
func (m *importer) claim(ctx context.Context) error {
	txn := catena.NewTxn(m.home()).WithID(catena.NamedID(claimName))
	_, err := m.commitOwn(ctx, txn.Guard(catena.RangeUnchanged(catena.Range{}, catena.Digest{})).Require(catena.Absent(m.hash.text)))
	return err
}

// beginStoring comes once the place has all the IDs. A retry may have run before, and none can from now on.
func (m *importer) beginStoring(ctx context.Context) error {
	if err := m.withCut(ctx, m.copy, func(cut *control.Cut) error { return m.checkEmpty(ctx, cut) }); err != nil {
		return err
	}
	return m.noteStep(ctx, firstStep)
}

func (m *importer) noteStep(ctx context.Context, step string) error {
	_, err := m.commitOwn(ctx, catena.NewTxn(m.home()).WithID(catena.NamedID(m.nameOf(step))).Require(catena.Absent(m.hash.text)))
	return err
}

func (m *importer) storeOnce(ctx context.Context, b *batch) error {
	result, err := m.commitOwn(ctx, txnOf(b.partition, b.rows, false).WithID(catena.NamedID(m.nameOf(fmt.Sprint(b.number)))))
	if err == nil && result.Replay {
		return m.noteDifferences(ctx, b)
	}
	return err
}

// mergeOnce can record no batch of which the cluster has some keys already. Each run stores what such a one lacks.
func (m *importer) mergeOnce(ctx context.Context, b *batch) error {
	if err := m.storeOnce(ctx, b); !errors.Is(err, errNotNew) {
		return err
	}
	return m.store(ctx, b)
}

func (m *importer) commitOwn(ctx context.Context, txn *catena.Txn) (catena.Result, error) {
	result, err := m.client.Commit(ctx, txn)
	if e, ok := errors.AsType[*catena.Error](err); ok {
		switch e.Reason {
		case catena.ReasonIDReused, catena.ReasonRangeChanged, catena.ReasonExists:
			err = m.notNew("has been used by another import or writer")
		}
	}
	return result, err
}
