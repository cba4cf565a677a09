package bench

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
)

// Phase is one stretch of load.
type Phase struct {
	// Rate is the calls offered each second, or in Kestrel's shape the trades. With zero, each answer starts the next call.
	Rate float64
	// The calls of the WarmUp are not measured. A Duration of zero lasts until the context ends.
	WarmUp, Duration time.Duration
}

const (
	forever = time.Duration(math.MaxInt64 / 2)

	// peakInFlight covers a million calls a second that take 16 ms each.
	peakInFlight   = 65536
	defaultCallers = 256
	// ratePerWorker is an open loop's share for one goroutine, which can send several times as much.
	ratePerWorker = 150_000

	progressEvery = 2 * time.Second
	samplesKept   = 64
)

// phase is a Phase in progress.
type phase struct {
	Phase
	kinds   aliasTable
	trading bool
	// calls outlives the phase, so that the calls in flight get their real outcomes.
	calls     context.Context
	started   time.Time
	endsAfter atomic.Int64
	recorders []*recorder
	inWave    atomic.Bool
	// pipes has one for each client and node, if the trades go in batches.
	pipes []*pipe
}

func (p *phase) now() time.Duration { return time.Since(p.started) }
func (p *phase) end() time.Duration { return time.Duration(p.endsAfter.Load()) }

// Run offers the workload until the phase or ctx ends, and waits for the calls in flight.
func (b *Bench) Run(ctx context.Context, p Phase) *Measurement {
	return b.run(ctx, p, b.config.shares())
}

func (b *Bench) run(ctx context.Context, spec Phase, shares []float64) *Measurement {
	p := &phase{Phase: spec, kinds: newAliasTable(shares), trading: shares[kindTrade] > 0, calls: context.WithoutCancel(ctx)}
	p.endsAfter.Store(int64(p.WarmUp + cmp.Or(p.Duration, forever)))
	workers := b.newWorkers(p)
	defer b.openPipes(p)()
	p.started = time.Now()
	var working, helping sync.WaitGroup
	if waves := b.config.waves(); waves != nil {
		w := b.newWorker(p, 0, waveInFlight)
		w.kinds, w.clients = newAliasTable([]float64{kindWave: 1}), b.config.Clients
		working.Go(func() { w.sendWaves(waves) })
	}
	for i, w := range workers {
		working.Go(func() {
			if gap := float64(time.Second) / (p.Rate * b.config.callsPerUnit()); p.Rate > 0 {
				w.openLoop(gap*float64(i), gap*float64(len(workers)))
			} else {
				w.closedLoop()
			}
			w.drain()
		})
	}
	help, stopHelping := context.WithCancel(ctx)
	helping.Go(func() { b.showProgress(help, p) })
	helping.Go(func() {
		// An expiring ID can be resolved only for so long. The audit reports what stays unsettled.
		for sleep.For(help, time.Second) {
			_ = b.settleDoubts(help)
		}
	})

	servers := b.config.Servers
	if b.config.SkipCost {
		servers = nil
	}
	sleep.For(ctx, p.WarmUp)
	before := servers.usage(p.calls)
	var samples []storageSample
	watch, stopWatching := context.WithCancel(ctx)
	if servers != nil && b.config.Kestrel != nil && !b.config.SkipStorage {
		helping.Go(func() { samples = b.watchStorage(watch, p.end()-p.WarmUp) })
	}
	if !sleep.For(ctx, p.end()-p.now()) {
		p.endsAfter.Store(int64(min(p.now(), p.end())))
	}
	stopWatching()
	cost := servers.usage(p.calls).since(before)
	working.Wait()
	stopHelping()
	helping.Wait()
	b.keepSamples(workers)
	m := b.measure(p, cost)
	if b.config.Kestrel != nil {
		m.Storage, m.Goal = b.recordStorage(samples), b.config.goal(b.limit)
	}
	return m
}

func (b *Bench) newWorkers(p *phase) []*worker {
	cores := runtime.GOMAXPROCS(0)
	var count, inFlight int
	least := len(b.config.Clients)
	switch {
	case b.config.Via.blocks():
		inFlight = cmp.Or(b.config.InFlight, max(defaultCallers, len(b.config.Clients)))
		count = inFlight
	case p.Rate == 0:
		inFlight = cmp.Or(b.config.InFlight, peakInFlight)
		count = min(cores, 8)
	default:
		inFlight = cmp.Or(b.config.InFlight, mostInFlight)
		count = int(min(float64(cores), math.Ceil(p.Rate*b.config.callsPerUnit()/ratePerWorker)))
		if b.config.Via == ViaAsync {
			// A worker for each client would sleep and wake for nearly every call.
			least = min(least, cores)
		}
	}
	workers := make([]*worker, min(max(count, least), inFlight))
	for i := range workers {
		if i < cores {
			p.recorders = append(p.recorders, &recorder{splitByWaves: b.config.waves() != nil})
		}
		workers[i] = b.newWorker(p, i, (inFlight+i)/len(workers))
		for next := i + len(workers); next < len(b.config.Clients); next += len(workers) {
			workers[i].clients = append(workers[i].clients, b.client(next))
		}
	}
	return workers
}

func (b *Bench) newWorker(p *phase, number, limit int) *worker {
	w := &worker{
		caller: caller{Bench: b, number: number}, phase: p, kinds: p.kinds, clients: []*catena.Client{b.client(number)},
		recorder: p.recorders[number%len(p.recorders)], limit: limit, wake: wake.New(),
	}
	w.source.Seed(rand.Uint64(), rand.Uint64())
	w.random = rand.New(&w.source)
	return w
}

func (b *Bench) showProgress(ctx context.Context, p *phase) {
	var shown counts
	for last := p.now(); sleep.For(ctx, progressEvery); {
		var total counts
		var longest time.Duration
		for _, r := range p.recorders {
			all, wait := r.progress()
			total.add(all)
			longest = max(longest, wait)
		}
		now := p.now()
		rate := float64(total.answered()-shown.answered()) / (now - last).Seconds()
		b.say("  %4.0f s  %9.0f calls/s  %d errors  longest wait %d ms", now.Seconds(), rate, total.errors(), longest.Milliseconds())
		shown, last = total, now
	}
}

// keepSamples picks applied trades of the phase for the audit to send again.
func (b *Bench) keepSamples(workers []*worker) {
	var samples []appliedTrade
	for _, w := range workers {
		for _, s := range w.free {
			if s.previous.version != 0 && len(samples) < samplesKept {
				samples = append(samples, s.previous)
			}
		}
	}
	b.samples = append(b.samples, samples...)
}
