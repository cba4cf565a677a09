package bench

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"example.com/catena"
	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/wake"
)

const (
	// tick is the shortest sleep of an open loop. What falls due meanwhile is sent together.
	tick = 250 * time.Microsecond
	// longestSleep bounds how late a worker sees that the phase has ended.
	longestSleep = 100 * time.Millisecond
	// mostLate is how long a call may be due, for want of a slot or of CPU, before it is shed.
	mostLate = time.Second
	// burst is how many calls a worker sends before it looks at the clock and the answers again.
	burst = 64
)

// worker is one goroutine that sends calls, and accounts for them when they have ended.
type worker struct {
	caller
	phase    *phase
	kinds    aliasTable
	random   *rand.Rand
	recorder *recorder
	// clients take the calls in turn, of which there have been so many.
	clients []*catena.Client
	calls   int
	// source feeds random. Allocated apart, it would share a cache line with other workers'.
	source rand.PCG

	// There are at most limit slots, of which inFlight are not in free.
	free            []*slot
	inFlight, limit int
	collected       []handedBack
	// drawn has the calls of a burst.
	drawn []*slot
	// outgoing has the trades for the next pipe, and flushes chooses that.
	outgoing []*slot
	flushes  int

	// The client's goroutines hand slots back through ended, and raise wake when it stops being empty.
	// They are kept off the lines of memory that the worker uses for every call.
	_     cpu.CacheLinePad
	mutex sync.Mutex
	ended []handedBack
	wake  wake.Flag
	_     cpu.CacheLinePad
}

type handedBack struct {
	slot *slot
	ending
}

func (w *worker) nextClient() *catena.Client {
	w.calls++
	prefetch.Read(w.clients[(w.calls+1)%len(w.clients)])
	return w.clients[w.calls%len(w.clients)]
}

// closedLoop keeps every slot busy.
func (w *worker) closedLoop() {
	for now := w.phase.now(); now < w.phase.end(); now = w.phase.now() {
		for range min(burst, w.limit-w.inFlight) {
			s := w.take(now)
			if err := s.send(); err != nil {
				// A full queue in the client is the end of what the cluster takes, not a lost call.
				w.release(s)
				time.Sleep(tick)
				break
			}
		}
		w.flush()
		w.collect(w.inFlight == w.limit)
	}
}

// openLoop sends the calls that are due at first, first+gap and so on, in nanoseconds.
func (w *worker) openLoop(first, gap float64) {
	due := func(call int) time.Duration { return time.Duration(min(first+float64(call)*gap, float64(forever))) }
	for next := 0; due(next) < w.phase.end(); {
		now := w.phase.now()
		if wait := due(next) - now; wait > 0 {
			time.Sleep(min(max(wait, tick), longestSleep))
			now = w.phase.now()
		}
		w.drawn = w.drawn[:0]
		for ; len(w.drawn) < burst && w.inFlight < w.limit && due(next) <= now && due(next) < w.phase.end(); next++ {
			w.drawn = append(w.drawn, w.take(due(next)))
		}
		for _, s := range w.drawn {
			if now-s.intended > mostLate {
				s.committed(catena.Result{}, ErrLate)
			} else if err := s.send(); err != nil {
				s.committed(catena.Result{}, err)
			}
		}
		w.flush()
		w.collect(w.inFlight == w.limit)
	}
}

// ErrLate ends a call that the bench itself has shed, and that no client has seen.
var ErrLate = &catena.Error{Outcome: catena.Retryable, Reason: catena.ReasonOverloaded, Op: -1, Message: "it could not be sent within " + mostLate.String()}

// drain waits for the calls in flight, which the client's timeout bounds.
func (w *worker) drain() {
	for w.inFlight > 0 {
		w.collect(true)
	}
}

// take returns a slot with a new call in it.
func (w *worker) take(intended time.Duration) (s *slot) {
	if last := len(w.free) - 1; last >= 0 {
		s, w.free = w.free[last], w.free[:last]
	} else {
		s = newSlot(w)
	}
	const ahead = 4
	if later := len(w.free) - ahead; later >= 0 {
		prefetch.Write(w.free[later])
	}
	w.inFlight++
	s.draw(intended)
	return s
}

func (w *worker) release(s *slot) {
	w.free = append(w.free, s)
	w.inFlight--
}

// handBack may be called from any goroutine.
func (w *worker) handBack(s *slot, e *ending) {
	e.ended = w.phase.now()
	w.mutex.Lock()
	w.ended = append(w.ended, handedBack{s, *e})
	const ahead = 4
	room := w.ended[len(w.ended):cap(w.ended)]
	prefetch.WriteSlice(room[:min(len(room), ahead)])
	first := len(w.ended) == 1
	w.mutex.Unlock()
	if first {
		w.wake.Raise()
	}
}

// collect accounts for the calls that have ended. With wait it blocks until there is one.
func (w *worker) collect(wait bool) {
	for {
		w.mutex.Lock()
		w.collected, w.ended = w.ended, w.collected[:0]
		w.mutex.Unlock()
		if len(w.collected) > 0 {
			break
		}
		if !wait {
			return
		}
		<-w.wake
	}
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	for group := range slices.Chunk(w.collected, burst) {
		w.account(group)
	}
}

// account goes over the calls several times, so that each pass finds the memory that the last one asked for.
func (w *worker) account(group []handedBack) {
	for i := range group {
		prefetch.Read(&group[i])
	}
	for i := range group {
		prefetch.Write(group[i].slot)
	}
	for i := range group {
		group[i].slot.ending = group[i].ending
		group[i].slot.expect()
	}
	for i := range group {
		s := group[i].slot
		outcome := s.conclude()
		w.recorder.record(s, outcome, w.phase.WarmUp, w.phase.end())
		if observe := w.config.Observe; observe != nil {
			observe(Call{s.trade.realm, w.phase.started.Add(s.intended), s.ended - s.intended, outcome, s.err, s.kind.isTrade()})
		}
		w.release(s)
	}
}
