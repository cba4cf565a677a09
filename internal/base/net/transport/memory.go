package transport

import (
	"context"
	"errors"
	"math"
	"net/http"
)

// These are the measured buffers and stacks of a connection with one request, and of what comes on top.
const (
	upgradedMemory = 12 << 10
	http1Memory    = 32 << 10
	http2Memory    = 64 << 10
	tlsMemory      = 32 << 10
	// A newcomer may be of the dearest kind, and may have sent a whole window before it is turned away.
	newcomerMemory = http2Memory + StreamWindow
	requestMemory  = 16 << 10
	// A request that is held back has a whole window, and the buffers of its last messages.
	heldBackMemory = StreamWindow + 16<<10

	// usualHeaders are part of any request's memory. Further bytes of headers may take headerGrowth
	// times their length, since each field takes fieldMemory however short it is.
	usualHeaders = 4 << 10
	headerGrowth = 16
	fieldMemory  = 96
)

var errNoRoom = errors.New("the port has no memory for what the connection has sent")

// level is how many eighths of a port's memory may be in use once something has got its part. So clients
// that stay leave room for their own requests and for operators, and all leave room for a server to get in.
type level int

const (
	forQuestions level = 1
	forClients   level = 6
	forRequests  level = 7
)

func (p *port) memoryFor(l level) int { return p.memory / 8 * int(l) }

// fitsLocked leaves newcomers and guests out, or a burst of them would have all turned away. They soon get a place or
// go, and no more come in meanwhile.
func (p *port) fitsLocked(bytes int, l level) bool {
	return bytes <= 0 || p.used+bytes <= p.memoryFor(l)
}

func (p *port) fitsNewcomerLocked() bool {
	return p.used+(p.members[newcomer].Len()+p.members[guest].Len()+1)*(newcomerMemory+p.tlsMemory) <= p.memory
}

func (p *port) hasRoom(bytes int, l level) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.fitsLocked(bytes, l)
}

// memoryOf is what a connection holds once this request has given it a class. Those of servers are as many as the cluster needs, and not counted.
func (p *port) memoryOf(c class, r *http.Request) int {
	switch {
	case c == peer:
		return 0
	case r.ProtoMajor > 1:
		return p.tlsMemory + http2Memory
	case r.Header.Get("Upgrade") != "":
		return p.tlsMemory + upgradedMemory
	}
	return p.tlsMemory + http1Memory
}

// longHeaders is the memory of a request's headers beyond the usual.
func longHeaders(r *http.Request) int {
	bytes := 2 * len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += fieldMemory + len(name) + len(value)
		}
	}
	return max(bytes-usualHeaders, 0)
}

// hold reserves bytes until they are released, or the connection is closed.
func (a *accepted) hold(bytes int, l level) bool {
	a.port.mu.Lock()
	defer a.port.mu.Unlock()
	return a.holdLocked(bytes, l)
}

func (a *accepted) holdLocked(bytes int, l level) bool {
	if !a.port.fitsLocked(bytes, l) && a.class != peer {
		return false
	}
	a.addLocked(bytes)
	return true
}

func (a *accepted) release(bytes int) {
	if bytes > 0 {
		a.hold(-bytes, forRequests)
	}
}

func (a *accepted) addLocked(bytes int) {
	if a.class != gone {
		a.held += bytes
		a.port.used += bytes
		if a.holder != nil {
			a.holder.held += bytes
		}
	}
}

// HoldBack reserves the memory of a lasting request whose handler may leave its body unread. Without that the handler must refuse it.
func HoldBack(r *http.Request) (release func(), ok bool) {
	c, counted := servedOf(r.Context())
	if !counted {
		return func() {}, true
	}
	p := c.place.port
	p.makeRoom(r, func() bool { return p.fitsLocked(heldBackMemory, forClients) })
	if !c.place.hold(heldBackMemory, forClients) {
		dropBody(r)
		return nil, false
	}
	c.place.countStream(1)
	return func() {
		c.place.countStream(-1)
		c.place.release(heldBackMemory)
	}, true
}

// dropBody has the server keep nothing of a refused request while the refusal is on its way.
func dropBody(r *http.Request) {
	if r.ProtoMajor > 1 {
		_ = r.Body.Close()
	}
}

// HeldMemory is a request's part of what its connection holds. ctx is the request's.
func HeldMemory(ctx context.Context) int {
	c, counted := servedOf(ctx)
	if !counted {
		return 0
	}
	c.place.port.mu.Lock()
	defer c.place.port.mu.Unlock()
	return c.place.held / max(c.place.requests, 1)
}

// FreeMemory is what is left for new clients of the port that a request came through.
func FreeMemory(ctx context.Context) int {
	c, counted := servedOf(ctx)
	if !counted {
		return math.MaxInt
	}
	p := c.place.port
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.memoryFor(forClients)-p.used, 0)
}

// ClientsMemory is what FreeMemory would be with no connection.
func ClientsMemory(ctx context.Context) int {
	c, counted := servedOf(ctx)
	if !counted {
		return math.MaxInt
	}
	return c.place.port.memoryFor(forClients)
}
