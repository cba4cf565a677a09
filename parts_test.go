package catena

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/dispatch"
)

func TestExpiringIDs(t *testing.T) {
	now := time.UnixMilli(1_700_000_000_123)
	id := expiringIDAt(now)
	if id.uuid.Millis() != now.UnixMilli() || id.uuid[8]>>6 != 2 || id == expiringIDAt(now) {
		t.Fatalf("got %v", id)
	}
	if parsed, err := ParseExpiringID(strings.ToUpper(id.String())); err != nil || parsed != id {
		t.Fatalf("%v came back as %v, %v", id, parsed, err)
	}
	for _, bad := range []string{"", "order-1", "f47ac10b-58cc-4372-a567-0e02b2c3d479"} {
		if _, err := ParseExpiringID(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestPrefix(t *testing.T) {
	for prefix, end := range map[string]string{"": "", "a/": "a0", "a\xff": "b", "\xff\xff": "", "\x7f": "\x80"} {
		if got := Prefix(prefix); got != (Range{prefix, end}) {
			t.Errorf("Prefix(%q) = %q", prefix, got)
		}
	}
}

func TestBadInputIsRefusedWithoutTheNetwork(t *testing.T) {
	for _, addresses := range []string{"", "localhost", "http://a:1", "a:1,", "a:"} {
		if _, err := NewClient(addresses, nil); err == nil {
			t.Errorf("the address %q was accepted", addresses)
		}
	}
	for _, file := range []string{"", "no-such-file"} {
		if _, err := TLS(file, file, file); err == nil {
			t.Errorf("the TLS file %q was accepted", file)
		}
	}
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	for want, txn := range map[string]*Txn{
		"partition is empty":       put(""),
		"ID is empty":              put("p").WithID(NamedID("")),
		"version 7":                put("p").WithID(ExpiringID([16]byte{})),
		"negative":                 NewTxn("p").Spend("gold", -5),
		"of an operation is empty": put("p").In("").Delete("k"),
		"operation is empty":       put("p").MoveTo("k", "", "k"),
		"operation 1":              put("p").Delete(""),
	} {
		if _, err := c.Commit(t.Context(), txn); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if f.polls.Load() > 0 {
		t.Error("the client used the network")
	}
}

func TestACallThatEndsInDoubtIsUnknown(t *testing.T) {
	failure := &dispatch.Failure{Reason: wire.ReasonDeadline, Cause: context.Canceled}
	for inDoubt, want := range map[bool]Outcome{false: Retryable, true: Unknown} {
		_, err := (&call{Call: dispatch.Call{Kind: wire.KindCommit, InDoubt: inDoubt, Failure: failure}}).result()
		if OutcomeOf(err) != want || !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, want %v with the context's error", err, want)
		}
	}
}

func TestGuardsJoinAcrossOneThatOverlaps(t *testing.T) {
	var s seen
	for _, covered := range []Range{{"c", "d"}, {"a", "m"}, {"m", "z"}} {
		s.addPage(Page{Covered: covered})
	}
	if s.join(); len(s.spans) != 2 || s.spans[0].Range != (Range{"a", "z"}) || s.spans[1].Range != (Range{"c", "d"}) {
		t.Fatalf("the guards cover %v", s.spans)
	}
}

func FuzzReply(f *testing.F) {
	value := wire.Value{Kind: wire.Bytes, Version: 1, Bytes: []byte("v")}
	f.Add((&wire.PageEnd{}).Append(value.Append(wire.AppendBytes(value.Append(applied.Append(nil)), "k"))))
	f.Add(conflict.Append(nil))
	q := NewQuery("p").Guard(Exists("k")).Get("k").Scan(Range{}, 0)
	request := (&wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Guards: q.guards, Ops: q.ops}).Append(nil)
	f.Fuzz(func(t *testing.T, reply []byte) {
		var s Snapshot
		err := (&call{Call: dispatch.Call{Kind: wire.KindRead, Request: request, Reply: reply}}).snapshot(&s)
		if err == nil && (len(s.Values) != 1 || len(s.Pages) != 1) || err != nil && err.Error() == "" {
			t.Fatalf("got %+v, %v", s, err)
		}
		_, err = (&call{Call: dispatch.Call{Kind: wire.KindCommit, Request: request, Reply: reply, InDoubt: true}}).result()
		if errors.Is(err, ErrConflict) {
			t.Fatalf("a call in doubt reported %v", err)
		}
	})
}
