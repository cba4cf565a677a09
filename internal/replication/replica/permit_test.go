package replica

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"testing"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func holder(units ...string) transport.Caller {
	return transport.HolderOf(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: units}})
}

func TestEachCallOfAFrameIsPermittedAlone(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	limited, unlimited := a.connectAs(holder(transport.Writer.UnitWithin("p/"))), a.connect()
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
	if limited.hungUp.Load() {
		t.Error("the node has hung up")
	}
}
