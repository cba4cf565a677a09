package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
)

func keyNumber(i int) []byte { return fmt.Appendf(nil, "%06d", i) }

func (r *replica) fillNumbered(keys int) {
	for first := 0; first < keys; first += wire.MaxOps {
		ops := make([]wire.Op, wire.MaxOps)
		for i := range ops {
			ops[i] = put(string(keyNumber(first+i)), nil)
		}
		r.write(ops...)
	}
}

// guardOf scans a range, which no remembered digest takes part in, and returns its guard.
func (r *replica) guardOf(start, end []byte) wire.Op {
	var (
		o    wire.Outcome
		v    wire.Value
		last wire.PageEnd
	)
	d := wire.NewDecoder(r.call(readOf(wire.Op{Code: wire.OpScan, Key: start, Value: end})))
	for o.Decode(&d); len(d.Bytes()) > 0; {
		v.Decode(&d)
	}
	last.Decode(&d)
	check(r.t, d.Err())
	return wire.Op{Code: wire.OpRangeIs, Key: start, Value: end, Digest: last.Digest}
}

func guardedRead(guards ...wire.Op) *wire.Request {
	request := readOf()
	request.Guards = encodeOps(guards)
	return request
}

func TestARememberedGuardHoldsOnlyWhileItsRangeIsUnchanged(t *testing.T) {
	t.Parallel()
	const keys = 3000
	random := rand.New(rand.NewPCG(1, 0))
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.fillNumbered(keys)
	guards, recalled := make([]wire.Op, 12), 0
	for step := range 400 {
		start := random.IntN(keys)
		end := [][]byte{nil, keyNumber(start + 150), keyNumber(start + 150), keyNumber(start + 900)}[random.IntN(4)]
		guards[step%len(guards)] = r.guardOf(keyNumber(start), end)
		key := keyNumber(random.IntN(keys))
		r.write([]wire.Op{
			put(string(key), nil), put(string(key)+"new", nil), {Code: wire.OpDelete, Key: key}, {Code: wire.OpDeletePrefix, Key: key[:5]},
		}[random.IntN(4)])
		for _, guard := range guards[:min(step+1, len(guards))] {
			if r.digests.Holds([]byte("p"), &guard, 1, nothingDue) {
				recalled++
			}
			want := r.guardOf(guard.Key, guard.Value).Digest == guard.Digest
			if got := r.outcome(guardedRead(guard)); (got.Status == wire.Applied) != want {
				t.Fatalf("step %d: the guard from %q to %q got %+v after a change of %q", step, guard.Key, guard.Value, got, key)
			}
		}
	}
	if recalled == 0 {
		t.Fatal("no guard was remembered")
	}
}

func TestARememberedGuardSeesUncommittedChanges(t *testing.T) {
	for _, change := range []wire.Op{put("000500", nil), {Code: wire.OpDeletePrefix, Key: []byte("0005")}} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
		r.fillNumbered(1000)
		guard := r.guardOf(nil, nil)
		r.outcome(guardedRead(guard))
		if got := r.write(change, guard); got.Status != wire.Refused {
			t.Errorf("a condition after the transaction's own change got %+v", got)
		}

		r.execute([]Call{{Request: commitAt(r.clock.Wall, 1<<20, change).Append(nil)}}, func(*Call, []byte) {})
		guarded := commitAt(r.clock.Wall, 1<<21)
		guarded.Guards = encodeOps([]wire.Op{guard})
		if got := r.outcome(guarded); got.Status != wire.Conflict {
			t.Errorf("a guard after an uncommitted change got %+v", got)
		}
	}
}

func TestManyRangeGuardsAreSummedOnce(t *testing.T) {
	const page, pages = 25_000, 5
	r := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "shard")
	r.fillNumbered(page * pages)
	var guards []wire.Op
	for i := range pages {
		guards = append(guards, r.guardOf(keyNumber(i*page), keyNumber((i+1)*page)))
	}
	r.flush()
	if got := r.outcome(guardedRead(guards...)); got.Status != wire.Applied || r.digests.Count != pages {
		t.Fatalf("the read got %+v, and left %d digests", got, r.digests.Count)
	}
	r.write(put("elsewhere", nil))
	var got wire.Status
	r.Read([]Call{{Request: guardedRead(guards...).Append(nil)}}, func(_ *Call, reply []byte) { got, _ = wire.Peek(reply) })
	if got != wire.Applied {
		t.Fatalf("with no trip to the disk, the guards got the status %d", got)
	}
}
