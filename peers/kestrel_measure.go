package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// These follow `catena bench kestrel`.
const (
	window     = 10 * time.Second
	mostGrowth = 0.1
	// mostLate is how long a call may be due before it is shed, and ranks behind every answer.
	mostLate = time.Second
	// playerBytes is the size of a player's values.
	playerBytes = walletLen + receiptLen + saveSize + inventoryRows*inventoryValueSize
)

// A phase offers trades at a rate, and the other calls beside them.
type phase struct {
	rate           float64
	warmUp, length time.Duration
	// Only a full phase is long enough to tell whether the storage stays level.
	full bool
	// inMemory makes the limits apply to each window, since no disk adds stalls of its own.
	inMemory bool
	// waveEvery is zero for no waves of saves.
	waveEvery time.Duration
}

// storage is in bytes, over all copies.
type storage struct{ tables, debt float64 }

// A step is the result of a phase.
type step struct {
	phase
	mutex sync.Mutex
	// waits has a histogram for each kind of call and each window.
	waits                [kindsOfCall][]histogram
	answered             [kindsOfCall]int
	serverCPU, driverCPU float64
	stolen               float64
	// syncs has the waits of a bare sync, or is nil.
	syncs *histogram
	// inWaves and calm divide the trades.
	inWaves, calm, waveSaves histogram
	lanesInWave              atomic.Int32
	// early and late are means over the two halves.
	early, late           storage
	overwrites, liveBytes float64
	// miss says why the step did not hold, or is empty.
	miss string
}

func (k *kestrel) measure(p phase) *step {
	k.awaitReplay()
	s := &step{phase: p}
	begin := time.Now().Add(p.warmUp)
	var wg sync.WaitGroup
	for kind := range calls {
		s.waits[kind] = make([]histogram, (p.length+window-1)/window)
		for _, l := range k.lanes {
			wg.Go(func() { s.offer(l, kind, p.rate*calls[kind].perTrade*l.share(calls[kind].skewed), begin) })
		}
	}
	if p.waveEvery > 0 {
		wg.Go(func() { each(k.lanes, func(l *lane) { s.offerWaves(l, begin) }) })
	}
	self := []string{strconv.Itoa(os.Getpid())}
	time.Sleep(time.Until(begin))
	server, driver, cores := cpuSeconds(k.pids), cpuSeconds(self), readCoreTimes()
	s.early, s.late = k.meanStorage(begin, p.length/2), k.meanStorage(begin.Add(p.length/2), p.length/2)
	s.serverCPU, s.driverCPU = cpuSeconds(k.pids)-server, cpuSeconds(self)-driver
	s.stolen, s.liveBytes = readCoreTimes().stolenSince(cores), k.model.liveBytes()
	wg.Wait()
	if k.syncs != "" {
		s.syncs = readSyncs(k.syncs, begin, p.length)
	}
	for i := range k.model.players {
		s.overwrites += float64(k.model.players[i].overwrites) / float64(len(k.model.players))
	}
	s.miss = s.judge()
	return s
}

// offer makes one lane's calls of one kind, each timed from when it was due.
func (s *step) offer(l *lane, kind int, rate float64, begin time.Time) {
	c, gap := &calls[kind], time.Duration(float64(time.Second)/rate)
	arrivals := schedule{next: begin.Add(rand.N(gap) - s.warmUp), gap: gap}
	for end := begin.Add(s.length); arrivals.next.Before(end); {
		first, n := arrivals.take(c.batch)
		sent, inWave := time.Now(), s.lanesInWave.Load() > 0
		shed := sent.Sub(first) > mostLate
		if !shed {
			c.run(l, l.connections[kind], n)
		}
		s.record(kind, first.Sub(begin), gap, n, time.Since(begin), shed, inWave)
		if n < c.batch {
			time.Sleep(c.linger - time.Since(sent))
		}
	}
}

// record takes n calls that were due from first on. Times are since the measurement began.
func (s *step) record(kind int, first, gap time.Duration, n int, ended time.Duration, shed, inWave bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shed {
		ended += time.Hour
	} else if ended >= 0 && ended < s.length {
		s.answered[kind] += n
	}
	for due := first; n > 0 && due < s.length; due, n = due+gap, n-1 {
		if due < 0 {
			continue
		}
		s.waits[kind][due/window].add(ended - due)
		if kind == 0 && inWave {
			s.inWaves.add(ended - due)
		} else if kind == 0 {
			s.calm.add(ended - due)
		}
	}
}

func (k *kestrel) storage() (sum storage) {
	for _, shard := range k.shards {
		s := shard.storage()
		sum = storage{sum.tables + s.tables, sum.debt + s.debt}
	}
	return sum
}

// meanStorage samples a stretch of time, and returns at its end.
func (k *kestrel) meanStorage(from time.Time, length time.Duration) (mean storage) {
	samples := max(1, min(30, length/time.Second))
	for i := range samples {
		time.Sleep(time.Until(from.Add(length * (i + 1) / samples)))
		s := k.storage()
		mean = storage{mean.tables + s.tables/float64(samples), mean.debt + s.debt/float64(samples)}
	}
	return mean
}

// awaitReplay keeps the backlog of an overload from counting against the next rate.
func (k *kestrel) awaitReplay() {
	for began := time.Now(); k.storage().debt > 1<<20 && time.Since(began) < time.Minute; {
		time.Sleep(200 * time.Millisecond)
	}
}

func (m *model) liveBytes() (bytes float64) {
	for i := range m.players {
		bytes += 3 * float64(playerBytes+m.players[i].extraBytes.Load())
	}
	return bytes
}

func (s *step) judge() string {
	for kind, c := range calls {
		switch limit, whole, worst := c.limit.Seconds()*1000, s.whole(kind).ms(0.99), s.worstP99(kind); {
		case whole > limit:
			return fmt.Sprintf("%s: the p99 is %.1f ms", c.name, whole)
		case s.inMemory && worst > limit:
			return fmt.Sprintf("%s: the p99 is %.1f ms in some %v", c.name, worst, window)
		}
	}
	tables, debt := s.late.tables-s.early.tables, s.late.debt-s.early.debt
	if s.full && max(tables, debt) > mostGrowth*max(s.early.tables, s.liveBytes) {
		return fmt.Sprintf("the tables grew by %.0f MB, and the log to replay by %.0f MB", tables/1e6, debt/1e6)
	}
	return ""
}

func (s *step) worstP99(kind int) (worst float64) {
	for i := range s.waits[kind] {
		worst = max(worst, s.waits[kind][i].ms(0.99))
	}
	return worst
}

func (s *step) whole(kind int) *histogram {
	all := new(histogram)
	for i := range s.waits[kind] {
		all.merge(&s.waits[kind][i])
	}
	return all
}

// details has a line for each kind of call, and one for the storage.
func (s *step) details() (text string) {
	for kind, c := range calls {
		text += fmt.Sprintf("  %ss/s=%.0f p50=%.1fms p99=%.1fms worst10s=%.1fms\n",
			c.name, float64(s.answered[kind])/s.length.Seconds(), s.whole(kind).ms(0.5), s.whole(kind).ms(0.99), s.worstP99(kind))
	}
	if s.waveEvery > 0 {
		text += fmt.Sprintf("  saves of waves: p50=%.1fms p99=%.1fms\n", s.waveSaves.ms(0.5), s.waveSaves.ms(0.99))
	}
	return text + fmt.Sprintf("  server-cores=%.1f growth=%.0fMB to-replay=%.0fMB overwrites/save=%.1f\n",
		s.serverCPU/s.length.Seconds(), (s.late.tables-s.early.tables)/1e6, s.late.debt/1e6, s.overwrites)
}

// String is one line, like those of scripts/kestrel.sh.
func (s *step) String() string {
	secs := s.length.Seconds()
	text := fmt.Sprintf("offered=%.0f rate=%.0f p99=%.1f worst10s=%.1f", s.rate, float64(s.answered[0])/secs, s.whole(0).ms(0.99), s.worstP99(0))
	if s.waveEvery > 0 {
		text += fmt.Sprintf(" in_waves=%.1f calm=%.1f", s.inWaves.ms(0.99), s.calm.ms(0.99))
	}
	text += fmt.Sprintf(" cpu_us=%.1f tables/live=%.2f", s.serverCPU*1e6/float64(s.answered[0]), s.late.tables/s.liveBytes)
	if s.syncs != nil {
		text += fmt.Sprintf(" sync_p99=%.1f sync_max=%.0f", s.syncs.ms(0.99), s.syncs.ms(1))
	}
	return text + fmt.Sprintf(" stolen=%.1f%% load_cores=%.1f [%s]", 100*s.stolen, s.driverCPU/secs, cmp.Or(s.miss, "holds"))
}
