package transport

import (
	"errors"
	"net"
	"net/http"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func streamEnds(t *testing.T) map[string]net.Conn {
	t.Helper()
	network := new(Network)
	l, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	accepted := make(chan net.Conn, 1)
	server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := Accept(w, r)
		accepted <- conn
	}))
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { _ = server.Close() })
	dialed, err := network.Dial(t.Context(), l.Addr().String(), "/", nil)
	if err != nil {
		t.Fatal(err)
	}
	other := <-accepted
	t.Cleanup(func() { _, _ = dialed.Close(), other.Close() })
	return map[string]net.Conn{"dialed": dialed, "accepted": other}
}

func wantSharesFairly(t *testing.T, end string, conn net.Conn) {
	t.Helper()
	chosen, want := "", "cubic"
	control(conn, func(fd int) {
		chosen, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, want) != nil {
			want = "reno"
		}
	})
	if chosen != want {
		t.Errorf("the %s end has %q, not %q", end, chosen, want)
	}
}

func TestBothEndsOfAStreamChooseTheirCongestionControl(t *testing.T) {
	for end, conn := range streamEnds(t) {
		wantSharesFairly(t, end, conn)
	}
}

func TestChoosingACongestionControlTakesNoPrivilege(t *testing.T) {
	// Capabilities are a thread's, and this one ends with the test.
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
		t.Fatal(err)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	shareFairly(conn)
	wantSharesFairly(t, "dialed", conn)
}

func TestBothEndsOfAStreamResendSooner(t *testing.T) {
	for end, conn := range streamEnds(t) {
		var micros int
		var err error
		control(conn, func(fd int) { micros, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) })
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks the option")
		}
		if sent := CountPackets(conn).Sent; int64(micros) != resendAfter.Microseconds() || sent == 0 {
			t.Errorf("the %s end resends after %d µs, and counts %d packets", end, micros, sent)
		}
	}
}
