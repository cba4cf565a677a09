package txn

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/wire"
)

// Sum is a digest of a set of items, in whatever order they are added.
type Sum struct{ hi, lo uint64 }

// Add includes an item, which must not be in the set yet.
func (s *Sum) Add(item []byte) {
	h := xxh3.Hash128(item)
	s.hi, s.lo = s.hi+h.Hi, s.lo+h.Lo
}

// Digest returns the sum's bytes.
func (s *Sum) Digest() wire.Digest { return xxh3.Uint128{Hi: s.hi, Lo: s.lo}.Bytes() }

type rangeSum struct {
	Sum
	keys int
	item []byte
}

func (s *rangeSum) addKey(key []byte, version wire.Version) {
	s.item = binary.BigEndian.AppendUint64(append(s.item[:0], key...), uint64(version))
	s.Add(s.item)
	s.keys++
}

// RangeMemory is a State that can spare the executor from summing a range again.
type RangeMemory interface {
	// Recall reports whether a range condition is known to hold. An error ends the call.
	Recall(condition *wire.Op) (bool, error)
	// Remember is told that a condition holds in the state, and how many keys its range has.
	Remember(condition *wire.Op, keys int)
}

// checkRange compares a range with its digest.
func (e *Executor) checkRange(op *wire.Op) (wire.Reason, error) {
	memory, remembers := e.state.(RangeMemory)
	// After a change of its own, the transaction no longer sees the state alone.
	remembers = remembers && len(e.result.Writes)+len(e.result.Prefixes) == 0
	if remembers {
		holds, err := memory.Recall(op)
		if holds || err != nil {
			return wire.ReasonNone, err
		}
	}
	sum, whole, err := e.sumRange(op)
	if err != nil || !whole || sum.Digest() != op.Digest {
		return wire.ReasonRangeChanged, err
	}
	if remembers {
		memory.Remember(op, sum.keys)
	}
	return wire.ReasonNone, nil
}

// sumRange stops short in a range whose keys would not fit in a reply. A digest comes from one
// page of a scan, so such a range has changed, and the work is bounded however large it has grown.
func (e *Executor) sumRange(op *wire.Op) (sum rangeSum, whole bool, _ error) {
	size, start := 0, op.Key
	for more := true; more; {
		more = false
		err := e.state.Scan(start, op.Value, 0, func(key []byte, v *wire.Value) bool {
			if prefix, deleted := e.deletedPrefix(key); deleted {
				start = wire.PrefixEnd(prefix)
				more = start != nil
				return false
			}
			if e.find(key) < 0 {
				sum.addKey(key, v.Version)
				size += len(key)
			}
			return size <= wire.MaxMessage
		})
		if err != nil {
			return sum, false, err
		}
	}
	for i := range e.result.Writes {
		w := &e.result.Writes[i]
		if w.Value.Kind != wire.Missing && bytes.Compare(w.Key, op.Key) >= 0 && wire.Before(w.Key, op.Value) {
			sum.addKey(w.Key, w.Value.Version)
		}
	}
	return sum, size <= wire.MaxMessage, nil
}
