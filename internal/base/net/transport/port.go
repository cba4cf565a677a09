package transport

import (
	"container/list"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/wake"
)

// class is what a connection has shown itself to be. Its first request decides that.
type class int

const (
	// A newcomer has no place, and no request in progress.
	newcomer class = iota
	// A guest found its class full or has no certificate, and is getting its answer.
	guest

	client
	operator
	peer
	// gone is the class of a closed connection, and has no list.
	gone
)

// grace is how long a connection of each of the first two classes is safe from being closed for a new one.
var grace = [...]time.Duration{newcomer: 250 * time.Millisecond, guest: 5 * time.Second}

// handshakeGrace is that of a newcomer from when the server has answered its first bytes.
const handshakeGrace = 2 * time.Second

// searchEvery is the least time between two searches for connections to close. In a crowd each goes through thousands that wait for their turn.
const searchEvery = 25 * time.Millisecond

// port accepts only as many sockets as it has files and memory for. Clients and operators
// each have a part of those, and what has no place in a class makes way for new sockets.
// So whatever they hold, the cluster's own processes get in, and a status gets its answer.
type port struct {
	*net.TCPListener
	// connections returns how many the limit on open files allows now.
	connections func() int
	// memory is the bytes for all of them, and tlsMemory what each needs for TLS.
	memory, tlsMemory int
	freed             wake.Flag
	closed            chan struct{}
	close             sync.Once
	turns             turns

	mu   sync.Mutex
	open int
	// used is the memory that is held, but for that of being a newcomer or a guest.
	used int
	// members lists each class's *accepted, the oldest first.
	members [gone]list.List
	holders map[identity]*holder
	// late is what is left of the search at searchedAt, the oldest first.
	late       []*accepted
	searchedAt time.Time
}

// accepted is a socket of a port.
type accepted struct {
	*socket
	port *port
	// placed is set once it has had a lasting place, and greetedAt at the first write to it.
	placed    atomic.Bool
	greetedAt atomic.Pointer[time.Time]
	// awaited says that the server is in a read, and so not at work on what it has read.
	awaited atomic.Bool
	// readAsServer is what the first bytes that were read said, and nil before.
	readAsServer atomic.Pointer[bool]
	// asked says that it has made a request. Until then it takes turns, and turn ends the one that it has.
	asked atomic.Bool
	turn  atomic.Pointer[func()]

	// The port's mutex guards the rest.
	class class
	since time.Time
	place *list.Element
	// held is its part of the port's used, and requests counts those in progress. streams counts the lasting ones, and an upgrade.
	held, requests, streams int
	// holder is nil unless it has a client's place.
	holder   *holder
	inHolder *list.Element
	// expiry is nil unless the caller has shown a certificate.
	expiry *time.Timer
}

func newPort(l *net.TCPListener, connections func() int, memory int, secure bool) *port {
	p := &port{TCPListener: l, connections: connections, memory: memory, freed: wake.New(), closed: make(chan struct{})}
	p.holders = map[identity]*holder{}
	p.turns.free = max(cores.Count()/4, 1)
	if secure {
		p.tlsMemory = tlsMemory
	}
	return p
}

// Accept takes the socket before it makes room, so that none is closed without need.
func (p *port) Accept() (net.Conn, error) {
	for {
		conn, err := p.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if a := (&accepted{socket: newSocket(conn), port: p}); p.awaitRoom(a) {
			shareFairly(conn)
			return a, nil
		}
		_ = conn.Close()
	}
}

// awaitRoom gives up on a socket that has spent its grace in the system's queue, if it is silent, or holds up others
// while clients are turned away. If each had its turn, a server behind a crowd would never get in before it gave up.
// A server itself takes the place of another newcomer.
func (p *port) awaitRoom(a *accepted) bool {
	for !p.enter(a) {
		late := a.silence() > grace[newcomer] && (!a.hasUnread() || queued(p.TCPListener) > 0 && p.turnsClientsAway())
		isServer := a.isServer()
		if late && !isServer {
			return false
		}
		expendable := p.expendable()
		if expendable == nil && isServer {
			expendable = p.oldestStranger()
		}
		if expendable != nil {
			_ = expendable.Close()
			continue
		}
		select {
		case <-p.freed:
		case <-time.After(searchEvery):
		case <-p.closed:
			return false
		}
	}
	return true
}

func (p *port) Close() error {
	defer p.close.Do(func() { close(p.closed) })
	return p.TCPListener.Close()
}

func (p *port) enter(a *accepted) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open >= p.places(peer) || !p.fitsNewcomerLocked() {
		return false
	}
	p.open++
	a.since, a.place = time.Now(), p.members[newcomer].PushBack(a)
	return true
}

func (p *port) turnsClientsAway() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.members[client].Len() >= p.places(client) || !p.fitsLocked(p.tlsMemory+http2Memory, forClients)
}

// oldestStranger returns a newcomer that is not known to be a server, or nil.
func (p *port) oldestStranger() *accepted {
	p.mu.Lock()
	defer p.mu.Unlock()
	for e := p.members[newcomer].Front(); e != nil; e = e.Next() {
		if a := e.Value.(*accepted); !a.isServer() {
			return a
		}
	}
	return nil
}

// expendable returns a connection whose grace is over, or nil.
func (p *port) expendable() *accepted {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Sub(p.searchedAt) >= searchEvery {
		p.late, p.searchedAt = nil, now
		for class := range grace {
			for e := p.members[class].Front(); e != nil && e.Value.(*accepted).isPastGraceLocked(now); e = e.Next() {
				if a := e.Value.(*accepted); a.isLateLocked() {
					p.late = append(p.late, a)
				}
			}
		}
	}
	for len(p.late) > 0 {
		a := p.late[0]
		if p.late = p.late[1:]; a.isPastGraceLocked(now) && a.isLateLocked() {
			return a
		}
	}
	return nil
}

func (a *accepted) isPastGraceLocked(now time.Time) bool {
	return a.class <= guest && now.Sub(a.since) > grace[a.class]
}

// isLateLocked leaves out a newcomer that waits for the server, or is in its handshake.
// Otherwise those of a crowd would close each other, and none would get in.
func (a *accepted) isLateLocked() bool {
	if a.asked.Load() {
		return true
	}
	if greeted := a.greetedAt.Load(); greeted != nil {
		return time.Since(*greeted) > handshakeGrace && !a.hasUnread()
	}
	return a.awaited.Load() && !a.hasUnread()
}

func (a *accepted) Read(p []byte) (int, error) {
	a.endTurn()
	a.awaited.Store(true)
	n, err := a.socket.Read(p)
	if a.awaited.Store(false); n == 0 || a.asked.Load() {
		return n, err
	}
	first := a.readAsServer.Load() == nil
	if first {
		a.readAsServer.Store(new(startsAsServer(p[:n])))
	}
	if !a.isServer() && !a.awaitTurn(first, first && p[0] == tlsHandshake) {
		return 0, io.EOF
	}
	return n, err
}

// isServer goes by the caller's own word, which gains it no more than a newcomer's place.
func (a *accepted) isServer() bool {
	if read := a.readAsServer.Load(); read != nil {
		return *read
	}
	return startsAsServer(a.peek(serverStart))
}

func (a *accepted) Write(p []byte) (int, error) {
	if a.greetedAt.Load() == nil {
		a.greetedAt.Store(new(time.Now()))
	}
	return a.socket.Write(p)
}

// begin gives the connection a lasting place in want if it has none and can have one, and finds memory for the request.
// If there is that, end must be called with it.
func (a *accepted) begin(want class, r *http.Request) (memory int, ok bool) {
	a.asked.Store(true)
	a.endTurn()
	p := a.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.class <= guest && want > guest && p.hasPlaceLocked(want, r) {
		a.addLocked(p.memoryOf(want, r))
		a.placed.Store(true)
		if a.moveLocked(want); want == client {
			a.joinHolderLocked(identityOf(r))
		}
		p.freed.Raise()
	}
	if memory = a.requestMemoryLocked(r); !a.holdLocked(memory, forRequests) {
		return 0, false
	}
	if a.requests++; a.class == newcomer {
		a.moveLocked(guest)
	}
	return memory, true
}

func (p *port) hasPlaceLocked(want class, r *http.Request) bool {
	l := forRequests
	if want == client {
		l = forClients
	}
	return p.members[want].Len() < p.places(want) && p.fitsLocked(p.memoryOf(want, r), l)
}

// requestMemoryLocked is what a request needs beside its connection.
func (a *accepted) requestMemoryLocked(r *http.Request) int {
	return longHeaders(r) + min(a.requests, 1)*requestMemory
}

// fitsCallLocked reports whether begin would let a client's call in.
func (a *accepted) fitsCallLocked(r *http.Request) bool {
	return (a.class > guest || a.port.hasPlaceLocked(client, r)) && a.port.fitsLocked(a.requestMemoryLocked(r), forRequests)
}

func (a *accepted) end(memory int) {
	a.port.mu.Lock()
	defer a.port.mu.Unlock()
	a.addLocked(-memory)
	if a.requests--; a.requests == 0 && a.class == guest {
		a.moveLocked(newcomer)
	}
}

func (a *accepted) moveLocked(to class) {
	members := &a.port.members
	members[a.class].Remove(a.place)
	a.class, a.since, a.place = to, time.Now(), members[to].PushBack(a)
}

func (a *accepted) Close() error {
	a.endTurn()
	err := a.socket.Close()
	p := a.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.expiry != nil {
		a.expiry.Stop()
	}
	if a.class != gone {
		p.members[a.class].Remove(a.place)
		a.addLocked(-a.held)
		a.leaveHolderLocked()
		a.class = gone
		p.open--
		p.freed.Raise()
	}
	return err
}

// places is how many connections a class may have. Peers may have all that there are.
func (p *port) places(c class) int {
	all := p.connections()
	switch c {
	case client:
		return (all + 1) / 2
	case operator:
		return all / 8
	default:
		return all
	}
}

type servedKey struct{}

// noteSocket lets a connection's requests find it.
func noteSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, servedKey{}, conn)
}

// servedOf returns the connection of the request that ctx belongs to, if that came through a port.
func servedOf(ctx context.Context) (*served, bool) {
	c, ok := ctx.Value(servedKey{}).(*served)
	return c, ok
}

func innermost(conn net.Conn) net.Conn {
	for {
		wrapper, wrapped := conn.(interface{ NetConn() net.Conn })
		if !wrapped {
			return conn
		}
		conn = wrapper.NetConn()
	}
}

// IdentityPath is a new client's first question. Its connection stays open, since that for the map follows.
const IdentityPath = "/v1/cluster"

// admit gives each request's connection its place. A guest is not let in to a stream
// or to a client's call, whose outcome would be unknown if its connection had to make way.
func admit(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, counted := servedOf(r.Context())
		if !counted {
			h.ServeHTTP(w, r)
			return
		}
		want, holders := classOf(r)
		upgrade, call := r.Header.Get("Upgrade") != "", want == client && r.Method == http.MethodPost && !isProbe(r)
		// Each Go client fetches the map on a connection of its own, which would take more room than its calls.
		if want == client && !upgrade && !call && r.URL.Path != IdentityPath && !c.place.placed.Load() && !c.place.port.hasRoom(http1Memory, forQuestions) {
			w.Header().Set("Connection", "close")
		}
		if want == client && (upgrade || call) {
			c.place.port.makeRoom(r, func() bool { return c.place.fitsCallLocked(r) })
		}
		memory, ok := c.place.begin(want, r)
		if ok {
			defer c.place.end(memory)
		}
		if !c.place.placed.Load() {
			w.Header().Set("Connection", "close")
			ok = ok && !upgrade && !call
		}
		if !ok {
			dropBody(r)
			http.Error(w, "this process has all the connections and requests of "+holders+" that its memory and its limit on open files allow; "+
				"nothing happened, so try again", http.StatusServiceUnavailable)
			return
		}
		h.ServeHTTP(w, r)
	})
}

func classOf(r *http.Request) (_ class, holders string) {
	switch need, caller := roleFor(r), CallerOf(r.Context()); {
	case need == Node:
		return peer, "other servers"
	case need == Admin:
		return operator, "operators"
	case caller.HasSomewhere(Reader):
		return client, "clients"
	default:
		return guest, "callers without a certificate"
	}
}
