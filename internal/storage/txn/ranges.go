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
	item []byte
}

func (s *rangeSum) addKey(key []byte, version wire.Version) {
	s.item = binary.BigEndian.AppendUint64(append(s.item[:0], key...), uint64(version))
	s.Add(s.item)
}

// Before reports whether key lies before the end of a range. An empty end is no end.
func Before(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// PrefixEnd returns the first key after all that have the prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for n := len(prefix); n > 0; n-- {
		if prefix[n-1] != 0xff {
			end := bytes.Clone(prefix[:n])
			end[n-1]++
			return end
		}
	}
	return nil
}

// checkRange compares a range with its digest. A digest comes from one page of
// a scan, so a range whose keys would not fit in a reply has changed, and the
// work is bounded however large it has grown.
func (e *Executor) checkRange(op *wire.Op) (wire.Reason, error) {
	var sum rangeSum
	size, start := 0, op.Key
	for more := true; more; {
		more = false
		err := e.state.Scan(start, op.Value, false, func(key []byte, v *wire.Value) bool {
			if prefix, deleted := e.deletedPrefix(key); deleted {
				start = PrefixEnd(prefix)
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
			return wire.ReasonNone, err
		}
	}
	for i := range e.result.Writes {
		w := &e.result.Writes[i]
		if w.Value.Kind != wire.Missing && bytes.Compare(w.Key, op.Key) >= 0 && Before(w.Key, op.Value) {
			sum.addKey(w.Key, w.Value.Version)
		}
	}
	if sum.Digest() != op.Digest {
		return wire.ReasonRangeChanged, nil
	}
	return wire.ReasonNone, nil
}
