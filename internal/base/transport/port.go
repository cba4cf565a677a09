package transport

import (
	"container/list"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/wake"
)

// class is what a connection has shown itself to be. Its first request decides that.
type class int

const (
	// A newcomer has sent no request yet.
	newcomer class = iota
	// A guest found its class full. It gets one answer.
	guest

	client
	operator
	peer
	// gone is the class of a closed connection, and has no list.
	gone
)

// grace is how long a connection of each of the first two classes is safe from being closed for a new one.
var grace = [...]time.Duration{newcomer: 250 * time.Millisecond, guest: 5 * time.Second}

// port accepts only so many sockets at once. Clients and operators each have a
// part of those, and what has no place in a class makes way for new sockets. So
// whatever they hold, the cluster's own processes get in, and a status gets its answer.
type port struct {
	*net.TCPListener
	// connections returns how many the limit on open files allows now, and maxClients is how many clients the memory does.
	connections func() int
	maxClients  int
	freed       wake.Flag
	closed      chan struct{}
	close       sync.Once

	mu   sync.Mutex
	open int
	// members lists each class's *accepted, the oldest first.
	members [gone]list.List
}

// accepted is a socket of a port.
type accepted struct {
	*socket
	port *port
	// greeting is set by closeIfNoRequestIn.
	greeting atomic.Pointer[time.Timer]

	// The port's mutex guards the rest.
	class class
	since time.Time
	place *list.Element
}

func newPort(l *net.TCPListener, connections func() int, maxClients int) *port {
	return &port{TCPListener: l, connections: connections, maxClients: maxClients, freed: wake.New(), closed: make(chan struct{})}
}

// Accept takes the socket before it makes room, so that none is closed without need.
func (p *port) Accept() (net.Conn, error) {
	conn, err := p.AcceptTCP()
	if err != nil {
		return nil, err
	}
	a := &accepted{socket: newSocket(conn), port: p}
	for !p.enter(a) {
		if expendable := p.expendable(); expendable != nil {
			_ = expendable.Close()
			continue
		}
		select {
		case <-p.freed:
		case <-time.After(grace[newcomer] / 10):
		case <-p.closed:
			_ = conn.Close()
			return nil, net.ErrClosed
		}
	}
	return a, nil
}

func (p *port) Close() error {
	p.close.Do(func() { close(p.closed) })
	return p.TCPListener.Close()
}

func (p *port) enter(a *accepted) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open >= p.places(peer) {
		return false
	}
	p.open++
	a.since, a.place = time.Now(), p.members[newcomer].PushBack(a)
	return true
}

// expendable returns a connection whose grace is over, or nil.
func (p *port) expendable() *accepted {
	p.mu.Lock()
	defer p.mu.Unlock()
	for class, safe := range grace {
		if oldest := p.members[class].Front(); oldest != nil && time.Since(oldest.Value.(*accepted).since) > safe {
			return oldest.Value.(*accepted)
		}
	}
	return nil
}

// claim reports whether the connection has a lasting place, and gives it one in want if it can.
func (a *accepted) claim(want class) bool {
	p := a.port
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case a.class > guest:
	case p.members[want].Len() < p.places(want):
		a.moveLocked(want)
	case a.class == newcomer:
		a.moveLocked(guest)
	}
	return a.class > guest
}

func (a *accepted) moveLocked(to class) {
	members := &a.port.members
	members[a.class].Remove(a.place)
	a.class, a.since, a.place = to, time.Now(), members[to].PushBack(a)
}

func (a *accepted) Close() error {
	err := a.socket.Close()
	p := a.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.class != gone {
		p.members[a.class].Remove(a.place)
		a.class = gone
		p.open--
		p.freed.Raise()
	}
	return err
}

// places is how many connections a class may have. Peers may have all that there are.
func (p *port) places(c class) int {
	all := p.connections()
	if all/4 > p.maxClients {
		all = 4 * p.maxClients
	}
	switch c {
	case client:
		return min((all+1)/2, p.maxClients)
	case operator:
		return all / 8
	default:
		return all
	}
}

type acceptedKey struct{}

// noteSocket lets a connection's requests find its place in the port.
func noteSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, acceptedKey{}, innermost(conn))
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

// closeIfNoRequestIn limits the time for a connection's first headers in HTTP/2, where
// ReadHeaderTimeout covers only the preface. The connection counts as idle from then on.
func closeIfNoRequestIn(limit time.Duration) func(net.Conn, http.ConnState) {
	return func(conn net.Conn, state http.ConnState) {
		a, counted := innermost(conn).(*accepted)
		switch {
		case !counted:
		case state == http.StateIdle && a.greeting.Load() == nil:
			a.greeting.Store(time.AfterFunc(limit, func() {
				if a.isNewcomer() {
					_ = a.Close()
				}
			}))
		case state == http.StateClosed && a.greeting.Load() != nil:
			a.greeting.Load().Stop()
		}
	}
}

func (a *accepted) isNewcomer() bool {
	a.port.mu.Lock()
	defer a.port.mu.Unlock()
	return a.class == newcomer
}

// admit gives each request's connection its place. A guest is not let in to a stream
// or to a client's call, whose outcome would be unknown if its connection had to make way.
func admit(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a, counted := r.Context().Value(acceptedKey{}).(*accepted)
		want, holders := classOf(r)
		if counted && !a.claim(want) {
			w.Header().Set("Connection", "close")
			if r.Header.Get("Upgrade") != "" || want == client && r.Method == http.MethodPost {
				http.Error(w, fmt.Sprintf("this process has all the %d connections of %s that its memory and its limit on open files allow; "+
					"nothing happened, so try again", a.port.places(want), holders), http.StatusServiceUnavailable)
				return
			}
		}
		h.ServeHTTP(w, r)
	})
}

func classOf(r *http.Request) (_ class, holders string) {
	switch roleFor(r) {
	case Node:
		return peer, "other servers"
	case Admin:
		return operator, "operators"
	default:
		return client, "clients"
	}
}
