//go:build unix

package wal

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

// cachedFS hides descriptors, so that the log writes through the page cache.
type cachedFS struct{ vfs.FS }

type cachedFile struct{ vfs.File }

func (cachedFile) Fd() uintptr { return vfs.InvalidFd }

func (fs cachedFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c)
	return cachedFile{f}, err
}

var modes = []struct {
	name string
	fs   vfs.FS
}{{"direct", vfs.Default}, {"cached", cachedFS{vfs.Default}}}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// feeder appends entries to a log's shards in turn.
type feeder struct {
	log     *Log
	shards  []*Shard
	payload []byte
	count   int
}

func newFeeder(l *Log, shards, size int) *feeder {
	f := &feeder{log: l, payload: make([]byte, size)}
	for id := range cluster.ShardID(shards) {
		f.shards = append(f.shards, l.Shard(id))
		l.Shard(id).Absorbed(1 << 62)
	}
	return f
}

func (f *feeder) append() chain.Ticket {
	p := cluster.Position{Epoch: 1, Seq: cluster.Seq(f.count/len(f.shards) + 1)}
	f.count++
	return f.shards[f.count%len(f.shards)].Append(cluster.Entry{Position: p, Payload: f.payload})
}

func (f *feeder) fill(b *testing.B, bytes int) {
	for range bytes / (1 << 20) {
		for range (1 << 20) / (len(f.payload) + headerSize) {
			f.append()
		}
		must(b, f.log.awaitAll())
	}
}

// offer appends at a steady rate, and returns each entry's wait for its sync.
func (f *feeder) offer(count, rate int) []time.Duration {
	var mu sync.Mutex
	var tickets []chain.Ticket
	var starts []time.Time
	var waits []time.Duration
	done := make(chan struct{})
	for _, s := range f.shards {
		s.Notify(func() {
			mu.Lock()
			defer mu.Unlock()
			for len(waits) < len(tickets) && tickets[len(waits)] <= f.log.Synced() {
				if waits = append(waits, time.Since(starts[len(waits)])); len(waits) == count {
					close(done)
				}
			}
		})
	}
	begin := time.Now()
	for i := range count {
		time.Sleep(time.Until(begin.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		mu.Lock()
		starts = append(starts, time.Now())
		tickets = append(tickets, f.append())
		mu.Unlock()
	}
	<-done
	return waits
}

// BenchmarkRound waits for each round before it fills the next, in a full log.
func BenchmarkRound(b *testing.B) {
	for _, mode := range modes {
		l := mustOpen(b, Options{FS: mode.fs, Dir: b.TempDir(), SizeCap: 256 << 20, FlushAfter: 128 << 20})
		f := newFeeder(l, 16, 250)
		f.fill(b, 320<<20)
		for _, size := range []int{250, 8 << 10, 64 << 10, 512 << 10} {
			f.payload = make([]byte, size)
			b.Run(fmt.Sprintf("%s/%dB", mode.name, size), func(b *testing.B) {
				before := cpuTime(b)
				for b.Loop() {
					f.append()
					must(b, l.awaitAll())
				}
				b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/round")
			})
		}
		must(b, l.Close())
	}
}

// BenchmarkAppend offers a fixed load for three seconds. A full log recycles
// its segments, a fresh one creates them, and in a spilling one five of the
// sixteen shards absorb nothing.
func BenchmarkAppend(b *testing.B) {
	for _, load := range []struct {
		logs, rate, size int
		state            string
	}{
		{1, 1000, 250, "full"}, {1, 30000, 250, "full"}, {1, 30000, 6600, "full"}, {1, 30000, 6600, "spilling"},
		{5, 10000, 7500, "full"}, {5, 10000, 7500, "fresh"},
	} {
		for _, mode := range modes {
			b.Run(fmt.Sprintf("%dx%dx%dB/%s/%s", load.logs, load.rate, load.size, load.state, mode.name), func(b *testing.B) {
				feeders := make([]*feeder, load.logs)
				for i := range feeders {
					l := mustOpen(b, Options{FS: mode.fs, Dir: b.TempDir(), SizeCap: 256 << 20, FlushAfter: 128 << 20})
					b.Cleanup(func() { must(b, l.Close()) })
					if feeders[i] = newFeeder(l, 16, load.size); load.state != "fresh" {
						feeders[i].fill(b, 320<<20)
					}
					for _, s := range feeders[i].shards[:5] {
						if load.state == "spilling" {
							s.Absorbed(0)
						}
					}
				}
				waits := make([][]time.Duration, load.logs)
				var group sync.WaitGroup
				before := cpuTime(b)
				for i, f := range feeders {
					group.Go(func() { waits[i] = f.offer(3*load.rate, load.rate) })
				}
				group.Wait()
				all := slices.Concat(waits...)
				b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(len(all)), "cpu-µs/entry")
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkRestart opens a full log, and then reads all its shards at once.
func BenchmarkRestart(b *testing.B) {
	for _, c := range []struct{ shards, size int }{{16, 6600}, {40, 250}} {
		b.Run(fmt.Sprintf("%dx%dB", c.shards, c.size), func(b *testing.B) {
			o := Options{FS: vfs.Default, Dir: b.TempDir(), SizeCap: 4 << 30, FlushAfter: 1 << 30}
			l := mustOpen(b, o)
			newFeeder(l, c.shards, c.size).fill(b, 4<<30)
			must(b, l.Close())
			start := time.Now()
			l = mustOpen(b, o)
			b.ReportMetric(time.Since(start).Seconds(), "open-s")

			start, before := time.Now(), cpuTime(b)
			var group sync.WaitGroup
			for _, id := range l.Shards() {
				_, spans := l.Shard(id).Held()
				group.Go(func() {
					for span := spans[0]; span.First <= span.Last; {
						entries, err := l.Read(id, span, 1<<20)
						if len(entries) == 0 {
							b.Errorf("read nothing: %v", err)
							return
						}
						span.First += cluster.Seq(len(entries))
					}
				})
			}
			group.Wait()
			megabytes := float64(l.end.Load()) / 1e6
			b.ReportMetric(megabytes/time.Since(start).Seconds(), "read-MB/s")
			b.ReportMetric(megabytes/(cpuTime(b)-before).Seconds(), "read-MB/cpu-s")
			b.ReportMetric(0, "ns/op")
			must(b, l.Close())
		})
	}
}
