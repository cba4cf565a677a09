package heat

import (
	"bytes"
	"cmp"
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
	samples  []sample
	// nameBytes is the sum of their partitionBytes.
	nameBytes int
}

// sample is one object without pointers, since every replica takes hundreds in each period.
type sample struct {
	// encoded has a partition and a key in turn. A partition is empty if it is the one before.
	encoded        string
	partitionBytes int
}

func (w *window) add(s sample) {
	w.samples, w.nameBytes = append(w.samples, s), w.nameBytes+s.partitionBytes
	if count := len(w.samples); count == mostSamples || w.nameBytes > mostNameBytes {
		rand.Shuffle(count, func(i, j int) { w.samples[i], w.samples[j] = w.samples[j], w.samples[i] })
		for _, dropped := range w.samples[count/2:] {
			w.nameBytes -= dropped.partitionBytes
		}
		w.samples, w.halvings = slices.Delete(w.samples, count/2, count), w.halvings+1
	}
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
	taken := sampleOf(request)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest.add(taken)
	return 1 + rand.IntN(2<<s.latest.halvings-1)
}

// sampleOf takes the partitions and the first keys of a request, which need not be valid.
func sampleOf(request []byte) (s sample) {
	var r wire.Request
	if r.Decode(request) != nil || len(r.Partition) > wire.MaxPartition {
		return s
	}
	var (
		room [1 << 10]byte
		last []byte
		op   wire.Op
	)
	b := room[:0]
	add := func(partition, key []byte) {
		if bytes.Equal(partition, last) {
			partition = nil
		} else {
			last, s.partitionBytes = partition, s.partitionBytes+len(partition)
		}
		b = wire.AppendBytes(wire.AppendBytes(b, partition), key[:min(len(key), KeyBytes)])
	}
	add(r.Partition, nil)
	for d, left := wire.NewDecoder(r.Ops), mostKeys; d.More() && left > 0; left-- {
		if op.Decode(&d); d.Err() != nil || len(op.Partition) > wire.MaxPartition {
			break
		}
		if len(op.Partition) == 0 {
			op.Partition = r.Partition
		}
		add(op.Partition, op.Key)
	}
	s.encoded = string(b)
	return s
}

// appendNames adds the partitions and the keys, each once.
func (s sample) appendNames(names []name) []name {
	first, partition := len(names), ""
	for d := wire.NewDecoder([]byte(s.encoded)); d.More(); {
		partition = cmp.Or(string(d.Bytes()), partition)
		for _, n := range [...]name{{partition: partition}, {partition, string(d.Bytes())}} {
			if !slices.Contains(names[first:], n) {
				names = append(names, n)
			}
		}
	}
	return names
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
		var names []name
		for _, taken := range w.samples {
			names = taken.appendNames(names)
		}
		for _, n := range names {
			calls := 1
			if seen[n] {
				calls <<= w.halvings
			}
			seen[n] = true
			t.add(n, float64(calls)/seconds)
		}
	}
}
