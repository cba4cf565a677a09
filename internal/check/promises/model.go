package promises

import (
	"math"
	"slices"
	"sort"
	"strings"
)

// receiptPrefix starts the keys that one write each sets and nothing else touches.
// The model leaves them out, and the last scan checks them.
const receiptPrefix = "~receipt/"

// unborn is the version of keys written by a transaction that was never given one.
const unborn = math.MaxUint64

// A state is one partition as docs/build/api.md describes it, in key order.
type state []item

func (s state) index(key string) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Key >= key })
}

func (s state) get(key string) item {
	if i := s.index(key); i < len(s) && s[i].Key == key {
		return s[i]
	}
	return item{Key: key}
}

func (s state) between(start, end string) []item {
	if end == "" {
		return s[s.index(start):]
	}
	return s[s.index(start):s.index(max(start, end))]
}

func (s *state) remove(key string) {
	if i := s.index(key); i < len(*s) && (*s)[i].Key == key {
		*s = slices.Delete(*s, i, i+1)
	}
}

func (s *state) set(it item) {
	switch i := s.index(it.Key); {
	case strings.HasPrefix(it.Key, receiptPrefix):
	case i < len(*s) && (*s)[i].Key == it.Key:
		(*s)[i] = it
	default:
		*s = slices.Insert(*s, i, it)
	}
}

// covered is the range that a page describes.
func (l *look) covered() (start, end string) {
	switch {
	case l.Next == "":
		return l.Start, l.End
	case l.Reverse:
		return l.Next, l.End
	}
	return l.Start, l.Next
}

// under returns the items of the range that l covers, in its order.
func (s state) under(l *look) []item {
	items := s.between(l.covered())
	if l.Reverse {
		items = slices.Clone(items)
		slices.Reverse(items)
	}
	return items
}

// answer returns what l should have found in s.
func (s state) answer(l *look) []item {
	if l.Key != "" {
		return []item{s.get(l.Key)}
	}
	items := s.under(l)
	if l.Next == "" && !l.Paged && l.Limit > 0 {
		items = items[:min(l.Limit, len(items))]
	}
	return items
}

// shows reports whether every look found exactly what s holds.
func (s state) shows(looks []look) bool {
	for i := range looks {
		l := &looks[i]
		overfull := l.Limit > 0 && max(len(l.Items), l.Count) > l.Limit
		stuck := l.Next != "" && (l.Next <= l.Start || l.Reverse && l.End != "" && l.Next >= l.End)
		want := s.answer(l)
		if l.Counts && l.Count == len(want) {
			want = nil
		} else if l.Counts {
			return false
		}
		if overfull || stuck || !slices.Equal(l.Items, want) {
			return false
		}
	}
	return true
}

func reasonIf(failed bool, reason string) string {
	if failed {
		return reason
	}
	return ""
}

// test returns the reason for which a condition fails, or "".
func (s state) test(o op) string {
	it := s.get(o.Key)
	switch o.Kind {
	case "exists":
		return reasonIf(it.Kind == "", "MISSING")
	case "absent":
		return reasonIf(it.Kind != "", "EXISTS")
	case "version_is":
		return reasonIf(it.Version != o.Version, "VERSION_DIFFERS")
	case "range_is":
		return reasonIf(!slices.Equal(s.under(o.Page), o.Page.Items), "RANGE_CHANGED")
	case "value_is":
		if it.Kind != bytesKind {
			return map[string]string{"": "MISSING", counterKind: "WRONG_KIND"}[it.Kind]
		}
		return reasonIf(it.Value != o.Value, "VALUE_DIFFERS")
	}
	if it.Kind == bytesKind {
		return "WRONG_KIND"
	}
	if o.Kind == "at_least" {
		return reasonIf(it.Counter < o.N, "BELOW_FLOOR")
	}
	return reasonIf(it.Counter > o.N, "ABOVE_CEILING")
}

func (s *state) add(key string, n, floor, ceiling int64, version uint64) string {
	it := s.get(key)
	sum := it.Counter + n
	switch {
	case it.Kind == bytesKind:
		return "WRONG_KIND"
	case n > 0 && sum < it.Counter, n < 0 && sum > it.Counter:
		return "COUNTER_OVERFLOW"
	case sum < floor:
		return "BELOW_FLOOR"
	case sum > ceiling:
		return "ABOVE_CEILING"
	}
	s.set(item{Key: key, Kind: counterKind, Counter: sum, Version: version, Deadline: it.Deadline})
	return ""
}

// step runs one operation, and returns the reason for which it is refused, or "".
func (s *state) step(o op, version uint64) string {
	switch o.Kind {
	case "get":
	case "put":
		s.set(item{Key: o.Key, Kind: bytesKind, Value: o.Value, Version: version})
	case "ttl_ms":
		s.set(item{Key: o.Key, Kind: bytesKind, Value: o.Value, Version: version, Deadline: -o.N})
	case "renew_ms", "expire_at_ms", "persist":
		it := s.get(o.Key)
		if it.Kind == "" {
			return "MISSING"
		}
		it.Version, it.Deadline = version, map[string]int64{"renew_ms": -o.N, "expire_at_ms": o.N}[o.Kind]
		s.set(it)
	case "credit":
		return s.add(o.Key, o.N, math.MinInt64, math.MaxInt64, version)
	case "set_counter":
		s.set(item{Key: o.Key, Kind: counterKind, Counter: o.N, Version: version})
	case "add":
		return s.add(o.Key, o.N, o.Floor, o.Ceiling, version)
	case "spend":
		return s.add(o.Key, -o.N, 0, math.MaxInt64, version)
	case "delete":
		s.remove(o.Key)
	case "delete_prefix":
		*s = slices.DeleteFunc(*s, func(it item) bool { return strings.HasPrefix(it.Key, o.Key) })
	case "move_to":
		it := s.get(o.Key)
		if it.Kind == "" {
			return "MISSING"
		}
		if s.get(o.To).Kind != "" {
			return "EXISTS"
		}
		s.remove(o.Key)
		it.Key, it.Version = o.To, version
		s.set(it)
	default:
		return s.test(o)
	}
	return ""
}

// guard returns the conflict that the guards meet in s, or else an applied reply.
func (s state) guard(guards []op) reply {
	for i, g := range guards {
		if reason := s.test(g); reason != "" {
			return reply{Outcome: conflict, Reason: reason, Op: i}
		}
	}
	return reply{Outcome: applied, Op: -1}
}

// run returns the state after b and the reply that b deserves. It does not change s.
func (s state) run(b *body, version uint64) (state, reply) {
	result := s.guard(b.Guards)
	if result.Outcome != applied {
		return s, result
	}
	next := slices.Clone(s)
	for i, o := range b.Ops {
		if reason := next.step(o, version); reason != "" {
			return s, reply{Outcome: refused, Reason: reason, Op: i}
		}
		switch o.Kind {
		case "set_counter":
			result.Counters = append(result.Counters, o.N)
		case "add", "spend":
			result.Counters = append(result.Counters, next.get(o.Key).Counter)
		case "get":
			got := next.get(o.Key)
			got.Key = ""
			result.Got = append(result.Got, got)
		}
	}
	result.Version = version
	return next, result
}

// fits reports whether s is what a run of an Update function saw, with its own
// changes on top at version zero.
func (s state) fits(b *body) bool {
	if !s.shows(b.Saw) {
		return false
	}
	if len(b.Then) == 0 {
		return true
	}
	own, result := s.run(b, 0)
	return result.Outcome != applied || own.shows(b.Then)
}

// same compares every field that a replay must repeat.
func (r reply) same(other reply) bool {
	return r.Outcome == other.Outcome && r.Reason == other.Reason && r.Op == other.Op &&
		r.Version == other.Version && slices.Equal(r.Counters, other.Counters) && slices.Equal(r.Got, other.Got)
}
