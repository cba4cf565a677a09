package gateway

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
)

// maxBatch is the most calls in one message.
const maxBatch = 1000

// batch is a message Calls whose calls are still encoded. They are decoded one by
// one, so a bad one fails alone, and only one is in memory in its decoded form.
type batch struct {
	calls  [][]byte
	isJSON bool
	// cost is the memory that the calls take until their answers have left.
	cost int
}

func costOf(call []byte) int { return copies*len(call) + callOverhead }

func (b *batch) add(call []byte) error {
	if len(b.calls) == maxBatch {
		return fmt.Errorf("the message has over %d calls; none of them was made", maxBatch)
	}
	b.calls, b.cost = append(b.calls, call), b.cost+costOf(call)
	return nil
}

// workspace is what one call after another is decoded and built in.
type workspace struct {
	usual usualCommit
	call  api.Call
	txn   catena.Txn
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// decode returns one of the batch's calls. A commit lasts until the workspace is used again.
func (b *batch) decode(encoded []byte, w *workspace) (*api.Call, error) {
	if b.isJSON {
		return &w.call, Unmarshal(encoded, &w.call)
	}
	if call := w.usual.decode(encoded); call != nil {
		return call, nil
	}
	return &w.call, unmarshalProto(encoded, &w.call)
}

func (s service) Batch(ctx context.Context, b *batch) (*api.Answers, error) {
	// The body has been charged already.
	c := claimOf(ctx)
	if !c.reserve(b.cost) && !c.await(ctx, b.cost) {
		c.called = false
		return nil, connect.NewError(connect.CodeUnavailable, errFull)
	}
	x := newExchange(s, c)
	x.replyRoom = maxReply - len(b.calls)*failureSize - (len(b.calls)-1)*answerOverhead
	x.start(ctx, b)
	ordered := make([]*api.Answer, len(b.calls))
	for _, a := range x.awaitAll() {
		ordered[a.GetIndex()] = a.Answer
	}
	return &api.Answers{Answers: ordered}, nil
}
