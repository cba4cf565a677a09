package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// results returns a decoder that is behind the outcome of an applied read.
func (o *office) results(tag wire.Tag) *wire.Decoder {
	o.t.Helper()
	o.want(tag, wire.Applied, 0)
	d := new(wire.NewDecoder(o.replies[tag]))
	new(wire.Outcome).Decode(d)
	return d
}

func keysOfPage(d *wire.Decoder) (keys [][]byte, end wire.PageEnd) {
	for key := d.Bytes(); len(key) > 0; key = d.Bytes() {
		new(wire.Value).Decode(d)
		keys = append(keys, key)
	}
	end.Decode(d)
	return keys, end
}

func TestScansLeaveRoomForTheGetsOfOtherPartitions(t *testing.T) {
	o := newOffice(t)
	o.begin("home", put("save", make([]byte, 2<<20)))
	for i := range 10 {
		o.begin("p", put(fmt.Sprint(i), make([]byte, 500<<10)))
		o.begin("q", put(fmt.Sprint(i), make([]byte, 500<<10)))
	}
	for _, code := range []wire.OpCode{wire.OpScan, wire.OpScanReverse} {
		tag := o.begin("home", in("p", wire.Op{Code: code}), in("q", wire.Op{Code: code}), get("save"))
		o.carryAll()
		d := o.results(tag)
		first, _ := keysOfPage(d)
		cut, end := keysOfPage(d)
		var save wire.Value
		if save.Decode(d); len(first) != 8 || len(cut) != 4 || len(save.Bytes) != 2<<20 {
			t.Fatalf("the pages have %d and %d keys, and the save %d bytes", len(first), len(cut), len(save.Bytes))
		}
		guard, next := wire.Op{Code: wire.OpRangeIs, Value: end.Next, Digest: end.Digest}, wire.After(cut[3])
		if code == wire.OpScanReverse {
			guard.Key, guard.Value, next = end.Next, nil, cut[3]
		}
		if o.want(o.begin("q", guard), wire.Applied, 0); !bytes.Equal(end.Next, next) {
			t.Errorf("the page goes on at %q, not %q", end.Next, next)
		}
	}
}

func TestALimitOnASizeHidesNoConflictAndNoRefusal(t *testing.T) {
	o := newOffice(t)
	for _, partition := range []string{"home", "p"} {
		o.begin(partition, put("big", make([]byte, 3<<20)))
	}
	missing, big := wire.Op{Code: wire.OpExists, Key: []byte("missing")}, get("big")
	for _, ops := range [][]wire.Op{
		{in("p", moveTo("big", "q"))},
		{moveTo("big", "q")},
		{in("p", wire.Op{Code: wire.OpMove, Key: []byte("big"), Value: []byte("other")})},
		{put("k", nil), in("p", big)},
		{in("p", big), in("p", big), in("p", big)},
		{big, big, big, in("q", big)},
	} {
		run := func(guards []wire.Op, more ...wire.Op) wire.Tag {
			defer o.carryAll()
			return o.beginGuarded("home", guards, append(ops[:len(ops):len(ops)], more...)...)
		}
		o.want(run(nil), wire.Invalid, wire.ReasonBadRequest)
		for _, fails := range []wire.Op{missing, in("p", missing), in("q", missing)} {
			if o.want(run([]wire.Op{fails}), wire.Conflict, wire.ReasonMissing); !ops[0].Code.IsQuery() {
				o.want(run(nil, fails), wire.Refused, wire.ReasonMissing)
			}
		}
	}
	o.wantNothingPending()
}

func TestAnExpiredKeyThatAReadHoldsIsShownToNoOne(t *testing.T) {
	o := newOffice(t)
	o.begin("p", putFor("lease", time.Second), put("other", nil))
	o.lose = to("down")
	scan := wire.Op{Code: wire.OpScan}
	o.begin("down", in("p", scan))
	o.carryAll()
	o.wait(3 * time.Second)
	o.pass(100 * time.Millisecond)
	if o.SeeTime(o.clock.Wall); o.outcome(readOf(scan)).Reason != wire.ReasonHeld {
		t.Error("a member answers the scan")
	}
	if a := o.Arrears(); a.SweptIn("p") >= a.Overdue || a.SweptIn("") >= a.Overdue || a.SweptIn("q") < a.Overdue {
		t.Errorf("exports go by %+v", a)
	}
	waiting := []wire.Tag{o.begin("p", scan), o.begin("up", in("p", scan))}
	o.carryAll()
	o.want(o.begin("p", wire.Op{Code: wire.OpScan, Key: []byte("m")}), wire.Applied, 0)
	o.lose = nil
	o.pass(time.Second)
	for _, tag := range waiting {
		if keys, _ := keysOfPage(o.results(tag)); len(keys) != 1 {
			t.Errorf("a scan shows %q", keys)
		}
	}
}
