package front

import (
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
)

// datagrams is a client as its session sees it. That may call while the stream is read, so it leaves the state of that alone.
type datagrams Client

func (d *datagrams) Prefetch()     { prefetch.Write(d) }
func (d *datagrams) PrefetchMore() { d.bundler.sender.PrefetchBacklog() }

// Admits leaves the calls of a client that is behind to its stream, where they wait unread. A stream
// that waits does not see its own end, such as that of its certificate, so the session waits with it.
func (d *datagrams) Admits() bool { return d.intake.Load() != awaitingMemory && !(*Client)(d).Behind() }

// Receive needs no buffer, since a queue copies a small frame.
func (d *datagrams) Receive(frames []byte, now time.Time) {
	c := (*Client)(d)
	c.Heard(now)
	for shard, body := range transport.Frames(frames) {
		c.server.submit(shard, frame{client: c, body: body, arrived: time.Duration(c.heardAt.Load())})
	}
}

func (d *datagrams) SendControl(body []byte) {
	d.sender.Send(datagram.ControlShard, func(b []byte) []byte { return append(b, body...) })
}

func (d *datagrams) Fail(error) { d.hangUp() }
