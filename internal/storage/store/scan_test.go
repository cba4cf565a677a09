package store

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/rows"
)

func queueKey(n int) []byte { return fmt.Appendf(nil, "q/%08d", n) }

func pushOp(n int) wire.Op { return wire.Op{Code: wire.OpPut, Key: queueKey(n), Value: []byte("job")} }

func popOp(n int) wire.Op { return wire.Op{Code: wire.OpDelete, Key: queueKey(n)} }

func playerPrefix(n int) []byte { return fmt.Appendf(nil, "player/%07d/", n) }

func prefixScan(prefix []byte, limit int64) wire.Op {
	return wire.Op{Code: wire.OpScan, Key: prefix, Value: wire.PrefixEnd(prefix), N: limit}
}

// writeEach commits an operation for each number from first up to end.
func (r *replica) writeEach(first, end int, op func(n int) wire.Op) {
	for ; first < end; first += wire.MaxOps {
		var ops []wire.Op
		for n := first; n < min(first+wire.MaxOps, end); n++ {
			ops = append(ops, op(n))
		}
		if o := r.write(ops...); o.Status != wire.Applied {
			r.t.Fatalf("%+v", o)
		}
	}
}

// scan returns the keys of one page.
func (r *replica) scan(op wire.Op) (keys []string) {
	var (
		o wire.Outcome
		v wire.Value
	)
	d := wire.NewDecoder(r.call(readOf(op)))
	if o.Decode(&d); o.Status != wire.Applied {
		r.t.Fatalf("%+v", o)
	}
	for key := d.Bytes(); len(key) > 0; key = d.Bytes() {
		keys = append(keys, string(key))
		v.Decode(&d)
	}
	return keys
}

// scanCase is a history that a scan must not pay for. It is given a size, and returns the scan and its first key.
type scanCase struct {
	name    string
	prepare func(r *replica, size int) (scan wire.Op, first []byte)
	// learns says that the first scan pays for the dead rows, once.
	learns bool
}

// queueCase pushes jobs and pops all but the last ten. afterPush and afterPop may move them to the disk.
func queueCase(afterPush, afterPop func(*replica)) func(*replica, int) (wire.Op, []byte) {
	return func(r *replica, size int) (wire.Op, []byte) {
		r.writeEach(0, size+10, pushOp)
		afterPush(r)
		r.writeEach(0, size, popOp)
		afterPop(r)
		return prefixScan([]byte("q/"), 1), queueKey(size)
	}
}

// playersCase makes players with two keys, deletes nine in ten by prefix, and scans a live one.
func playersCase(afterDelete func(*replica)) func(*replica, int) (wire.Op, []byte) {
	return func(r *replica, size int) (wire.Op, []byte) {
		key := func(n int) []byte { return fmt.Append(playerPrefix(n/2), n%2) }
		r.writeEach(0, 2*size, func(n int) wire.Op { return wire.Op{Code: wire.OpSetCounter, Key: key(n)} })
		r.flush()
		r.writeEach(0, size/10*9, func(n int) wire.Op { return wire.Op{Code: wire.OpDeletePrefix, Key: playerPrefix(n + n/9 + 1)} })
		afterDelete(r)
		return prefixScan(playerPrefix(size/20*10), 0), key(size / 20 * 20)
	}
}

func stay(*replica) {}

var scanCases = []scanCase{
	{name: "players deleted in memory", prepare: playersCase(stay)},
	{name: "players deleted on disk", prepare: playersCase((*replica).chill)},
	{name: "queue in memory", prepare: queueCase(stay, stay)},
	{name: "queue flushed once", prepare: queueCase(stay, (*replica).chill)},
	{name: "queue popped in memory", prepare: queueCase((*replica).flush, stay), learns: true},
	{name: "queue popped on disk", prepare: queueCase((*replica).flush, (*replica).chill)},
	{name: "fresh keys", prepare: func(r *replica, size int) (wire.Op, []byte) {
		// A prime step visits each key once, out of order.
		r.writeEach(0, size, func(n int) wire.Op { return pushOp(n * 7919 % size) })
		return prefixScan([]byte("q/"), 1), queueKey(0)
	}},
}

// scanWork is what a scan had to go through.
type scanWork struct {
	// fetched is bytes of pages, and tombstones those that the disk stepped over to fill them.
	fetched, tombstones int64
	// deadNames are listed in memory, and ranges are the deleted ones in the tables.
	deadNames, ranges int64
}

func (r *replica) scanWork(op wire.Op) (w scanWork) {
	calls := []Call{callOf(readOf(op))}
	for r.Read(calls, func(*Call, []byte) {}); r.parking.calls > 0; r.Read(calls, func(*Call, []byte) {}) {
		calls = r.awaitWarmed()
		f := calls[0].fetch
		if len(f.pages) == 0 {
			continue
		}
		last := f.pages[len(f.pages)-1]
		w.fetched += int64(len(last.rows))
		var v wire.Value
		for d := wire.NewDecoder(last.rows); d.More(); {
			name := d.Bytes()
			if v.Decode(&d); len(name) == 0 {
				w.tombstones += v.Counter
			}
		}
	}
	partition := rows.NewPartition([]byte("p"))
	for names := r.rows.Added(partition.Name, nil, false); names.Peek() != nil; names.Skip(names.Peek()) {
		var v wire.Value
		if k := partition.Key(rows.Data, names.Peek()); !r.rows.Get(&k, false, &v) || v.Kind == wire.Missing {
			w.deadNames++
		}
	}
	w.ranges = deletedRanges(r.t, r.env.FS, r.Database().Dir)
	return w
}

// deletedRanges counts those in a database's tables. It passes over a table that a compaction has just removed or begun.
func deletedRanges(t testing.TB, fs vfs.FS, dir string) (count int64) {
	for _, name := range must(fs.List(dir)) {
		f, err := fs.Open(fs.PathJoin(dir, name))
		if err != nil || !disk.HoldsData(name) {
			continue
		}
		table, err := sstable.NewReader(t.Context(), must(sstable.NewSimpleReadable(f)), sstable.ReaderOptions{})
		if err == nil {
			count += int64(must(table.ReadPropertiesBlock(t.Context(), nil)).NumRangeDeletions)
			check(t, table.Close())
		}
	}
	return count
}

func TestAScanDoesNotPayForWhatCameBefore(t *testing.T) {
	t.Parallel()
	for _, c := range scanCases {
		t.Run(c.name, func(t *testing.T) {
			r := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "s")
			op, first := c.prepare(r, 50_000)
			if c.learns {
				r.scan(op)
			}
			if w := r.scanWork(op); w.fetched > 2000 || w.tombstones > 0 || w.deadNames > 0 || w.ranges > 10 {
				t.Errorf("the scan went through %+v", w)
			}
			if keys := r.scan(op); len(keys) == 0 || keys[0] != string(first) {
				t.Errorf("got %q, want %q first", keys, first)
			}
		})
	}
}

func TestAConsumerPaysOnlyForItsLastPop(t *testing.T) {
	t.Parallel()
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	r.write(put("q/", []byte("a live key before the jobs")))
	r.writeEach(0, 5000, pushOp)
	r.flush()
	for n := range 4000 {
		op := prefixScan([]byte("q/"), 2)
		r.write(popOp(n))
		if w := r.scanWork(op); n > 2*rows.LeastGap && w.fetched > 4*leastPageSize {
			t.Fatalf("after %d pops the scan went through %+v", n, w)
		}
		if keys := r.scan(op); len(keys) != 2 || keys[1] != string(queueKey(n+1)) {
			t.Fatalf("after %d pops got %q", n, keys)
		}
	}
}

// TestScansOfLongRunsAgainstModel is TestAgainstModel with enough adjacent keys for gaps, deleted ranges and several leaves.
func TestScansOfLongRunsAgainstModel(t *testing.T) {
	t.Parallel()
	const keys = 3000
	var gaps atomic.Int64
	t.Cleanup(func() {
		if gaps.Load() == 0 {
			t.Error("no scan found a gap")
		}
	})
	for seed := range testsize.Of(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChainTest(t, newEnv(t, vfs.NewMem(), 8<<20), seed)
			w := c.w
			key := func(n int) []byte { return fmt.Appendf(nil, "%04d", n) }
			for range 1500 {
				scan := wire.Op{Code: wire.OpScan, Key: key(w.IntN(keys))[:w.IntN(5)], Value: pick(w, nil, key(w.IntN(keys))), N: pick[int64](w, 1, 1, 30, 0)}
				var ops []wire.Op
				switch n := w.IntN(100); {
				case n < 8:
					code, first := pick(w, wire.OpPut, wire.OpDelete), w.IntN(keys)
					for i, count, step := 0, pick(w, 1, 40, 500, wire.MaxOps), pick(w, 1, 1, 1, 2, 300); i < count; i += step {
						ops = append(ops, wire.Op{Code: code, Key: key((first + i) % keys)})
					}
				case n < 10:
					ops = append(ops, wire.Op{Code: wire.OpDeletePrefix, Key: key(w.IntN(keys))[:1+w.IntN(3)]}, put(string(key(w.IntN(keys))), nil))
				case n < 20:
					// A guard is how the head scans its uncommitted state.
					p := c.states[len(c.log)].partitions["p"]
					ops = append(ops, wire.Op{Code: wire.OpRangeIs, Key: scan.Key, Value: scan.Value, Digest: p.Digest(scan.Key, scan.Value)})
				case n < 40:
					other := scan
					other.Code = pick(w, wire.OpScanReverse, wire.OpScanReverse, wire.OpCount)
					calls := []Call{callOf(readOf(scan)), callOf(readOf(other))}
					// The first finds the gaps, and the second uses them.
					if w.oneIn(2) {
						slices.Reverse(calls)
					}
					c.read(pick(w, c.head, c.follower), calls)
					c.resume(pick(w, c.head, c.follower))
				default:
					c.step()
				}
				if len(ops) > 0 {
					c.execute([]Call{callOf(commitAt(c.clock.Wall, w.Uint64(), ops...))})
				}
				gaps.Add(int64(len(c.head.rows.Gaps([]byte("p")))))
			}
			c.finish()
		})
	}
}

// BenchmarkScan times each case, and apart from that its first scan.
func BenchmarkScan(b *testing.B) {
	for _, c := range scanCases {
		b.Run(c.name, func(b *testing.B) {
			r := openReplica(b, newEnv(b, vfs.Default, 1<<30), b.TempDir())
			r.forgetful = true
			op, _ := c.prepare(r, 500_000)
			start := time.Now()
			r.scan(op)
			first := time.Since(start)
			for b.Loop() {
				r.scan(op)
			}
			b.ReportMetric(float64(first), "first-ns")
		})
	}
}

// BenchmarkLogin scans one player of 111 keys, while the realm takes 180 trades for each scan. Only the scans are timed.
func BenchmarkLogin(b *testing.B) {
	const players, tradesPerLogin = 1000, 180
	r := openReplica(b, newEnv(b, vfs.Default, 1<<30), b.TempDir())
	r.forgetful = true
	m := newMarket(1, players, false)
	m.realms[0] = []byte("p")
	m.load(r)
	for p := range players {
		r.writeEach(0, 100, func(n int) wire.Op { return put(fmt.Sprintf("p%d/inventory%d", p, n), make([]byte, 200)) })
		r.write(put(fmt.Sprintf("p%d/save", p), make([]byte, 52_000)))
	}
	r.flush()
	var (
		trades   = make([]Call, tradesPerLogin)
		scanning time.Duration
	)
	for i := 0; b.Loop(); i++ {
		m.draw(trades, r.clock.Wall)
		r.executeAll(trades, wantApplied(b))
		login := []Call{callOf(readOf(prefixScan(fmt.Appendf(nil, "p%d/", m.IntN(players)), 0)))}
		start := time.Now()
		r.executeAll(login, wantApplied(b))
		scanning += time.Since(start)
		if r.owner.poll(); i%1000 == 0 {
			r.Flush()
		}
	}
	b.ReportMetric(float64(scanning)/float64(b.N), "ns/op")
}
