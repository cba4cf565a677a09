package replica

import (
	"encoding/binary"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// watchLatched keeps large writes that wait for a long call from holding up those of other partitions, here and in a gateway.
// It names them to their clients, which cannot tell them from writes in a queue.
func (r *replica) watchLatched() {
	if r.store == nil {
		return
	}
	stuck := 0
	r.store.Latched(func(call *store.Call) {
		if len(call.Request) < wire.Large || front.IsRead(call.Request) {
			return
		}
		if r.now-call.Arrived >= front.MaxQueueDelay {
			stuck += front.CopiesOfWrite * len(call.Request)
		}
		reply := binary.AppendUvarint(nil, uint64(call.Tag))
		front.ClientOf(call).Tell(r.shard, wire.LatchedTag, reply)
	})
	// Their bytes still count, and the store takes only a share of them. An overdraft that is mostly for other writes stays.
	if large := &r.leases.large; 2*stuck >= large.Held() {
		large.EndOverdraft()
	}
}
