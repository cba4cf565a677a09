package replica

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
)

func holder(units ...string) transport.Caller {
	return transport.HolderOf(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: units}})
}

func TestEachCallOfAFrameIsPermittedAlone(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	limited, unlimited := a.connect(), a.connect()
	limited.caller = holder(transport.Writer.UnitWithin("p/"))
	in := func(partition string, encoded []byte) []byte {
		var request wire.Request
		if err := request.Decode(encoded); err != nil {
			t.Fatal(err)
		}
		request.Partition = []byte(partition)
		return request.Append(nil)
	}
	own := func(encoded []byte) []byte { return in("p/1", encoded) }
	elsewhere := func(encoded []byte) []byte { return in("q", encoded) }

	last := limited.call(elsewhere(increment("1")), own(increment("2")), elsewhere(increment("3")), own(increment("4")), elsewhere(increment("5")))
	limited.expectCount(last-3, 1, false)
	limited.expectCount(last-1, 2, false)
	for _, tag := range []wire.Tag{last - 4, last - 2, last} {
		limited.expect(tag, wire.Invalid)
	}
	last = limited.call(own(get("count")), elsewhere(get("count")))
	limited.expect(last-1, wire.Applied)
	limited.expect(last, wire.Invalid)
	limited.expect(limited.call(slices.Repeat([][]byte{elsewhere(increment("6"))}, 300)...), wire.Invalid)

	unlimited.expectCount(unlimited.call(elsewhere(increment("1"))), 1, false)
	if owed := limited.owed.Load(); owed != 0 || limited.hungUp.Load() {
		t.Errorf("the node owes %d answers, or has hung up", owed)
	}
}

func TestACallNeedsItsRoleInEveryPartition(t *testing.T) {
	c := client{caller: holder(transport.Writer.UnitWithin("p/"), transport.Reader.UnitWithin("q/"))}
	home, k := []byte("p/1"), []byte("k")
	for _, test := range []struct {
		kind      wire.Kind
		guard, op wire.Op
		allowed   bool
	}{
		{wire.KindCommit, wire.Op{Partition: []byte("p/2")}, wire.Op{Code: wire.OpMove, Value: k, ToPartition: []byte("p/3")}, true},
		{wire.KindCommit, wire.Op{}, wire.Op{Code: wire.OpDelete, Partition: []byte("q/1")}, false},
		{wire.KindCommit, wire.Op{}, wire.Op{Code: wire.OpMove, Value: k, ToPartition: []byte("q/1")}, false},
		{wire.KindCommit, wire.Op{Partition: []byte("r")}, wire.Op{Code: wire.OpDelete}, false},
		{wire.KindRead, wire.Op{}, wire.Op{Code: wire.OpGet, Partition: []byte("q/1")}, true},
		{wire.KindRead, wire.Op{}, wire.Op{Code: wire.OpGet, Partition: []byte("r")}, false},
	} {
		test.guard.Code, test.guard.Key, test.op.Key = wire.OpExists, k, k
		request := wire.Request{Kind: test.kind, Spans: true, Partition: home, Name: k, Guards: test.guard.Append(nil), Ops: test.op.Append(nil)}
		if err := c.permit(request.Append(nil)); (err == nil) != test.allowed {
			t.Errorf("%+v got %v", test, err)
		}
	}
}
