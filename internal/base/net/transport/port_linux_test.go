package transport

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/check/knownbug"
)

func TestSilentSocketsDoNotStandInLineBeforeOthers(t *testing.T) {
	address := serveWithin(t, limits{connections: upTo(1), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	holder := send(t, address, getRoot)
	statusLine(holder)
	silent := []net.Conn{send(t, address, ""), send(t, address, "")}
	server := send(t, address, "GET "+wirePath("/internal/link")+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
	for _, conn := range silent {
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		if _, err := io.ReadAll(conn); err != nil {
			t.Fatalf("a silent socket kept its place in the line: %v", err)
		}
	}
	_ = holder.Close()
	if line := statusLine(server); !strings.Contains(line, "200") {
		t.Fatalf("the server got %q", line)
	}
}

func TestNoLineStandsBeforeAPortThatIsFullOfClients(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	p := newPort(l, upTo(10), 8*newcomerMemory, false)
	defer p.Close()
	p.used = p.memory / 8 * int(forRequests)
	send(t, l.Addr().String(), postCommit)
	busy, err := p.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer busy.Close()
	go func() { _, _ = p.Accept() }()
	next := send(t, l.Addr().String(), postCommit)
	send(t, l.Addr().String(), postCommit)
	_ = next.SetDeadline(time.Now().Add(10 * time.Second))
	if _, err := io.ReadAll(next); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("a caller kept its place in the line")
	}
}

func TestANewcomerIsNotLateWhileTheServerIs(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	p := newPort(l, upTo(1), math.MaxInt, false)
	defer p.Close()
	send(t, l.Addr().String(), "x")
	conn, err := p.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	read := func() { _, _ = conn.Read(make([]byte, 1)) }
	read()
	if time.Sleep(2 * grace[newcomer]); p.expendable() != nil {
		t.Fatal("it would be closed while the server works on its bytes")
	}
	go read()
	for began := time.Now(); p.expendable() == nil; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is kept although the server waits for it")
		}
	}
}

// Callers that get no further have all the places for newcomers, and more wait before and behind the server.
func TestAServerInACrowdGetsIntoAFullPortAtItsFirstTry(t *testing.T) {
	for name, n := range map[string]*Network{"plain": {}, "TLS": secureNetwork(t)} {
		for full, fill := range map[string]func(*port){
			"memory": func(p *port) { p.used = p.memoryFor(forRequests) },
			"files": func(p *port) {
				p.connections, p.open = upTo(4), 2
				p.members[client].PushBack(nil)
				p.members[client].PushBack(nil)
			},
		} {
			t.Run(name+", "+full, func(t *testing.T) {
				t.Parallel()
				n.dialThroughCrowd(t, fill)
			})
		}
	}
}

func (n *Network) dialThroughCrowd(t *testing.T, fill func(*port)) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	p, address := newPort(l, upTo(1000), 16*(newcomerMemory+tlsMemory), n.Secure()), l.Addr().String()
	defer p.Close()
	fill(p)
	crowd := func() {
		for range 50 {
			send(t, address, postCommit)
		}
	}
	crowd()
	// Nothing reads these, so their grace never ends.
	for range 2 {
		conn, err := p.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	dialed, waiting := make(chan error, 1), queued(l)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		conn, err := n.Dial(ctx, address, "/internal/link", nil)
		if dialed <- err; err == nil {
			_ = conn.Close()
		}
	}()
	for queued(l) == waiting && len(dialed) == 0 {
		time.Sleep(time.Millisecond)
	}
	crowd()
	time.Sleep(8 * grace[newcomer])
	server := n.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := Accept(w, r); err == nil {
			_ = conn.Close()
		}
	}))
	defer server.Close()
	go func() { _ = server.Serve(&listener{Listener: p, network: n, greeting: time.Minute}) }()
	if err := <-dialed; err != nil {
		t.Fatal(err)
	}
}

// The system sends a dropped request for a connection again only after a second.
func TestACrowdThatOverflowsTheSystemsQueueDelaysNoServer(t *testing.T) {
	const places = 8
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	raw, _ := l.SyscallConn()
	if failure := raw.Control(func(fd uintptr) { err = syscall.Listen(int(fd), places) }); failure != nil || err != nil {
		t.Fatal(failure, err)
	}
	p, address := newPort(l, upTo(10), 8*newcomerMemory, false), l.Addr().String()
	defer p.Close()
	p.used = p.memoryFor(forRequests)
	go func() {
		for conn, err := p.Accept(); err == nil; conn, err = p.Accept() {
			defer conn.Close()
		}
	}()
	for sent := 0; sent < 4*places && queued(l) <= places; sent++ {
		send(t, address, postCommit)
		// The port takes those that it has room for.
		time.Sleep(grace[newcomer] / 100)
	}
	conn, err := net.DialTimeout("tcp", address, time.Second/2)
	if err == nil {
		_ = conn.Close()
	}
	knownbug.MayShow(t, "a crowd that overflows the system's queue delays a server's connection", err)
}
