package replica

import (
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/prefetch"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

// The replies that do not come from the store.
var (
	wrongNode  = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonWrongNode}).Append(nil)
	overloaded = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonOverloaded}).Append(nil)
	tooLate    = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonDeadline}).Append(nil)
	unknown    = (&wire.Outcome{Status: wire.Unknown}).Append(nil)
)

// answers gathers replies, so that each run of them for one client is one frame.
type answers struct {
	encoded []byte
	runs    []run
	calls   int
	// sending is made at the first send, and stays with the space.
	sending *transport.Encoder[encodedRun]
}

type encodedRun []byte

func (r encodedRun) Append(b []byte) []byte { return append(b, r...) }

type run struct {
	client            *client
	start, end, calls int
}

func (a *answers) add(call *store.Call, reply []byte) {
	c, start := call.Origin.(*client), len(a.encoded)
	a.encoded = wire.AppendAnswer(a.encoded, call.Tag, reply)
	a.calls++
	call.Lease().Release()
	if n := len(a.runs); n > 0 && a.runs[n-1].client == c && start-a.runs[n-1].start < wire.Large {
		a.runs[n-1].end = len(a.encoded)
		a.runs[n-1].calls++
		return
	}
	a.runs = append(a.runs, run{c, start, len(a.encoded), 1})
}

// send sends the answers and leaves a empty.
func (a *answers) send(shard cluster.ShardID) {
	if a.sending == nil {
		a.sending = new(transport.Encoder[encodedRun])
	}
	for _, r := range a.runs {
		r.client.send(shard, r.calls, a.sending.Of(a.encoded[r.start:r.end]))
	}
	a.sending.Of(nil) // lets go of the space
	a.reset()
}

// sendInstead gives every call the one reply, and leaves a empty.
func (a *answers) sendInstead(shard cluster.ShardID, reply []byte) {
	for _, r := range a.runs {
		r.client.send(shard, r.calls, func(b []byte) []byte {
			for d := wire.NewDecoder(a.encoded[r.start:r.end]); d.More(); {
				tag, _ := wire.DecodeAnswer(&d)
				b = wire.AppendAnswer(b, tag, reply)
			}
			return b
		})
	}
	a.reset()
}

func (a *answers) reset() {
	clear(a.runs)
	a.encoded, a.runs, a.calls = a.encoded[:0], a.runs[:0], 0
	if cap(a.encoded) > 2*wire.Large {
		a.encoded = nil
	}
}

// decode appends the frame's calls to calls. A malformed frame ends the
// connection, as does one that mixes reads and writes.
func (f frame) decode(calls []store.Call) []store.Call {
	first := len(calls)
	for d := wire.NewDecoder(f.body); d.More(); {
		tag, patience, request := wire.DecodeCall(&d)
		if d.Err() != nil || len(calls) > first && isRead(request) != isRead(calls[first].Request) {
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
	f.client.send(shard, 1, func(b []byte) []byte {
		calls := 0
		for d := wire.NewDecoder(f.body); d.More(); calls++ {
			if tag, _, _ := wire.DecodeCall(&d); d.Err() == nil {
				b = wire.AppendAnswer(b, tag, reply)
			}
		}
		f.client.set.turnedAway.count(reply, calls)
		return b
	})
}

// refuse gives each of the calls the one reply, and returns the emptied slice.
func (r *replica) refuse(calls []store.Call, reply []byte) []store.Call {
	for i := range calls {
		r.immediate.add(&calls[i], reply)
	}
	r.set.turnedAway.count(reply, len(calls))
	clear(calls)
	return calls[:0]
}

// refuseQueued refuses the frames that arrived before t.
func (r *replica) refuseQueued(q *queue, t time.Duration, reply []byte) {
	for _, f := range q.takeOlder(nil, t) {
		f.refuse(r.shard, reply)
		f.buffer.Release()
	}
}

// takeCalls appends to calls those of q's oldest frames (see queue.take) that still have time left.
// The calls point into the frames, whose buffers join held.
func (r *replica) takeCalls(calls []store.Call, held *buffer.Retained, q *queue, least, most int) []store.Call {
	if r.frames = q.take(r.frames[:0], least, most); len(r.frames) == 0 {
		return calls
	}
	had, kept := len(calls), len(calls)
	for _, f := range r.frames {
		prefetch.ReadSlice(f.body)
	}
	for _, f := range r.frames {
		calls, *held = f.decode(calls), append(*held, f.buffer)
		if f.lease != nil {
			r.leases.large.Take(f.lease)
		}
	}
	clear(r.frames)
	for i := kept; i < len(calls); i++ {
		if r.noteAwaited(&calls[i]); calls[i].Deadline < r.now {
			r.immediate.add(&calls[i], tooLate)
			continue
		}
		if kept != i {
			calls[kept] = calls[i]
		}
		kept++
	}
	if kept == had {
		// No work follows from these frames, so nothing else would bring us back for the next.
		r.more = true
	}
	r.set.turnedAway.count(tooLate, len(calls)-kept)
	clear(calls[kept:])
	return calls[:kept]
}
