package rounds

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cpu/spin"
)

// The kernel often queues a thread that wakes behind a running one, and leaves it there for milliseconds while another core
// idles. A loop that waits so holds up its task. So a busy node that has its cores to itself gives each loop a seat: a thread
// that stays on one core, and naps in the kernel between rounds, where it needs no other thread to wake (journal/seats.md).
//
// Loops without a seat stand by in Go's poller, for a task that blocks and for a round that no seated loop is free to begin.

const (
	// standbyAfter is how long the seated loops may go without beginning a round, before another does.
	standbyAfter = 3 * longestPeriod
	// seatsApart is how much later each further loop wakes for a round. By then the first has found the tasks.
	seatsApart = 30 * time.Microsecond
	// lingerFor is how long a loop without a clock keeps looking for events before its nap. That is about what it costs to wake an idle core.
	lingerFor = 80 * time.Microsecond
	// longestNap bounds how long a loop keeps a seat that is no longer offered.
	longestNap = 100 * time.Millisecond
	// A seated loop needs a second thread to let other goroutines run, so it does that seldom, and if it can before a nap.
	seatedRun, longestSeatedRun = 6 * time.Millisecond, 9 * time.Millisecond
)

// Load is what the pool needs to know of the node's use of its cores.
type Load struct {
	Busy bool
	// InUse is how many cores it has lately kept at work.
	InUse float64
	// Cores are all on which the process may run, and Seats says on how many of them a loop is to stay.
	Cores []int
	Seats int
}

// seat is a core for one loop. The pool's lock guards taken.
type seat struct {
	core  int
	taken bool
}

// SetLoad takes effect with the next rounds.
func (p *Pool) SetLoad(load Load) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Equal(load.Cores, p.allowed) {
		p.allowed, p.seats = load.Cores, nil
	}
	p.pace.busy, p.pace.inUse, p.pace.seats = load.Busy, load.InUse, load.Seats
	p.seats = p.seats[:min(len(p.seats), load.Seats)]
	for _, core := range load.Cores[len(p.seats):load.Seats] {
		p.seats = append(p.seats, &seat{core: core})
	}
}

// reseatLocked has the calling loop leave a seat that is no longer offered, and take one that is free.
func (p *Pool) reseatLocked(l *loop) {
	if l.seat != nil && slices.Contains(p.seats, l.seat) {
		return
	}
	if l.seat != nil {
		p.vacateLocked(l)
		unpin(p.allowed)
	}
	if i := slices.IndexFunc(p.seats, func(s *seat) bool { return !s.taken }); i >= 0 && pin(p.seats[i].core) {
		l.seat, p.seats[i].taken = p.seats[i], true
		p.seated++
		spin.AddPinned(1)
		p.routeLocked()
	}
}

// vacateLocked leaves the loop's thread as it is. One that is still pinned ends with its goroutine.
func (p *Pool) vacateLocked(l *loop) {
	if l.seat != nil {
		l.seat.taken, l.seat = false, nil
		p.seated--
		spin.AddPinned(-1)
		p.routeLocked()
	}
}

// routeLocked decides whom the bytes that arrive wake.
func (p *Pool) routeLocked() {
	p.poller.heedSockets(p.period == 0 && p.seated == 0, p.period == 0 && p.seated > 0, p.began)
}

// napLocked has a seated loop wait for the next round, or for a call. It lets go of the lock meanwhile.
func (p *Pool) napLocked(l *loop, now time.Time) (why cause) {
	until, linger := now.Add(longestNap), lingerFor
	if p.period > 0 {
		until, linger = p.began.Add(p.period+time.Duration(p.napping)*seatsApart), 0
	}
	p.working--
	p.napping++
	p.mu.Unlock()
	l.giveWayAfter(seatedRun, now)
	for why == 0 && time.Since(now) < linger {
		why = p.poller.glance()
	}
	if why == 0 {
		why = p.poller.nap(min(time.Until(until), longestNap))
	}
	p.mu.Lock()
	p.napping--
	p.working++
	// With no loop left to hear it, the bell must not keep others from being called.
	p.nudged = p.nudged && why&called == 0 && p.napping > 0
	return why
}
