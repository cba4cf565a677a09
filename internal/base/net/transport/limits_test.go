package transport

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// serveWithin returns the address of a server with these limits.
func serveWithin(t *testing.T, l limits) string {
	return serveWith(t, new(Network), l, func(http.ResponseWriter, *http.Request) {})
}

func serveWith(t *testing.T, n *Network, l limits, h http.HandlerFunc) string {
	usual := portLimits
	defer func() { portLimits = usual }()
	portLimits = l
	listener, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := n.Server(h)
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String()
}

func upTo(connections int) func() int { return func() int { return connections } }

func send(t *testing.T, address, text string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.WriteString(conn, text); err != nil {
		t.Fatal(err)
	}
	return conn
}

func statusLine(conn net.Conn) string {
	line, _ := bufio.NewReader(conn).ReadString('\n')
	return line
}

const getRoot = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"

const (
	postCommit = "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
)

func TestAConnectionOverTheLimitWaitsForAnother(t *testing.T) {
	address := serveWithin(t, limits{connections: upTo(1), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	first := send(t, address, getRoot)
	statusLine(first)
	second := send(t, address, getRoot)
	_ = second.SetDeadline(time.Now().Add(2 * grace[newcomer]))
	if line := statusLine(second); line != "" {
		t.Fatalf("a second connection got %q", line)
	}
	_ = first.Close()
	_ = second.SetDeadline(time.Now().Add(time.Minute))
	if line := statusLine(second); !strings.Contains(line, "200") {
		t.Fatalf("once there was room, it got %q", line)
	}
}

func TestClientsLeaveRoomForServersAndForQuestions(t *testing.T) {
	address := serveWithin(t, limits{connections: upTo(4), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	expect := func(conn net.Conn, status string) {
		t.Helper()
		if line := statusLine(conn); !strings.Contains(line, status) {
			t.Fatalf("got %q, want %s", line, status)
		}
	}
	holder := send(t, address, postCommit)
	expect(holder, "200")
	expect(send(t, address, postCommit), "200")
	for range 6 {
		send(t, address, "")
	}
	expect(send(t, address, postCommit), "503")
	if answer, err := io.ReadAll(send(t, address, getRoot)); err != nil || !strings.Contains(string(answer), "200 OK") {
		t.Fatalf("a question got %q and %v; want an answer, and then the end of its connection", answer, err)
	}
	for range 2 {
		expect(send(t, address, "GET "+wirePath("/internal/link")+" HTTP/1.1\r\nHost: localhost\r\n\r\n"), "200")
	}
	_, _ = io.WriteString(holder, postCommit)
	expect(holder, "200")
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	const short = 50 * time.Millisecond
	for text, l := range map[string]limits{"": {upTo(1), short, time.Hour, time.Hour}, getRoot[:20]: {upTo(1), short, time.Hour, time.Hour}, getRoot: {upTo(1), time.Hour, short, time.Hour}} {
		if _, err := io.ReadAll(send(t, serveWithin(t, l), text)); err != nil {
			t.Errorf("after %q: %v", text, err)
		}
	}
}

func TestRequestsThatAreTurnedAway(t *testing.T) {
	address := serveWithin(t, portLimits)
	const fromAPage = " HTTP/1.1\r\nHost: localhost\r\nSec-Fetch-Site: cross-site\r\n\r\n"
	for text, want := range map[string]string{
		"GET /" + fromAPage:                             "200",
		"GET /admin/v1/cut" + fromAPage:                 "403",
		"GET /debug/pprof/..%2F..%2Fx" + fromAPage:      "403",
		"GET /v1/..%2Finternal/snapshot" + fromAPage:    "403",
		"GET /" + strings.Repeat("x", maxHeaders+8<<10): "431",
	} {
		if line := statusLine(send(t, address, text)); !strings.Contains(line, want) {
			t.Errorf("%.40q got %q, want %s", text, line, want)
		}
	}
}
