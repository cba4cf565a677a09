package datagram

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/net/transport"
)

const (
	// batchSize is the most datagrams of one system call: about 100 µs of work.
	batchSize = 32
	// clientRoom is asked of the kernel for the answers that wait for a client.
	clientRoom = 2 << 20
)

func (b *batch) isFull() bool { return b.count == batchSize }

// Socket is a client's end of all its sessions. They take turns among its ports at the IP address of their stream.
// Each port has its own reader, so that the owners' work can use several cores.
type Socket struct {
	sessions table[Session]
	wary     wariness

	mu     sync.Mutex
	ports  map[netip.Addr][]*port
	joined int
	closed bool
}

// NewSocket opens nothing yet.
func NewSocket() *Socket {
	s := &Socket{ports: map[netip.Addr][]*port{}}
	s.sessions.init()
	s.wary.add(waryFor)
	return s
}

// Close follows that of the sessions.
func (s *Socket) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range slices.Concat(slices.Collect(maps.Values(s.ports))...) {
		p.stop()
		p.udp.close()
		openPorts.Add(-1)
	}
	s.ports, s.closed = nil, true
}

// Join returns the session of a stream from a Dial with an Offer, or nil if it can have none. The owner may be called from now on.
// touches are up to two objects that its Receive needs first.
func (s *Socket) Join(conn net.Conn, owner Owner, touches ...prefetch.Extent) *Session {
	grant, node := grantIn(transport.Granted(conn)), addressOf(conn.RemoteAddr())
	if len(grant) < idSize || !node.IsValid() {
		return nil
	}
	secret := grant[idSize:]
	if state := transport.TLSState(conn); state != nil {
		secret, _ = exportSecret(state, grant[:idSize]) // there is none after a failure
	}
	if len(secret) != secretSize {
		return nil
	}
	own := addressOf(conn.LocalAddr()).Addr()
	p := s.portFor(own)
	if p == nil {
		return nil
	}
	id, ok := s.sessions.reserve()
	if !ok {
		return nil
	}
	session := &Session{
		end:  end{id: id, owner: owner, path: fault.PathOf(conn), opener: newOpener(secret, fromNode), sealer: newSealer(secret, fromClient)},
		wary: &s.wary, udp: p.udp, sessions: p.sessions, node: addressFrom(node), own: addressFrom(netip.AddrPortFrom(own, p.udp.port)),
	}
	copy(session.touches[:], touches)
	session.sealer.to = idOf(grant)
	s.sessions.set(id, session)
	session.start()
	return session
}

// port is one of a Socket's. A pool's job reads it, or else a goroutine.
type port struct {
	job      rounds.Job
	udp      *udp
	sessions *table[Session]
	stop     func()
}

// portFor returns nil if there is none to be had.
func (s *Socket) portFor(own netip.Addr) *port {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || !own.IsValid() {
		return nil
	}
	ports := s.ports[own]
	if openPorts.Add(1) <= mostPorts(len(ports), quota.OpenFiles()) {
		if p := s.open(own); p != nil {
			s.ports[own] = append(ports, p)
			return p
		}
	}
	if openPorts.Add(-1); len(ports) == 0 {
		return nil
	}
	s.joined++
	return ports[s.joined%len(ports)]
}

// fewPorts are more than the cores of most machines.
const fewPorts = 64

// openPorts counts those of all the process's clients.
var openPorts atomic.Int64

// mostPorts is how many the process may have with one more for a client that has so many. Calls can do without a port
// but not without a stream, so ports get few of the files. Many clients use many cores with one port each.
func mostPorts(has int, files quota.Files) int64 {
	switch most := files.Ports(); {
	case has == 0:
		return int64(most)
	case has < transport.PortsPerClient():
		return int64(min(most/2, fewPorts))
	}
	return 0
}

func (s *Socket) open(own netip.Addr) *port {
	u, err := openUDP(netip.AddrPortFrom(own, 0), clientRoom, false)
	if err != nil {
		return nil
	}
	p := &port{udp: u, sessions: &s.sessions}
	if p.listen() != nil {
		u.close()
		return nil
	}
	return p
}

func (p *port) listen() (err error) {
	var unwatch func()
	pool, leave := transport.SharedPoolForPort()
	if pool != nil {
		p.job.Assign(pool, rounds.ToRead, p, prefetch.Set{}.With(p, "udp", "sessions"))
		unwatch, err = pool.WatchArrivals(p.udp.fd, p.job.Wake)
	} else {
		unwatch, err = p.udp.follow(func() {
			for p.read(time.Now()) == batchSize {
			}
		})
	}
	if err != nil {
		leave()
		return err
	}
	p.stop = func() {
		unwatch()
		p.job.Stop()
		leave()
	}
	return nil
}

// Move implements rounds.Mover.
func (p *port) Move(now time.Time) (bytes int) {
	n := p.read(now)
	if n == batchSize {
		p.job.Wake()
	}
	return n * maxDatagram
}

// A process may have hundreds of clients, and they share a few batches that stay in the caches.
var idleBatches = sync.Pool{New: func() any { return new(batch) }}

func (p *port) read(now time.Time) int {
	b := idleBatches.Get().(*batch)
	defer idleBatches.Put(b)
	var sessions [batchSize]*Session
	prefetch.Read(p.sessions.places.Load())
	b.empty()
	b.receive(p.udp)
	n := b.count
	for i := range n {
		if sessions[i] = p.sessions.find(idOf(b.datagram(i))); sessions[i] != nil {
			prefetch.Write(sessions[i])
		}
	}
	for i, s := range sessions[:n] {
		if s != nil && s.id == idOf(b.datagram(i)) {
			s.take(b.datagram(i), b.sender(i), now)
		}
	}
	return n
}
