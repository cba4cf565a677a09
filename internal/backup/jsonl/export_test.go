package jsonl

import (
	"bytes"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func TestEachExportedPartitionHasTheTimeOfItsShardsLoss(t *testing.T) {
	w := &lineWriter{lost: 1_700_000_000_000}
	partitions := [][]byte{[]byte("a"), []byte("a"), []byte("b")}
	for i, partition := range partitions {
		if err := w.add(&record.Row{Kind: record.KeyRow, Partition: partition, Name: []byte{'k', '0' + byte(i)}, Value: wire.Value{Kind: wire.Counter, Version: 1}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, partition := range partitions {
		if n := bytes.Count(w.pending, appendFields(nil, record.LossRow(partition, w.lost))); n != 1 {
			t.Errorf("%s has the loss %d times in\n%s", partition, n, w.pending)
		}
	}
}
