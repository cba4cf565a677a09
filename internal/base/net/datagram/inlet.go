package datagram

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
)

// batchesAtOnce bounds one run of an inlet.
const batchesAtOnce = 4

// mostWaiting is about as many small datagrams as the sockets hold.
const mostWaiting = nodeRoom / 768

// inlet reads some of a hub's sockets, once in a round.
type inlet struct {
	hub  *Hub
	task *rounds.Task
	// arrived has a bit for each of the hub's sockets at which datagrams have come.
	arrived atomic.Uint32
	// sockets has one for each that it reads.
	sockets uint32

	mu sync.Mutex
	// checked has sessions that lack a parcel. hasChecked needs no lock.
	checked    []*Served
	hasChecked atomic.Bool

	// The rest belongs to the task. unread has the sockets that may hold more, and turn is the one to begin with.
	unread uint32
	turn   int
	// reporting get their reports once the sockets have been empty, or so many more datagrams have been read.
	reporting []*Served
	toRead    int
	batch     batch
}

func (in *inlet) wake(socket int) {
	in.arrived.Or(1 << socket)
	in.task.Wake()
}

// reportAfterReading keeps a call that only waits in a socket from counting as lost.
func (in *inlet) reportAfterReading(s *Served) {
	in.mu.Lock()
	in.checked = append(in.checked, s)
	in.hasChecked.Store(true)
	in.mu.Unlock()
	in.task.Wake()
}

func (in *inlet) takeChecked() {
	if len(in.reporting) == 0 && in.hasChecked.Load() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.hasChecked.Store(false)
		in.reporting, in.checked, in.toRead, in.unread = in.checked, nil, mostWaiting, in.sockets
	}
}

func (in *inlet) report(read int) {
	if len(in.reporting) == 0 {
		return
	}
	if in.toRead -= read; in.unread == 0 || in.toRead <= 0 {
		for _, s := range in.reporting {
			s.report()
		}
		in.reporting = nil
		in.takeChecked()
	}
}

func (in *inlet) read(now time.Time) {
	in.takeChecked()
	in.unread |= in.arrived.Swap(0)
	for range batchesAtOnce {
		n := in.fill()
		refused := in.deliver(now)
		if in.hub.Counts.Received.Add(uint64(n)); refused > 0 {
			in.hub.Counts.Refused.Add(uint64(refused))
		}
		if in.report(n); in.unread == 0 {
			return
		}
		if refused > n/2 {
			// Junk gets only the time that the round has left.
			in.task.WakeLast()
			return
		}
	}
	in.task.Wake()
}

func (in *inlet) fill() int {
	b := &in.batch
	for b.empty(); in.unread != 0 && !b.isFull(); in.turn++ {
		in.turn = (in.turn + bits.TrailingZeros32(bits.RotateLeft32(in.unread, -in.turn))) % 32
		if b.receive(in.hub.sockets[in.turn]); !b.isFull() {
			in.unread &^= 1 << in.turn
		}
	}
	return b.count
}

// deliver asks for memory in stages, since with thousands of clients no cache has any session.
func (in *inlet) deliver(now time.Time) (refused int) {
	var all [batchSize]*Served
	b, sessions := &in.batch, all[:in.batch.count]
	for i := range sessions {
		sessions[i] = in.hub.sessions.find(idOf(b.datagram(i)))
		sessions[i].Prefetch()
	}
	for i, s := range sessions {
		if s == nil || s.id != idOf(b.datagram(i)) {
			sessions[i] = nil
		} else {
			s.gate.Prefetch()
		}
	}
	prepare := func(i int) {
		if i < len(sessions) && sessions[i] != nil {
			sessions[i].prepareToTake()
		}
	}
	prepare(0)
	for i, s := range sessions {
		if prepare(i + 1); s == nil || !s.take(b.datagram(i), b.sender(i), in, now) {
			refused++
		}
	}
	return refused
}
