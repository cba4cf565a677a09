package txn

import (
	"cmp"
	"encoding/binary"
	"math"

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
func (e *Executor) Read(b []byte, state State, guards, queries []wire.Op, version wire.Version) ([]byte, error) {
	e.begin(state, version)
	ok, err := e.run(guards, wire.Conflict)
	if b = e.result.Outcome.Append(b); !ok {
		return b, err
	}
	room, measured := 0, false
	for i := range queries {
		op := &queries[i]
		if op.Code == wire.OpGet {
			if err := state.Get(op.Key, true, &e.value); err != nil {
				return b, err
			}
			if b = e.value.Append(b); len(b) > wire.MaxMessage {
				return b, ErrReplyTooLarge
			}
			continue
		}
		if !measured {
			if room, err = e.roomForScans(queries[i:], wire.MaxMessage-len(b)); err != nil {
				return b, err
			}
			measured = true
		}
		if b, room, err = appendPage(b, state, op, room); err != nil {
			return b, err
		}
	}
	if len(b) > wire.MaxMessage {
		return b, ErrReplyTooLarge
	}
	return b, nil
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

// appendPage appends the result of a scan, and returns the room that is left.
func appendPage(b []byte, state State, op *wire.Op, room int) ([]byte, int, error) {
	var (
		sum   rangeSum
		end   wire.PageEnd
		last  []byte
		count int64
	)
	// A look at the first key of each further range could take far more from the disk than the reply holds.
	if room <= 0 {
		if end.Next = op.Key; len(op.Key) == 0 {
			end.Next = leastKey
		}
		if !wire.Before(end.Next, op.Value) {
			end.Next = nil
		}
		end.Digest = sum.Digest()
		return end.Append(b), room, nil
	}
	err := state.Scan(op.Key, op.Value, cmp.Or(op.N, math.MaxInt64), func(key []byte, v *wire.Value) bool {
		enough := count == op.N && op.N > 0
		if enough || 2+len(key)+valueOverhead+len(v.Bytes) > room {
			if !enough {
				room = 0
			}
			// Ending just after the last key keeps what the digest covers small.
			if end.Next = key; count > 0 {
				end.Next = append(last[:len(last):len(last)], 0)
			}
			return false
		}
		before := len(b)
		b = v.Append(wire.AppendBytes(b, key))
		room -= len(b) - before
		sum.addKey(key, v.Version)
		last = key
		count++
		return true
	})
	end.Digest = sum.Digest()
	return end.Append(b), room, err
}
