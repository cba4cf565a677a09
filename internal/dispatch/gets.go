package dispatch

import (
	"sync/atomic"

	"example.com/catena/internal/base/protocol/wire"
)

// Gets share the connection of small writes, and so their packets. Only the node knows how long an answer is.
// It holds one back that would delay the writes' answers, and the get is sent again on the connection for reads.

// bulk is by how many bytes a client's recent gets had longer answers than short ones. While that is
// large, gets take the connection for reads at once, so that few of them are sent twice.
type bulk struct{ atomic.Int64 }

// mostBulk is forgotten after some 2,000 gets of counters.
const mostBulk = 1 << 20

// note takes calls that have their answers. An update that is lost in a race does no harm.
func (b *bulk) note(done []*Call) {
	before := b.Load()
	after := before
	for _, k := range done {
		if k.onlyGets {
			after += int64(len(k.Reply) - wire.Short)
		}
	}
	if after = min(max(after, 0), mostBulk); after != before {
		b.Store(after)
	}
}

// sort decides which connection a new call should take.
func (b *bulk) sort(k *Call) {
	k.onlyGets = k.Kind == wire.KindRead && len(k.Request) < wire.Large && wire.OnlyGets(k.Request)
	k.withWrites = k.onlyGets && b.Load() < wire.Large
}

// sendApart takes a get whose answer was too long, and that has left its lane.
func (d *Dispatcher) sendApart(k *Call, now instant) {
	d.bulk.Store(mostBulk)
	k.Reply, k.withWrites = nil, false
	d.reroute(k, now)
}

// sendToHead takes a read that has met a hold, and that has left its lane. Only the head can keep it until the hold ends.
func (d *Dispatcher) sendToHead(k *Call, now instant) {
	k.Reply = nil
	wire.Queue(k.Request)
	d.reroute(k, now)
}

// needsAnotherLane takes the reason of a retryable answer.
func (k *Call) needsAnotherLane(reason wire.Reason) bool {
	return reason == wire.ReasonMoved || reason == wire.ReasonLongAnswer && k.withWrites ||
		reason == wire.ReasonHeld && k.Kind == wire.KindRead && !wire.IsQueued(k.Request)
}
