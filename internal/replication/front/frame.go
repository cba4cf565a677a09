package front

import (
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// frame is a client's batch of calls, still encoded.
type frame struct {
	client  *Client
	body    []byte
	arrived time.Duration
	// buffer is that of body. A queue holds it, and hands that hold on with the frame.
	buffer *buffer.Buffer
	// lease, if set, is what a frame of large writes has reserved.
	lease *ledger.Lease
}

// first returns the frame's first request, or nil if it has none.
func (f frame) first() []byte {
	d := wire.NewDecoder(f.body)
	if _, _, request := wire.DecodeCall(&d); d.Err() == nil {
		return request
	}
	return nil
}

// overfull reports whether the frame has too many calls. One of the usual size needs no count.
func (f frame) overfull() bool {
	const leastCall = 4
	calls := 0
	for d := wire.NewDecoder(f.body); len(f.body) > leastCall*MaxFrameCalls && d.More() && calls <= MaxFrameCalls; calls++ {
		wire.DecodeCall(&d)
	}
	return calls > MaxFrameCalls
}

// IsRead reports whether a request, which is not empty, is a read.
func IsRead(request []byte) bool { return wire.Kind(request[0]) == wire.KindRead }

// decode appends the frame's calls to calls. A malformed frame ends the
// connection, as does one that mixes reads and writes.
func (f frame) decode(calls []store.Call) []store.Call {
	first := len(calls)
	for d := wire.NewDecoder(f.body); d.More(); {
		tag, patience, request := wire.DecodeCall(&d)
		if d.Err() != nil || len(calls) > first && IsRead(request) != IsRead(calls[first].Request) {
			f.client.hangUp()
			break
		}
		calls = append(calls, store.Call{Origin: f.client, Tag: tag, Arrived: f.arrived, Deadline: f.arrived + patience, Request: request})
	}
	f.client.owed.Add(int64(len(calls) - first - 1))
	return calls
}

// refuse gives every call in the frame the one reply.
func (f frame) refuse(shard cluster.ShardID, reply []byte) {
	f.lease.Release()
	answers, held := buffer.New(buffer.Least)
	defer held.Release()
	calls := 0
	for d := wire.NewDecoder(f.body); d.More(); calls++ {
		if tag, _, _ := wire.DecodeCall(&d); d.Err() == nil {
			answers = wire.AppendAnswer(answers, tag, reply)
		}
	}
	if f.client.server.TurnedAway.Count(reply, calls); !f.client.sendSmall(shard, 1, answers) {
		f.client.send(shard, 1, encodedRun(answers).Append)
	}
}
