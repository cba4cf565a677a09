package dispatch

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
)

// informant is an open connection of small writes, on which the poller can ask for the map. That costs a node
// about as much as a call. A poll by HTTP costs a crowded node a handshake, since it keeps no connection for those.
type informant struct {
	link *link
	// session ends with the connection.
	session context.Context
	answers chan []byte
	// failedAt is when a question last went unanswered.
	failedAt atomic.Int64
}

// informantAt returns nil unless the node has a connection that has been heard on since it last failed to answer.
func (p *poller) informantAt(address string) *informant {
	found, _ := p.informants.Load(address)
	i, _ := found.(*informant)
	if i == nil || i.failedAt.Load() > i.link.heardAt.Load() {
		return nil
	}
	return i
}

// ask returns the reply that goes with wire.MapTag. That to an earlier question serves as well, since it leaves no change out.
func (i *informant) ask(ctx context.Context, since cluster.MapVersion) ([]byte, error) {
	question := binary.AppendUvarint(nil, uint64(since))
	select {
	case <-i.answers:
	default:
	}
	i.link.question.Store(&question)
	i.link.hurry()
	i.link.send()
	select {
	case answer := <-i.answers:
		return answer, nil
	case <-i.session.Done():
		return nil, context.Cause(i.session)
	case <-ctx.Done():
		i.failedAt.Store(int64(i.link.owner.now()))
		return nil, context.Cause(ctx)
	}
}

func (i *informant) answered(reply []byte) {
	select {
	case i.answers <- bytes.Clone(reply):
	default:
	}
}
