package txn

import (
	"bytes"

	"example.com/catena/internal/base/protocol/wire"
)

// Span is the keys from start up to end (empty: no end). The zero value has none.
type Span struct {
	start, end []byte
	any        bool
}

// SpanOf returns a span with all keys that a call's Progress rests on. A commit looks at its single
// keys anew in each run, so only its ranges count. The span points into ops.
func SpanOf(ops []wire.Op, read bool) (s Span) {
	for i := range ops {
		if op := &ops[i]; op.Code.HasRange() {
			s.add(op.Key, op.Value)
		} else if read {
			s.add(op.Key, wire.After(op.Key))
		}
	}
	return s
}

func (s *Span) add(start, end []byte) {
	if !s.any || bytes.Compare(start, s.start) < 0 {
		s.start = start
	}
	if !s.any || len(s.end) > 0 && wire.Before(s.end, end) {
		s.end = end
	}
	s.any = true
}

// Clone returns the span in memory of its own.
func (s Span) Clone() Span { return Span{bytes.Clone(s.start), bytes.Clone(s.end), s.any} }

// Has reports whether the key is in the span.
func (s Span) Has(key []byte) bool {
	return s.any && bytes.Compare(key, s.start) >= 0 && wire.Before(key, s.end)
}

// Overlaps reports whether the span has a key from start up to end (empty: no end).
func (s Span) Overlaps(start, end []byte) bool {
	return s.any && wire.Before(s.start, end) && wire.Before(start, s.end)
}

// HasUnder reports whether the span has a key with the prefix.
func (s Span) HasUnder(prefix []byte) bool { return s.Overlaps(prefix, wire.PrefixEnd(prefix)) }

// ChangedBy reports whether a commit's effects fall into the span.
func (s Span) ChangedBy(r *Result) bool {
	for i := range r.Writes {
		if s.Has(r.Writes[i].Key) {
			return true
		}
	}
	for _, prefix := range r.Prefixes {
		if s.HasUnder(prefix) {
			return true
		}
	}
	return false
}
