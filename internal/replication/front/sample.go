package front

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// longestHeader covers the kind, the partition and the ID of a valid request.
const longestHeader = wire.MaxPartition + wire.MaxID + 32

// Sample describes a call that has its reply, for longer than the call and its request last.
type Sample struct {
	// Client is nil if there is no call.
	Client  *Client
	Arrived time.Duration
	Status  wire.Status
	// Waited names what else than the chain has kept it waiting.
	Waited string
	header []byte
}

// Take makes s describe the call. It reuses s's space.
func (s *Sample) Take(call *store.Call, reply []byte) {
	s.Client, s.Arrived, s.Waited = ClientOf(call), call.Arrived, waitedFor(call)
	s.Status, _ = wire.Peek(reply)
	s.header = append(s.header[:0], call.Request[:min(len(call.Request), longestHeader)]...)
}

// waitedFor names the rarest of a call's waits. Any call may also have been in a queue.
func waitedFor(call *store.Call) string {
	switch {
	case call.Slow():
		return "size"
	case call.Crossed():
		return "other_commits"
	case call.Resumed():
		return "store"
	}
	return "queue"
}

// Names returns the call's partition and ID, as far as the request has them. A read has no ID.
func (s *Sample) Names() (partition, id string) {
	var request wire.Request
	_ = request.Decode(s.header) // it may be cut short, or invalid
	if request.Kind != wire.KindRead && !request.Kind.EditsID() {
		id = request.ID()
	}
	return string(request.Partition), id
}

// IsRead reports whether the call is one.
func (s *Sample) IsRead() bool { return len(s.header) > 0 && wire.KindOf(s.header) == wire.KindRead }
