package wire

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var (
	home, guest, third = []byte("h"), []byte("g"), []byte("t")
	target             = []byte("to")
	gift               = []Op{
		{Code: OpCredit, Key: key, N: 2, Partition: guest},
		{Code: OpDelete, Key: key},
		{Code: OpMove, Key: key, Value: target, Partition: third, ToPartition: guest},
	}
)

func spanning(ops ...Op) Request {
	return Request{Kind: KindCommit, Spans: true, Partition: home, Name: key, Ops: encode(ops...)}
}

func TestARequestKeepsItsPartitions(t *testing.T) {
	sent := spanning(gift...)
	if got, want := hex.EncodeToString(sent.Ops), "870167016b04"+"03016b"+"c501740167016b02746f"; got != want {
		t.Errorf("stored fingerprints cover %s, not %s", want, got)
	}
	var got Request
	encoded := sent.Append(nil)
	if err := got.Decode(encoded); err != nil || KindOf(encoded) != KindCommit {
		t.Fatal(err)
	}
	ops, _, err := got.Parse(nil)
	if err != nil || !reflect.DeepEqual(ops, gift) {
		t.Fatalf("got %+v, error %v", ops, err)
	}
	if names := fmt.Sprintf("%s %s", got.Partitions(nil, ops), slices.Collect(PartitionsOf(encoded))); names != "[h g t] [h g t g]" {
		t.Errorf("the partitions are %s", names)
	}
}

func TestAReadThatSpansIsQueued(t *testing.T) {
	plain := (&Request{Kind: KindRead, Partition: home}).Append(nil)
	if IsQueued(plain) || !IsQueued((&Request{Kind: KindRead, Spans: true, Partition: home}).Append(nil)) {
		t.Error("only a read that spans is queued at first")
	}
	var r Request
	if Queue(plain); r.Decode(plain) != nil || !r.Queued || r.Kind != KindRead {
		t.Errorf("got %+v", r)
	}
}

func TestLimitsOfSeveralPartitions(t *testing.T) {
	guests := func(n int) (ops []Op) {
		for i := range n {
			ops = append(ops, Op{Code: OpDelete, Key: key, Partition: fmt.Append(nil, i)})
		}
		return ops
	}
	put := func(partition []byte, size int) Op {
		return Op{Code: OpPut, Key: key, Value: make([]byte, size-len(key)), Partition: partition}
	}
	move := gift[2]
	undeclared := spanning(gift...)
	undeclared.Spans = false
	const named = `operation 1: it names the key "to", to which operation 0 moves`
	for i, c := range []struct {
		request Request
		want    string
	}{
		{spanning(guests(MaxPartitions - 1)...), ""},
		{spanning(guests(MaxPartitions)...), "more than 16 partitions"},
		{spanning(guests(MaxOps)...), "more than 16 partitions"},
		{spanning(put(nil, MaxValue), put(guest, MaxPart), put(third, MaxPart)), ""},
		{spanning(put(guest, MaxPart), put(guest, 1)), `1048577 bytes to partition "g"`},
		{spanning(put(make([]byte, MaxPartition+1), 1)), "partition has 1025"},
		{spanning(Op{Code: OpDelete, Key: key, ToPartition: guest}), "only a move"},
		{spanning(Op{Code: OpDelete, Key: target, Partition: guest}, move, Op{Code: OpDelete, Key: target}, Op{Code: OpDeletePrefix, Key: key, Partition: guest}), ""},
		{spanning(move, Op{Code: OpGet, Key: target, Partition: guest}), named},
		{spanning(move, Op{Code: OpDeletePrefix, Key: target[:1], Partition: guest}), named},
		{spanning(move, Op{Code: OpRangeIs, Key: target, Partition: guest}), named},
		{spanning(move, Op{Code: OpMove, Key: key, Value: target, Partition: guest}), named},
		{spanning(move, Op{Code: OpMove, Key: key, Value: target, ToPartition: guest}), named},
		{spanning(put(home, 1), put(guest, 1)), "malformed"},
		{spanning(Op{Code: OpMove, Key: key, Value: target, Partition: guest, ToPartition: guest}), "malformed"},
		{spanning(put(nil, 1)), "malformed"},
		{undeclared, "malformed"},
	} {
		if err := c.request.Check(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("case %d: got %v, want %q", i, err, c.want)
		}
	}
}
