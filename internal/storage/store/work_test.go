package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// effort is what calls have taken: their runs, the work of those, and the bytes of the pages that were read for them.
type effort struct{ runs, work, fetched int }

// measureEffort runs requests to their ends, and requires that all succeed. It commits nothing.
func (r *replica) measureEffort(limit int, requests ...*wire.Request) (e effort) {
	r.t.Helper()
	var calls []Call
	for _, request := range requests {
		calls = append(calls, callOf(request))
	}
	seen, answered := map[*page]bool{}, 0
	reply := func(_ *Call, b []byte) {
		var o wire.Outcome
		d := wire.NewDecoder(b)
		if o.Decode(&d); o.Status != wire.Applied {
			r.t.Errorf("a call got %+v", o)
		}
		answered++
	}
	for {
		for i := range calls {
			for _, p := range pagesOf(&calls[i]) {
				if !seen[p] {
					seen[p], e.fetched = true, e.fetched+len(p.rows)
				}
			}
			if e.runs++; e.runs > limit {
				r.t.Fatalf("%d of %d calls have ended after %+v", answered, len(requests), e)
			}
			if wire.Kind(calls[i].Request[0]) == wire.KindRead {
				_, work := r.Read(calls[i:i+1], reply)
				e.work += work
			} else {
				r.execute(calls[i:i+1], reply)
			}
		}
		if answered == len(requests) {
			return e
		}
		calls = r.awaitWarmed()
	}
}

func pagesOf(c *Call) []*page {
	if c.fetch == nil {
		return nil
	}
	return c.fetch.pages
}

// holdUncommitted executes changes to another partition, and leaves them uncommitted.
func (r *replica) holdUncommitted(changes int) {
	for first := 0; first < changes; first += wire.MaxOps {
		ops := make([]wire.Op, wire.MaxOps)
		for i := range ops {
			ops[i] = put(string(keyNumber(first+i)), nil)
		}
		request := commitAt(r.clock.Wall.Add(time.Second), uint64(first), ops...)
		request.Partition = []byte("other")
		r.measureEffort(10, request)
	}
}

// Each seed mixes rows on the disk, deletes of all kinds, new rows in memory, a large value after them, and uncommitted changes.
// It also draws how much memory there is, and how many scans wait for each other.
func TestTheWorkOfScansAndGuardsFollowsTheirRows(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Of(uint64(24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			r := openReplica(t, newEnv(t, vfs.NewMem(), []int64{256 << 20, 16 << 20, 2 << 20}[seed/12*(1+seed/4%2)]), "shard")
			r.forgetful = true
			stored, added, large := 1000*random.IntN(30), 1000*random.IntN(30), random.IntN(2)*(3<<20)
			r.fillNumbered(stored)
			r.write(put("save", make([]byte, large)))
			r.chill()
			step := 1 + random.IntN(3)
			switch seed % 4 {
			case 0:
				r.write(wire.Op{Code: wire.OpDeletePrefix})
				r.fillNumbered(stored)
			case 1:
				r.writeEach(0, stored/step, func(n int) wire.Op { return wire.Op{Code: wire.OpDelete, Key: keyNumber(n * step)} })
			case 2:
				// More runs of dead rows than a partition has gaps.
				for hundreds := 0; hundreds < stored/100; hundreds++ {
					if hundreds%10 != 0 {
						r.write(wire.Op{Code: wire.OpDeletePrefix, Key: keyNumber(100 * hundreds)[:4]})
					}
				}
			}
			front := []string{"+", "9"}[random.IntN(2)]
			r.writeEach(0, added, func(n int) wire.Op { return put(front+string(keyNumber(n)), nil) })
			r.write(put("save", bytes.Repeat([]byte{1}, large)))

			own := (2*stored+added)*rowWork + 2*large/bytesInWork + sliceWork
			runs := 4*own/sliceWork + 30
			if e := r.measureEffort(runs, readOf(wire.Op{Code: wire.OpScan})); e.work > 4*own {
				t.Errorf("a scan of %d units took %+v", own, e)
			}
			herd := make([]*wire.Request, 2+seed%7)
			for i := range herd {
				herd[i] = readOf(wire.Op{Code: wire.OpScan})
			}
			if e := r.measureEffort(len(herd)*runs, herd...); e.work > 4*len(herd)*own {
				t.Errorf("%d scans of %d units took %+v", len(herd), own, e)
			}
			commit := commitAt(r.clock.Wall.Add(2*time.Second), 0, put("total", nil))
			commit.Guards = encodeOps([]wire.Op{r.guardOf(nil, nil)})
			r.holdUncommitted(random.IntN(2) * 2 * sliceWork)
			r.measureEffort(runs, commit)
		})
	}
}

func TestScansThatWaitForEachOtherFetchTheirRowsOnce(t *testing.T) {
	const scans = 60
	r := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "shard")
	r.fillNumbered(5000)
	r.chill()
	alone := r.measureEffort(100, readOf(wire.Op{Code: wire.OpScan}))
	herd := make([]*wire.Request, scans)
	for i := range herd {
		herd[i] = readOf(wire.Op{Code: wire.OpScan})
	}
	if e := r.measureEffort(3*scans*alone.runs, herd...); e.fetched > 3*scans*alone.fetched {
		t.Errorf("one scan took %+v, and %d took %+v", alone, scans, e)
	}
}

func TestRowsThatNoScanReachesDoNotMakeAReadInvalid(t *testing.T) {
	t.Parallel()
	const players = 60
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.forgetful = true
	for n := range players {
		r.write(put(fmt.Sprint(n, "/gold"), nil), put(fmt.Sprint(n, "/save"), make([]byte, 1<<20)))
	}
	r.chill()
	var scans []wire.Op
	for n := range players {
		r.write(put(fmt.Sprint(n, "/event/1"), nil), put(fmt.Sprint(n, "/event/2"), nil), put(fmt.Sprint(n, "/event/3"), nil))
		scans = append(scans, prefixScan(fmt.Append(nil, n, "/"), 3))
	}
	if got := r.outcome(readOf(scans...)); got.Status != wire.Applied {
		t.Fatalf("got %+v", got)
	}
}

// longKeyGuards stores pages of keys of 1,000 bytes, with nothing left in memory, and returns their guards.
func (r *replica) longKeyGuards(pages int) (guards []wire.Op) {
	const page = leastWatchedKeys
	long := func(i int) []byte { return append(keyNumber(i), bytes.Repeat([]byte{'k'}, 994)...) }
	r.forgetful = true
	r.writeEach(0, pages*page, func(n int) wire.Op { return put(string(long(n)), nil) })
	for i := range pages {
		guards = append(guards, r.guardOf(long(i*page), long((i+1)*page)))
	}
	r.chill()
	return guards
}

func TestManyRangeGuardsTakeNoMemoryForEachTrip(t *testing.T) {
	const pages = 600
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	request := guardedRead(r.longKeyGuards(pages)...)
	size, answered := len(request.Guards), false
	for calls := []Call{callOf(request)}; ; calls = r.awaitWarmed() {
		if f := calls[0].fetch; f != nil && len(f.names) > 2*size {
			r.Forget(&calls[0])
			t.Fatalf("a request of %d bytes holds %d bytes of names", size, len(f.names))
		}
		if r.Read(calls, func(*Call, []byte) { answered = true }); answered {
			return
		}
	}
}

func TestRememberedGuardsCountAgainstTheBudget(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	request := guardedRead(r.longKeyGuards(100)...)
	r.outcome(request)
	r.Poll()
	if cache := r.Use.Cache.Load(); cache < int64(len(request.Guards))*9/10 {
		t.Fatalf("guards of %d bytes are remembered, and the cache counts %d", len(request.Guards), cache)
	}
	for r.evict() {
		r.measure()
	}
	if 4*r.digests.Size > r.Use.Cache.Load() {
		t.Errorf("%d bytes of guards cannot be evicted", r.digests.Size)
	}
}

func TestIDsOfOneMillisecondAreFoundWithoutReadingThemAll(t *testing.T) {
	const each, flushes = 20_000, 3
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.forgetful = true
	// Some IDs differ only in their partitions.
	request := func(n int) *wire.Request {
		q := commitAt(startClock.Wall, uint64(n/2), put("k", nil))
		q.Partition = fmt.Append(nil, "p", n%2)
		return q
	}
	for flush := range flushes {
		var calls []Call
		for n := flush * each; n < (flush+1)*each; n++ {
			calls = append(calls, callOf(request(n)))
		}
		r.executeAll(calls, func(_ *Call, reply []byte) {
			if reply[0] != byte(wire.Applied) {
				t.Errorf("a new ID got %q", reply)
			}
		})
		r.chill()
	}
	for n := 0; n < flushes*each; n += 97 {
		if o := r.outcome(request(n)); !o.Replay {
			t.Fatalf("ID %d got %+v", n, o)
		}
	}
	largest := 0
	check(t, r.Database().Disk.Read(func(reader *disk.Reader) error {
		return reader.Scan([]byte{byte(record.SpaceStray)}, record.ContentEnd, func(_, records []byte) (bool, error) {
			largest = max(largest, len(records))
			return true, nil
		})
	}))
	if largest > engine.StrayCrowd {
		t.Errorf("a search may have to read a value of %d bytes", largest)
	}
}
