package front

import (
	"net"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

// bundler lets the answers to a client share a packet, while that client says that it has slack (journal/sparse-streams.md).
type bundler struct {
	// These two are nil for a client that has no connection.
	conn   net.Conn
	sender *transport.Sender
	slack  atomic.Int64
	// timer is made before slack is first set. It has kept answers written.
	timer *time.Timer
	kept  atomic.Int64
}

// hear takes the body of a frame for wire.SlackShard.
func (b *bundler) hear(body []byte) {
	if b.sender == nil {
		return
	}
	if b.timer == nil {
		b.timer = time.AfterFunc(wire.MostSlack, b.release)
	}
	millis := min(new(wire.NewDecoder(body)).Uvarint(), uint64(wire.MostSlack.Milliseconds()))
	if was := b.slack.Swap(int64(millis) * int64(time.Millisecond)); (was > 0) != (millis > 0) {
		transport.SetPatient(b.conn, millis > 0)
	}
}

// queued follows each SendLater of answers. It has them written now if no more are to come, and else within the slack.
func (b *bundler) queued(answers int, more bool) {
	switch kept := b.kept.Add(int64(answers)); {
	case !more || kept >= wire.EnoughCalls || b.sender.Backlog() >= wire.EnoughCalls*wire.Short:
		// The timer stops before the count starts again, or this could stop the next bundle's.
		b.timer.Stop()
		b.release()
	case kept == int64(answers):
		b.timer.Reset(time.Duration(b.slack.Load()))
	}
}

func (b *bundler) release() {
	b.kept.Store(0)
	b.sender.Wake()
}
