package replica

import (
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func TestAReaderCannotHideAWriteBehindARead(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	reader, writer := a.connectAs(holder(transport.Reader.Unit())), a.connect()
	reader.expect(reader.call(increment("first")), wire.Invalid)
	reader.call(get("count"), increment("second"))
	r.until("the node hangs up", reader.hungUp.Load)
	writer.expectCount(writer.call(increment("third")), 1, false)
}

// FuzzFrame gives a head any bytes. It must answer every call, or hang up.
func FuzzFrame(f *testing.F) {
	for _, request := range [][]byte{increment("id"), put("id", "key", 3), get("key"), {0}, {}} {
		f.Add(wire.AppendCall(wire.AppendCall(nil, 1, time.Second, request), 2, 0, request))
	}
	r := newRig(f)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	f.Fuzz(func(t *testing.T, body []byte) {
		own := &rig{TB: t}
		c := (&testNode{Set: a.Set, rig: own}).connect()
		c.submit(body, a.now())
		for d := wire.NewDecoder(body); d.More(); {
			tag, _, _ := wire.DecodeCall(&d)
			own.until("a call is answered", func() bool { return c.hungUp.Load() || c.reply(tag) != nil })
		}
	})
}
