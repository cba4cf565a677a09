package dispatch

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
)

// standby keeps a client in touch with its cluster while no call does, or all the nodes that it knows could
// be replaced meanwhile. One open connection is enough, since a node says when there are other nodes.
type standby struct {
	owner *Dispatcher
	wake  wake.Flag
	// connections counts those that are open, and wanted is the version of the map that a node has last told of.
	connections atomic.Int64
	wanted      atomic.Uint64
}

// Attempts are at first about leastStandbyWait apart, which spreads those of many clients.
const (
	leastStandbyWait = 250 * time.Millisecond
	mostStandbyWait  = time.Minute
)

func (s *standby) start(owner *Dispatcher) {
	s.owner, s.wake = owner, wake.New()
	owner.running.Go(s.run)
}

func (s *standby) connected() { s.connections.Add(1) }

func (s *standby) disconnected() {
	if s.connections.Add(-1) == 0 {
		s.wake.Raise()
	}
}

// told takes the reply that goes with wire.NodesTag.
func (s *standby) told(version uint64) {
	if version > s.owner.mapVersion() {
		s.wanted.Store(version)
		s.wake.Raise()
	}
}

func (s *standby) inTouch() bool {
	return s.connections.Load() > 0 && s.owner.mapVersion() >= s.wanted.Load()
}

func (d *Dispatcher) mapVersion() uint64 { return uint64(d.routes.Load().chart.Version) }

func (s *standby) run() {
	for d := s.owner; ; {
		select {
		case <-s.wake:
		case <-d.life.Done():
			return
		}
		for wait := leastStandbyWait; sleep.For(d.life, wait/2+rand.N(wait)) && !s.inTouch(); wait = min(2*wait, mostStandbyWait) {
			if d.poller.pollAny(d.now()); s.connections.Load() == 0 {
				d.connectAny()
			}
		}
	}
}

// connectAny has one of the links connect.
func (d *Dispatcher) connectAny() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range d.links {
		if d.life.Err() == nil {
			n.connect()
		}
		return
	}
}
