package txn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// Upper bounds on the encoded size of what surrounds a reply's data.
const (
	valueOverhead = 1 + 2*binary.MaxVarintLen64
	pageEndSize   = binary.MaxVarintLen32 + 4 + wire.MaxKey + 1 + len(wire.Digest{})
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
		if queries[i].Code.IsScan() {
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

var (
	// leastKey comes before every other key, and pastKeys after all.
	leastKey = []byte{0}
	pastKeys = bytes.Repeat([]byte{0xff}, wire.MaxKey+1)
)

// beginning returns the Next that leaves all of a scan's range for further pages. Only that of an empty range is empty.
func beginning(op *wire.Op) []byte {
	start, end := op.Key, op.Value
	if len(start) == 0 {
		start = leastKey
	}
	switch {
	case !wire.Before(start, end):
		return nil
	case op.Code != wire.OpScanReverse:
		return start
	case len(end) == 0:
		return pastKeys
	}
	return end
}

// appendPage appends the result of a scan, and takes its size from the room.
func (e *Executor) appendPage(p *Progress, op *wire.Op) (err error) {
	var end wire.PageEnd
	// A look at the first key of each further range could take far more from the disk than the reply holds.
	if p.room <= 0 && p.walk.keys == 0 {
		end.Next = beginning(op)
	} else if end.Next, err = e.appendItems(p, op); err != nil {
		return err
	}
	if op.Code == wire.OpCount {
		p.reply = binary.AppendUvarint(p.reply, uint64(p.walk.keys))
	}
	end.Digest = p.walk.sum.Digest()
	p.reply = end.Append(p.reply)
	return nil
}

// appendItems returns the page's Next. A count appends nothing, but takes
// room for the names. That bounds its work, and lets a guard stand for its page.
func (e *Executor) appendItems(p *Progress, op *wire.Op) (next []byte, _ error) {
	var (
		last     []byte
		more     bool
		contents int64
	)
	w, counts := &p.walk, op.Code == wire.OpCount
	if !counts {
		contents = cmp.Or(op.N, math.MaxInt64) - int64(w.keys)
	}
	start, end := w.rest(op)
	err := e.state.Scan(start, end, op.Code == wire.OpScanReverse, contents, func(key []byte, v *wire.Value) bool {
		if v.Kind == wire.Missing {
			last = key
			return true
		}
		size := 2 + len(key)
		if !counts {
			size += valueOverhead + len(v.Bytes)
		}
		if enough := int64(w.keys) == op.N && op.N > 0; enough || size > p.room || e.Share > 0 && len(p.reply)+size > e.Share {
			if more = true; !enough {
				p.room = 0
			}
			if w.keys == 0 {
				w.reached(op, key)
			}
			return false
		}
		if before := len(p.reply); !counts {
			p.reply = v.Append(wire.AppendBytes(p.reply, key))
			size = len(p.reply) - before
		}
		p.room -= size
		w.add(key, v)
		last = key
		return true
	})
	if more || err != nil {
		w.passed(op, last)
		next = w.next
	}
	return next, err
}

// RoomForItems returns what a reply with so many scans has left for their keys and values, beside other bytes.
func RoomForItems(other, scans int) int { return wire.MaxMessage - other - scans*pageEndSize }

// AppendShortened appends the result of a scan as it would have been with so much room, and returns what is left of that. page must be well formed.
func AppendShortened(b []byte, op *wire.Op, page []byte, room int) (_ []byte, left int) {
	var (
		w    walk
		v    wire.Value
		last []byte
	)
	for d := wire.NewDecoder(page); ; {
		items, key := len(page)-d.Len(), d.Bytes()
		if len(key) == 0 {
			return append(b, page...), room - items
		}
		if v.Decode(&d); len(page)-d.Len() <= room {
			w.add(key, &v)
			last = key
			continue
		}
		w.reached(op, key)
		w.passed(op, last)
		return (&wire.PageEnd{Next: w.next, Digest: w.sum.Digest()}).Append(append(b, page[:items]...)), 0
	}
}
