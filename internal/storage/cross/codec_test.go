package cross

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

var (
	key   = []byte("k")
	label = LabelOf(&wire.Request{Name: []byte("id")}, [][]byte{[]byte("home"), []byte("guest")})
	moved = appendWrite(nil, key, wire.Value{Kind: wire.Bytes, Bytes: []byte("v")})
)

func FuzzMessage(f *testing.F) {
	f.Add((&Message{Verb: Prepare, To: key, From: key, Age: 5, Label: label, Body: key}).Append(nil))
	f.Add((&Message{Verb: Commit, Repeated: true, To: key, From: key, Name: Name{1}, Voucher: 7, Body: moved}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Message
		if first.Decode(encoded) != nil {
			return
		}
		if err := second.Decode(first.Append(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v reads back as %+v (%v)", first, second, err)
		}
		NewHead(new(Table), 0, 0).Receive(&first)
	})
}

func FuzzTable(f *testing.F) {
	uses := Footprint(nil).Of([]wire.Op{{Code: wire.OpCredit, Key: key, N: -3}, {Code: wire.OpDeletePrefix, Key: []byte("p")}, {Code: wire.OpScan, Value: key}})
	held := Hold{Name: Name{1}, Voucher: 7, Partition: key, Label: label, Uses: uses, Effects: AppendEffects(nil, &txn.Result{Prefixes: [][]byte{nil}}, uses)}
	var sample Table
	if sample.LoadHold(held.Append(nil)) != nil || sample.LoadDecision((&Decision{Label: label, Guests: []Guest{{Name{1}, 7, key, moved}}}).Append(nil)) != nil {
		f.Fatal("the sample is malformed")
	}
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Table
		if first.Load(encoded) != nil {
			return
		}
		if err := second.Load(first.Append(nil)); err != nil || !bytes.Equal(first.Append(nil), second.Append(nil)) {
			t.Fatalf("a table reads back differently (%v)", err)
		}
		for _, h := range first.Holds() {
			h.Settle(moved)
		}
	})
}
