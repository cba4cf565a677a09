package wire

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
	"time"
)

var testUUID = UUID{0x01, 0x8f, 0, 0, 0, 0x2a, 0x70, 0, 0x80, 15: 1}

func encode(ops ...Op) (b []byte) {
	for i := range ops {
		b = ops[i].Append(b)
	}
	return b
}

var (
	key     = []byte("k")
	changes = []Op{
		{Code: OpPut, Key: key, Value: []byte("v")},
		{Code: OpSetCounter, Key: key, N: -3},
		{Code: OpDelete, Key: key},
		{Code: OpDeletePrefix, Key: key},
		{Code: OpMove, Key: key, Value: []byte("to")},
		{Code: OpAdd, Key: key, N: 1, Min: NoFloor, Max: NoCeiling},
		{Code: OpAdd, Key: key, N: -1, Min: 0, Max: 9},
	}
	conditions = []Op{
		{Code: OpExists, Key: key},
		{Code: OpAbsent, Key: key},
		{Code: OpVersionIs, Key: key, N: 7},
		{Code: OpValueIs, Key: key, Value: []byte("v")},
		{Code: OpAtLeast, Key: key, N: 1},
		{Code: OpAtMost, Key: key, N: 2},
		{Code: OpRangeIs, Key: key, Value: []byte("l"), Digest: Digest{1, 15: 2}},
	}
	queries  = []Op{{Code: OpGet, Key: key}, {Code: OpScan, Key: key, Value: []byte("l"), N: 5}}
	requests = []Request{
		{Kind: KindCommit, Partition: []byte("p"), Name: []byte("id"), Guards: encode(conditions...), Ops: encode(changes...)},
		{Kind: KindUpdate, Deliberate: true, Partition: []byte("p"), Expiring: testUUID, Ops: encode(conditions...)},
		{Kind: KindResolve, Partition: []byte("p"), Expiring: testUUID},
		{Kind: KindRead, Partition: []byte("p"), Guards: encode(conditions...), Ops: encode(queries...)},
	}
	outcomes = []Outcome{
		{Status: Applied, Version: 1 << 40, Counters: []int64{NoFloor, 0, NoCeiling}},
		{Status: Applied, Replay: true},
		{Status: Refused, Replay: true, Reason: ReasonBelowFloor, Op: 999},
		{Status: Invalid, Reason: ReasonBadRequest, Message: "why"},
	}
)

// Stored fingerprints cover these bytes, so a change would turn replays into errors.
func TestOperationsKeepTheirBytes(t *testing.T) {
	const want = "01016b0176" + "02016b05" + "03016b" + "04016b" + "05016b02746f" + "06016b0200" + "06016b01030012" +
		"10016b" + "11016b" + "12016b0e" + "13016b0176" + "14016b02" + "15016b04" +
		"16016b016c01000000000000000000000000000002"
	if got := hex.EncodeToString(append(encode(changes...), encode(conditions...)...)); got != want {
		t.Fatalf("got  %s\nwant %s", got, want)
	}
}

func TestRequestRoundTrip(t *testing.T) {
	wants := [][]Op{append(conditions[:7:7], changes...), conditions, nil, append(conditions[:7:7], queries...)}
	for i, sent := range requests {
		d := NewDecoder(AppendCall(nil, 1<<50, 1500*time.Microsecond, sent.Append(nil)))
		tag, patience, encoded := DecodeCall(&d)
		var got Request
		if err := got.Decode(encoded); err != nil || d.More() || tag != 1<<50 || patience != time.Millisecond {
			t.Fatalf("request %d: tag %d, patience %v, error %v", i, tag, patience, err)
		}
		if got.Kind != sent.Kind || got.Expiring != sent.Expiring || !bytes.Equal(got.Name, sent.Name) {
			t.Errorf("request %d came back as %+v", i, got)
		}
		ops, guards, err := got.Parse(nil)
		if err != nil || !reflect.DeepEqual(ops, wants[i]) || (guards == len(conditions)) != (sent.Guards != nil) {
			t.Errorf("request %d: %d guards, operations %+v, error %v", i, guards, ops, err)
		}
	}
	if testUUID.Millis() != 0x018f0000002a {
		t.Errorf("the time in the UUID is %x", testUUID.Millis())
	}
}

func TestOutcomeRoundTrip(t *testing.T) {
	for _, want := range outcomes {
		encoded := want.Append(nil)
		var got Outcome
		d := NewDecoder(encoded)
		if got.Decode(&d); d.Err() != nil || d.More() || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v came back as %+v, error %v", want, got, d.Err())
		}
		if status, reason := Peek(encoded); status != want.Status || reason != want.Reason {
			t.Errorf("%+v peeks as %d, %d", want, status, reason)
		}
		for n := range encoded {
			d := NewDecoder(encoded[:n])
			if got.Decode(&d); d.Err() == nil {
				t.Errorf("%+v decodes from its first %d bytes", want, n)
			}
		}
	}
}

func TestLimits(t *testing.T) {
	long := func(n int) []byte { return make([]byte, n) }
	commit := func(ops ...Op) Request {
		return Request{Kind: KindCommit, Partition: key, Name: key, Ops: encode(ops...)}
	}
	full := Op{Code: OpPut, Key: long(MaxKey), Value: long(MaxValue)}
	many := bytes.Repeat(encode(conditions[0]), MaxOps)
	for _, c := range []struct {
		request Request
		want    string
	}{
		{commit(full), ""},
		{commit(), ""},
		{commit(Op{Code: OpDeletePrefix}), ""},
		{commit(Op{Code: OpRangeIs, Value: long(MaxKey + 1)}), ""},
		{Request{Kind: KindCommit, Partition: long(MaxPartition), Name: long(MaxID), Ops: many}, ""},
		{Request{Kind: KindCommit, Partition: key, Name: key, Guards: many, Ops: encode(changes[0])}, "more than 1000"},
		{Request{Kind: KindCommit, Partition: key, Name: long(MaxID + 1)}, "request ID has 129"},
		{Request{Kind: KindCommit, Partition: key}, "version 7"},
		{Request{Kind: KindRead}, "partition is empty"},
		{Request{Kind: KindRead, Partition: long(MaxPartition + 1)}, "partition has 1025"},
		{Request{Kind: KindRead, Partition: key, Ops: encode(changes[0])}, "only gets and scans"},
		{Request{Kind: KindRead, Partition: key, Guards: encode(changes[0])}, "guard 0: a guard must be"},
		{Request{Kind: KindRead, Partition: key, Ops: encode(Op{Code: OpScan, N: -1})}, "negative"},
		{Request{Kind: KindRead, Partition: key, Ops: []byte{99, 0}}, "malformed"},
		{Request{Kind: KindResolve, Partition: key, Name: key, Ops: encode(changes[0])}, "no operations"},
		{commit(full, full), "request has"},
		{commit(changes[0], queries[1]), "operation 1: a commit takes no"},
		{commit(Op{Code: OpDelete}), "key is empty"},
		{commit(Op{Code: OpMove, Key: key}), "key is empty"},
		{commit(Op{Code: OpDelete, Key: long(MaxKey + 1)}), "key has 1025"},
		{commit(Op{Code: OpMove, Key: key, Value: long(MaxKey + 1)}), "key has 1025"},
		{commit(Op{Code: OpPut, Key: key, Value: long(MaxValue + 1)}), "value has 4194305"},
		{commit(Op{Code: OpAdd, Key: key, Min: 2, Max: 1}), "floor 2 is above"},
	} {
		if err := c.request.Check(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func FuzzCalls(f *testing.F) {
	for _, r := range append(requests, spanning(gift...)) {
		f.Add(AppendCall(nil, 7, time.Second, r.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		for d := NewDecoder(frame); d.More(); {
			_, patience, encoded := DecodeCall(&d)
			if d.Err() == nil && (len(encoded) == 0 || patience < 0) {
				t.Fatalf("a call of %d bytes with patience %v", len(encoded), patience)
			}
			var r Request
			if r.Decode(encoded) != nil {
				continue
			}
			ops, guards, err := r.Parse(nil)
			if err != nil {
				continue
			}
			r.Guards, r.Ops = encode(ops[:guards]...), encode(ops[guards:]...)
			var again Request
			if err := again.Decode(r.Append(nil)); err != nil {
				t.Fatal(err)
			}
			if same, _, err := again.Parse(nil); err != nil || !reflect.DeepEqual(same, ops) {
				t.Fatalf("%+v came back as %+v, error %v", ops, same, err)
			}
		}
	})
}

func FuzzAnswers(f *testing.F) {
	for _, o := range outcomes {
		reply := (&Value{Kind: Bytes, Version: 3, Bytes: key}).Append(o.Append(nil))
		f.Add(AppendAnswer(nil, 7, (&PageEnd{Next: key}).Append(reply)))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		decode := func(reply []byte) (o Outcome, v Value, p PageEnd, err error) {
			d := NewDecoder(reply)
			o.Decode(&d)
			v.Decode(&d)
			d.Byte()
			p.Decode(&d)
			return o, v, p, d.Err()
		}
		for d := NewDecoder(frame); d.More(); {
			_, reply := DecodeAnswer(&d)
			o, v, p, err := decode(reply)
			if err != nil {
				continue
			}
			o2, v2, p2, err := decode(p.Append(v.Append(o.Append(nil))))
			if err != nil || !reflect.DeepEqual([]any{o, v, p}, []any{o2, v2, p2}) {
				t.Fatalf("%+v %+v %+v came back as %+v %+v %+v, error %v", o, v, p, o2, v2, p2, err)
			}
		}
	})
}
