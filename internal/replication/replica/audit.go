package replica

import (
	"cmp"
	"fmt"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

var auditNames = map[wire.Kind]string{wire.KindAdoptID: "import-ids", wire.KindForgetID: "forget-ids"}

// adminCalls is what one line of the audit stands for. A command may make millions of calls.
type adminCalls struct {
	client    *front.Client
	kind      wire.Kind
	partition string
	entry     cluster.Position
}

// audit logs a write that needs an admin, or clears a partition. The head calls it before it proposes
// the entry, so none takes effect unlogged. It names no ID, since one may be forgotten to erase that name.
func (r *replica) audit(call *store.Call, reply []byte) {
	if kind := wire.KindOf(call.Request); front.RoleFor(kind) == transport.Admin && kind != wire.KindReadTrace {
		calls := adminCalls{front.ClientOf(call), kind, string(wire.PartitionOf(call.Request)), r.chain.Next()}
		if calls != r.writes.audited {
			r.writes.audited = calls
			calls.client.Caller().Audit(cmp.Or(auditNames[kind], fmt.Sprint("call-", kind)), "partition", calls.partition[:min(len(calls.partition), wire.MaxPartition)])
		}
	} else if wire.IsDeliberate(call.Request) {
		auditClear(call, reply)
	}
}

// auditClear logs each partition that a write clears.
func auditClear(call *store.Call, reply []byte) {
	var request wire.Request
	if request.Decode(call.Request) != nil {
		return
	}
	status, _ := wire.Peek(reply)
	for _, partition := range request.Cleared() {
		front.ClientOf(call).Caller().Audit("clear_partition", "partition", string(partition), "id", request.ID(),
			"applies", status == wire.Applied && reply[0]&wire.ReplayBit == 0)
	}
}
