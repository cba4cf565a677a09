package transport

import (
	"container/list"
	"net"
	"net/http"
)

// One client may fill a port while no other wants in, since a proxy or a benchmark is one client too.
// Once another finds no room, the one that holds the most gives connections up.

// A client with no more than this part of what all clients hold keeps it. Otherwise those of a crowd would close each other's connections.
const modestOneIn = 16

// identity tells clients apart: by their host, and the name in their certificate.
type identity struct{ host, name string }

func identityOf(r *http.Request) identity {
	c := CallerOf(r.Context())
	host, _, _ := net.SplitHostPort(c.From) // a socket's address always has a port
	return identity{host, c.Name}
}

// holder is one client's part of a port. The port's mutex guards it.
type holder struct {
	identity
	// connections lists its *accepted, the oldest first, and held is the sum of their memory.
	connections list.List
	held        int
}

// joinHolderLocked follows the grant of a client's place.
func (a *accepted) joinHolderLocked(who identity) {
	p := a.port
	if p.holders[who] == nil {
		p.holders[who] = &holder{identity: who}
	}
	a.holder = p.holders[who]
	a.holder.held += a.held
	a.inHolder = a.holder.connections.PushBack(a)
}

// leaveHolderLocked follows the release of all the connection's memory.
func (a *accepted) leaveHolderLocked() {
	if h := a.holder; h != nil {
		if h.connections.Remove(a.inHolder); h.connections.Len() == 0 {
			delete(a.port.holders, h.identity)
		}
	}
}

// makeRoom closes connections of clients that have far more than r's, until r fits. It calls fitsLocked with the mutex held.
func (p *port) makeRoom(r *http.Request, fitsLocked func() bool) {
	for a := p.inTheWayOf(r, fitsLocked); a != nil; a = p.inTheWayOf(r, fitsLocked) {
		_ = a.Close() // its reader reports the end
	}
}

// inTheWayOf spares a connection with a single call in progress, whose outcome would be unknown. A stream might never end.
func (p *port) inTheWayOf(r *http.Request, fitsLocked func() bool) *accepted {
	p.mu.Lock()
	defer p.mu.Unlock()
	if fitsLocked() {
		return nil
	}
	who, most, all, own := identityOf(r), new(holder), 0, 0
	for _, h := range p.holders {
		if all += h.held; h.identity == who {
			own = h.held
		} else if h.held > most.held {
			most = h
		}
	}
	// Between two clients that are near each other, places would go back and forth.
	if most.held <= max(all/modestOneIn, 2*(own+p.tlsMemory+http1Memory)) {
		return nil
	}
	for e := most.connections.Back(); e != nil; e = e.Prev() {
		if a := e.Value.(*accepted); a.requests <= a.streams {
			return a
		}
	}
	return nil
}

func (a *accepted) countStream(change int) {
	a.port.mu.Lock()
	defer a.port.mu.Unlock()
	a.streams += change
}

// CountAsStream is for a request that may last, and has no outcome that closing its connection would leave unknown.
func CountAsStream(r *http.Request) (end func()) {
	c, counted := servedOf(r.Context())
	if !counted {
		return func() {}
	}
	c.place.countStream(1)
	return func() { c.place.countStream(-1) }
}
