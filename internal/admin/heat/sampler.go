package heat

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

const (
	// Rates are those of the last one to two periods.
	period = 5 * time.Second
	// mostSamples bounds the calls that a period keeps, and mostNameBytes the names of their partitions, which are kept whole.
	mostSamples   = 256
	mostNameBytes = 16 << 10
	// A sample has the first mostKeys of its call, and the first KeyBytes of each.
	mostKeys = 8
	KeyBytes = 64
)

// Sampler keeps a bounded sample of one replica's calls. One goroutine at a time
// gives it calls and the time, and any may read it. The zero value is ready.
type Sampler struct {
	// skip is how many calls pass before the next is taken.
	skip int

	mu           sync.Mutex
	now          time.Duration
	last, latest window
}

// window has a period's samples. Each stands for 2 to the power of halvings calls.
type window struct {
	began    time.Duration
	halvings int
	samples  [][]name
	// nameBytes is the sum of their partitionBytes.
	nameBytes int
}

func (w *window) add(sample []name) {
	w.samples, w.nameBytes = append(w.samples, sample), w.nameBytes+partitionBytes(sample)
	if count := len(w.samples); count == mostSamples || w.nameBytes > mostNameBytes {
		rand.Shuffle(count, func(i, j int) { w.samples[i], w.samples[j] = w.samples[j], w.samples[i] })
		for _, dropped := range w.samples[count/2:] {
			w.nameBytes -= partitionBytes(dropped)
		}
		w.samples, w.halvings = slices.Delete(w.samples, count/2, count), w.halvings+1
	}
}

func partitionBytes(sample []name) (bytes int) {
	for _, n := range sample {
		if n.key == "" {
			bytes += len(n.partition)
		}
	}
	return bytes
}

// Note takes a batch of so many calls. It asks only for the requests that it samples.
func (s *Sampler) Note(calls int, request func(i int) []byte) {
	for s.skip < calls {
		s.skip += s.take(request(s.skip))
	}
	s.skip -= calls
}

// take returns the distance to the next sample. It is random, since even steps could fall in with a pattern.
func (s *Sampler) take(request []byte) (distance int) {
	names := namesIn(request)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest.add(names)
	return 1 + rand.IntN(2<<s.latest.halvings-1)
}

// namesIn returns the partitions and the first keys of a request, each once. The request need not be valid.
func namesIn(encoded []byte) []name {
	var r wire.Request
	if r.Decode(encoded) != nil || len(r.Partition) > wire.MaxPartition {
		return nil
	}
	var few [2*mostKeys + 1]name
	names := few[:0]
	add := func(n name) {
		if !slices.Contains(names, n) {
			names = append(names, n)
		}
	}
	home := string(r.Partition)
	add(name{partition: home})
	var op wire.Op
	for d, left := wire.NewDecoder(r.Ops), mostKeys; d.More() && left > 0; left-- {
		if op.Decode(&d); d.Err() != nil || len(op.Partition) > wire.MaxPartition {
			break
		}
		partition := home
		if len(op.Partition) > 0 {
			partition = string(op.Partition)
			add(name{partition: partition})
		}
		add(name{partition, string(op.Key[:min(len(op.Key), KeyBytes)])})
	}
	return slices.Clone(names)
}

// Advance tells the time, on a monotonic clock.
func (s *Sampler) Advance(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.now == 0 {
		s.last.began, s.latest.began = now, now
	}
	if s.now = now; now-s.latest.began >= period {
		s.last, s.latest, s.skip = s.latest, window{began: now}, 0
	}
}

// AddTo adds the rates that the sample shows.
func (s *Sampler) AddTo(t *Tally) {
	s.mu.Lock()
	seconds, windows := max(s.now-s.last.began, time.Second).Seconds(), [...]window{s.last, s.latest}
	// The replica does not wait for the adding up.
	windows[1].samples = slices.Clone(windows[1].samples)
	s.mu.Unlock()
	for _, w := range windows {
		// A name's first sample shows only one call. Among many cold names, some are always sampled.
		seen := map[name]bool{}
		for _, n := range slices.Concat(w.samples...) {
			calls := 1
			if seen[n] {
				calls <<= w.halvings
			}
			seen[n] = true
			t.add(n, float64(calls)/seconds)
		}
	}
}
