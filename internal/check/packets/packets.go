// Package packets passes datagrams between callers and one server, and mistreats them as a network may.
package packets

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Faults are what a relay does to the datagrams of one direction. The zero value passes all.
type Faults struct {
	// These are shares of the datagrams. A late one waits for up to mostLate, and so others pass it.
	// A replayed one is passed on, and once more after up to mostReplayed. A damaged one has a bit changed.
	Lost, Doubled, Late, Replayed, Damaged float64
	// Longest, unless zero, drops those with more bytes.
	Longest int
}

// Each returns faults that take that share of the datagrams in each way.
func Each(share float64) Faults {
	return Faults{Lost: share, Doubled: share, Late: share, Replayed: share, Damaged: share}
}

// Blocked lets nothing pass.
var Blocked = Faults{Lost: 1}

const (
	// mostLate is longer than a client waits before it asks for a datagram again.
	mostLate     = 60 * time.Millisecond
	mostReplayed = 3 * time.Second
	// idleFor is how long the relay keeps the way back to a silent caller.
	idleFor = time.Minute
)

// Way is one direction through a relay.
type Way struct {
	faults atomic.Pointer[Faults]
	// Seen counts the datagrams that have come, and Harmed those that have met a fault.
	Seen, Harmed atomic.Int64
}

// Set applies to the datagrams that come from now on.
func (w *Way) Set(f Faults) { w.faults.Store(&f) }

func (w *Way) pass(datagram []byte, by *net.UDPConn, to netip.AddrPort) {
	w.Seen.Add(1)
	f := w.faults.Load()
	send := func(b []byte) { _, _ = by.WriteToUDPAddrPort(b, to) } // a failure is one more loss
	sendWithin := func(most time.Duration) {
		kept := bytes.Clone(datagram)
		time.AfterFunc(rand.N(most), func() { send(kept) })
	}
	switch {
	case f == nil || len(datagram) == 0:
		send(datagram)
		return
	case f.Longest > 0 && len(datagram) > f.Longest, rand.Float64() < f.Lost:
	case rand.Float64() < f.Doubled:
		send(datagram)
		send(datagram)
	case rand.Float64() < f.Late:
		sendWithin(mostLate)
	case rand.Float64() < f.Replayed:
		send(datagram)
		sendWithin(mostReplayed)
	case rand.Float64() < f.Damaged:
		datagram[rand.N(len(datagram))] ^= 1 << rand.N(8)
		send(datagram)
	default:
		send(datagram)
		return
	}
	w.Harmed.Add(1)
}

// Relay stands for a server at another address.
type Relay struct {
	ToServer, ToCallers Way

	front   *net.UDPConn
	server  netip.AddrPort
	running sync.WaitGroup

	mu sync.Mutex
	// backs has a socket for each caller. It is nil after Close.
	backs map[netip.AddrPort]*net.UDPConn
}

// Listen starts a relay. Both addresses are IP:PORT.
func Listen(address, server string) (*Relay, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	r := &Relay{backs: map[netip.AddrPort]*net.UDPConn{}}
	if r.server, err = netip.ParseAddrPort(server); err != nil {
		return nil, err
	}
	if r.front, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at)); err != nil {
		return nil, err
	}
	r.running.Go(r.serve)
	return r, nil
}

// Set gives both ways the same faults.
func (r *Relay) Set(f Faults) {
	r.ToServer.Set(f)
	r.ToCallers.Set(f)
}

// Close returns when no more datagrams pass.
func (r *Relay) Close() {
	_ = r.front.Close()
	r.mu.Lock()
	for _, back := range r.backs {
		_ = back.Close()
	}
	r.backs = nil
	r.mu.Unlock()
	r.running.Wait()
}

func (r *Relay) serve() {
	for room := make([]byte, 64<<10); ; {
		size, caller, err := r.front.ReadFromUDPAddrPort(room)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if back := r.backFor(caller); err == nil && back != nil {
			_ = back.SetReadDeadline(time.Now().Add(idleFor))
			r.ToServer.pass(room[:size], back, r.server)
		}
	}
}

// backFor returns nil if there is no socket to be had.
func (r *Relay) backFor(caller netip.AddrPort) *net.UDPConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	if back := r.backs[caller]; back != nil || r.backs == nil {
		return back
	}
	back, err := net.ListenUDP("udp", &net.UDPAddr{IP: r.server.Addr().AsSlice()})
	if err != nil {
		return nil
	}
	r.backs[caller] = back
	r.running.Go(func() { r.serveBack(back, caller) })
	return back
}

// serveBack takes datagrams from any address, since another node may send a server's answers.
func (r *Relay) serveBack(back *net.UDPConn, caller netip.AddrPort) {
	for room := make([]byte, 64<<10); ; {
		switch size, err := back.Read(room); {
		case err == nil:
			r.ToCallers.pass(room[:size], r.front, caller)
		case errors.Is(err, net.ErrClosed), errors.Is(err, os.ErrDeadlineExceeded):
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.backs, caller)
			_ = back.Close()
			return
		}
	}
}
