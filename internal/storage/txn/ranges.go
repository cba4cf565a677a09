package txn

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/protocol/wire"
)

// Sum is a digest of a set of items, in whatever order they are added. That of two
// sets together is the sum of theirs, half by half, so clients can join adjacent ranges.
type Sum struct{ hi, lo uint64 }

// Add includes an item, which must not be in the set yet. It guards against chance, and not against chosen items.
func (s *Sum) Add(item []byte) {
	h := xxh3.Hash128(item)
	s.hi, s.lo = s.hi+h.Hi, s.lo+h.Lo
}

// countBits has room for the keys of any range that a digest can stand for, since their names fit in a reply.
const countBits = 24

// AddKey includes a key of a range. Players choose keys, and can bring any sum of their hashes to
// any value. So it is the number of keys and the sum of their versions that show a change: deletes
// lower the first, and if writes make up for them, those raise the second, since each has a version above all before.
//
// The hash in the remaining bits tells apart other ranges, and histories that a forced recovery has parted.
func (s *Sum) AddKey(key []byte, version wire.Version) {
	s.hi += uint64(version)
	s.lo += xxh3.HashSeed(key, uint64(version))<<countBits + 1
}

// Digest returns the sum's bytes.
func (s *Sum) Digest() wire.Digest { return xxh3.Uint128{Hi: s.hi, Lo: s.lo}.Bytes() }

func (w *walk) add(key []byte, v *wire.Value) {
	w.sum.AddKey(key, v.Version)
	w.first = w.first.Earlier(v.Deadline)
	w.keys++
	w.size += len(key)
}

// RangeMemory is a State that can spare the executor from summing a range again.
type RangeMemory interface {
	// Recall reports whether a range condition is known to hold. An error ends the call.
	Recall(condition *wire.Op) (bool, error)
	// Remember is told that a condition holds in the state, how many keys its range has, and their earliest deadline.
	Remember(condition *wire.Op, keys int, first wire.Deadline)
}

// checkRange compares a range with its digest, unless an earlier run has.
func (e *Executor) checkRange(op *wire.Op, index int) (wire.Reason, error) {
	p := e.progress()
	if index < p.op {
		if p.own.version != 0 && p.own.op == index && p.own.version != e.version {
			return wire.ReasonRangeChanged, nil
		}
		return wire.ReasonNone, nil
	}
	p.op = index
	memory, remembers := e.state.(RangeMemory)
	// After a change of its own, the transaction no longer sees the state alone.
	remembers = remembers && len(e.result.Writes)+len(e.result.Prefixes) == 0
	if remembers && !p.Begun(index) {
		holds, err := memory.Recall(op)
		if err != nil {
			return wire.ReasonNone, err
		}
		if holds {
			p.done(index)
			return wire.ReasonNone, nil
		}
	}
	whole, own, err := e.sumRange(op, &p.walk)
	if err != nil || !whole || p.walk.sum.Digest() != op.Digest {
		return wire.ReasonRangeChanged, err
	}
	if own && p.own.version == 0 {
		p.own.op, p.own.version = index, e.version
	}
	if remembers {
		memory.Remember(op, p.walk.keys, p.walk.first)
	}
	p.done(index)
	return wire.ReasonNone, nil
}

// sumRange stops short in a range whose keys would not fit in a reply. A digest comes from one
// page of a scan, so such a range has changed, and the work is bounded however large it has grown.
// own says that the sum has a key which the transaction has written.
func (e *Executor) sumRange(op *wire.Op, w *walk) (whole, own bool, _ error) {
	for more := true; more; {
		more = false
		var last []byte
		start, end := w.rest(op)
		err := e.state.Scan(start, end, false, 0, func(key []byte, v *wire.Value) bool {
			if prefix, deleted := e.deletedPrefix(key); deleted {
				w.next = wire.PrefixEnd(prefix)
				more = w.next != nil
				return false
			}
			if last = key; v.Kind != wire.Missing && e.find(key) < 0 {
				w.add(key, v)
			}
			return w.size <= wire.MaxMessage
		})
		if err != nil {
			w.passed(op, last)
			return false, false, err
		}
	}
	whole = w.size <= wire.MaxMessage
	for i := range e.result.Writes {
		write := &e.result.Writes[i]
		if write.Value.Kind != wire.Missing && bytes.Compare(write.Key, op.Key) >= 0 && wire.Before(write.Key, op.Value) {
			w.add(write.Key, &write.Value)
			own = true
		}
	}
	return whole, own, nil
}
