package txn

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"example.com/catena/internal/base/wire"
)

// Upper bounds on the encoded size of what surrounds a reply's data.
const (
	valueOverhead = 1 + 2*binary.MaxVarintLen64
	pageEndSize   = 4 + wire.MaxKey + 1 + len(wire.Digest{})
)

// Read checks the guards, runs the queries and appends the reply to b, which
// must be empty. version is the newest commit in the state. Scans share the
// room that the gets leave. One stops early when its next key does not fit, and those after it do not start.
//
// After an error, the Progress keeps the bytes that are returned.
func (e *Executor) Read(b []byte, state State, guards, queries []wire.Op, version wire.Version) ([]byte, error) {
	e.state = state
	p := e.progress()
	resumed := p.begun
	if !resumed {
		p.begun, p.version = true, version
	}
	if e.begin(state, p.version); p.reply == nil {
		ok, err := e.run(guards, 0, wire.Conflict)
		if b = e.result.Outcome.Append(b); !ok {
			return b, err
		}
		p.reply, p.op = b, len(guards)
	}
	// Growing by quarters, as append does, would copy a large reply five times over.
	if resumed && cap(p.reply) < min(len(p.reply)*5/4, wire.MaxMessage) {
		p.reply = slices.Grow(p.reply, min(len(p.reply), wire.MaxMessage-len(p.reply)))
	}
	for p.op < len(guards)+len(queries) {
		if err := e.query(p, queries[p.op-len(guards):]); err != nil {
			return p.reply, err
		}
		if p.done(p.op); len(p.reply) > wire.MaxMessage {
			return p.reply, ErrReplyTooLarge
		}
	}
	return p.reply, nil
}

// query appends the result of the first of the queries to the reply.
func (e *Executor) query(p *Progress, queries []wire.Op) (err error) {
	op := &queries[0]
	if op.Code == wire.OpGet {
		if err = e.state.Get(op.Key, true, &e.value); err == nil {
			p.reply = e.value.Append(p.reply)
		}
		return err
	}
	if !p.measured {
		if p.room, err = e.roomForScans(queries, wire.MaxMessage-len(p.reply)); err != nil {
			return err
		}
		p.measured = true
	}
	return e.appendPage(p, op)
}

// roomForScans returns how much of room is left for the keys and values of scans.
func (e *Executor) roomForScans(queries []wire.Op, room int) (int, error) {
	for i := 0; i < len(queries) && room > 0; i++ {
		if queries[i].Code == wire.OpScan {
			room -= pageEndSize
			continue
		}
		if err := e.state.Get(queries[i].Key, true, &e.value); err != nil {
			return 0, err
		}
		room -= valueOverhead + len(e.value.Bytes)
	}
	return room, nil
}

// leastKey comes before every other key.
var leastKey = []byte{0}

// appendPage appends the result of a scan, and takes its size from the room.
func (e *Executor) appendPage(p *Progress, op *wire.Op) error {
	var (
		end  wire.PageEnd
		last []byte
	)
	w := &p.walk
	// A look at the first key of each further range could take far more from the disk than the reply holds.
	if p.room <= 0 && w.keys == 0 {
		if end.Next = op.Key; len(op.Key) == 0 {
			end.Next = leastKey
		}
		if !wire.Before(end.Next, op.Value) {
			end.Next = nil
		}
		end.Digest = w.sum.Digest()
		p.reply = end.Append(p.reply)
		return nil
	}
	err := e.state.Scan(w.start(op), op.Value, cmp.Or(op.N, math.MaxInt64)-int64(w.keys), func(key []byte, v *wire.Value) bool {
		enough := int64(w.keys) == op.N && op.N > 0
		if enough || 2+len(key)+valueOverhead+len(v.Bytes) > p.room {
			if !enough {
				p.room = 0
			}
			// Ending just after the last key keeps what the digest covers small.
			if w.passed(last); w.keys > 0 {
				key = w.next
			}
			end.Next = key
			return false
		}
		before := len(p.reply)
		p.reply = v.Append(wire.AppendBytes(p.reply, key))
		p.room -= len(p.reply) - before
		e.addKey(w, key, v.Version)
		last = key
		return true
	})
	if err != nil {
		w.passed(last)
		return err
	}
	end.Digest = w.sum.Digest()
	p.reply = end.Append(p.reply)
	return nil
}
