package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn/plain"
)

// workload draws requests over few enough keys that they meet often.
type workload struct {
	*rand.Rand
	// sent has the writes drawn so far, to be sent again.
	sent []*wire.Request
	// largeOneIn is how rare a large value is.
	largeOneIn int
}

func newWorkload(seed uint64) *workload {
	w := &workload{Rand: rand.New(rand.NewPCG(seed, 1))}
	w.largeOneIn = pick(w, 4, 20, 200)
	return w
}

func pick[T any](w *workload, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *workload) oneIn(n int) bool { return w.IntN(n) == 0 }

func (w *workload) partition() []byte { return []byte(pick(w, "p", "p", "pa", "q\xff")) }

func (w *workload) name(length int) (b []byte) {
	for range length {
		b = append(b, pick(w, "\x00", "a", "b", "a very long shared run of bytes", "\xff")...)
	}
	return b
}

func (w *workload) key() []byte { return w.name(1 + w.IntN(3)) }

func (w *workload) value() []byte {
	size := w.IntN(40)
	if w.oneIn(w.largeOneIn) {
		size = pick(w, 4<<10, 8<<10, 16<<10, 24<<10, 32<<10) + w.IntN(3) - 1
	}
	b := make([]byte, size)
	for i := 0; i < size; i += 1 + i/16 {
		b[i] = byte(w.Uint32())
	}
	return b
}

// condition mostly holds in p.
func (w *workload) condition(p plain.Partition) wire.Op {
	op := wire.Op{Code: wire.OpExists + wire.OpCode(w.IntN(7)), Key: w.key()}
	v := p[string(op.Key)]
	op.Value, op.N = v.Bytes, v.Counter+int64(w.IntN(3)-1)
	switch op.Code {
	case wire.OpVersionIs:
		op.N = int64(v.Version)
	case wire.OpRangeIs:
		op.Key, op.Value = w.name(w.IntN(3)), w.name(w.IntN(3))
		op.Digest = p.Digest(op.Key, op.Value)
	}
	return op
}

func (w *workload) change() wire.Op {
	op := wire.Op{Key: w.key(), Min: wire.NoFloor, Max: wire.NoCeiling}
	switch n := w.IntN(100); {
	case n < 40:
		op.Code, op.Value = wire.OpPut, w.value()
	case n < 65:
		op.Code, op.N = wire.OpSetCounter, pick[int64](w, 0, 5, 100, math.MaxInt64, math.MinInt64)
	case n < 75:
		op.Code, op.N, op.Min, op.Max = wire.OpAdd, int64(w.IntN(21)-10), pick[int64](w, 0, wire.NoFloor), pick[int64](w, 100, wire.NoCeiling)
	case n < 90:
		op.Code = wire.OpDelete
	case n < 97:
		op.Code, op.Value = wire.OpMove, w.key()
	default:
		op.Code, op.Key = wire.OpDeletePrefix, w.name(pick(w, 0, 1, 1, 1, 2, 2, 2, 2, 3, 3))
	}
	return op
}

func (w *workload) guards(p plain.Partition) (b []byte) {
	for w.oneIn(5) {
		op := w.condition(p)
		b = op.Append(b)
	}
	return b
}

// write draws a new write, or an old one, or an old ID with a new body.
func (w *workload) write(m model, now time.Time) *wire.Request {
	r := &wire.Request{Kind: pick(w, wire.KindCommit, wire.KindCommit, wire.KindUpdate), Deliberate: true, Partition: w.partition()}
	switch {
	case len(w.sent) > 0 && w.oneIn(4):
		old := w.sent[len(w.sent)-1-w.IntN(1+w.IntN(len(w.sent)))]
		if w.oneIn(2) {
			return old
		}
		r.Name, r.Expiring = old.Name, old.Expiring
	case w.oneIn(4):
		r.Name = fmt.Appendf(nil, "order-%d", len(w.sent))
	default:
		skew := pick(w, 0, 0, 0, 0, 0, -5*time.Millisecond, -30*time.Second, 30*time.Second, -2*time.Hour, 2*time.Minute)
		r.Expiring = uuidAt(now.Add(skew), w.Uint64())
	}
	w.sent = append(w.sent, r)
	if w.oneIn(10) {
		r.Kind = pick(w, wire.KindResolve, wire.KindResolve, wire.KindPeek)
		return r
	}
	// Conditions are drawn from the transaction's own view, so that later operations must see earlier ones.
	p := plain.Partition{}
	for k, v := range m.partitions[string(r.Partition)] {
		p[k] = v
	}
	r.Guards = w.guards(p)
	for range pick(w, 0, 1, 1, 2, 3, 5, 8, 40) {
		op := w.change()
		if w.oneIn(8) {
			op = w.condition(p)
		} else if w.oneIn(16) {
			op.Code, op.Key = wire.OpGet, w.key()
		}
		r.Ops = w.appendMostlyValid(r.Ops, op, p, m.version+1)
	}
	return r
}

func (w *workload) appendMostlyValid(b []byte, op wire.Op, p plain.Partition, version wire.Version) []byte {
	trial := plain.Partition{string(op.Key): p[string(op.Key)], string(op.Value): p[string(op.Value)]}
	for k, v := range trial {
		if v.Kind == wire.Missing {
			delete(trial, k)
		}
	}
	if op.Code != wire.OpRangeIs && trial.Step(op, version) != wire.ReasonNone && !w.oneIn(4) {
		return b
	}
	p.Step(op, version)
	return op.Append(b)
}

func (w *workload) read(m model) *wire.Request {
	r := &wire.Request{Kind: wire.KindRead, Partition: w.partition()}
	r.Guards = w.guards(m.partitions[string(r.Partition)])
	for range 1 + w.IntN(3) {
		op := wire.Op{Code: wire.OpGet, Key: w.key()}
		if w.oneIn(2) {
			op = wire.Op{Code: w.scanCode(), Key: w.name(w.IntN(3)), Value: w.name(w.IntN(3)), N: pick[int64](w, 0, 0, 1, 3, 20)}
		}
		r.Ops = op.Append(r.Ops)
	}
	return r
}

func (w *workload) scanCode() wire.OpCode {
	return pick(w, wire.OpScan, wire.OpScan, wire.OpScan, wire.OpScanReverse, wire.OpScanReverse, wire.OpCount)
}
