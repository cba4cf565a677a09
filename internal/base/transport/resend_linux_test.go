package transport

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsOfAStreamResendSooner(t *testing.T) {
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
	defer server.Close()
	dialed, err := network.Dial(t.Context(), l.Addr().String(), "/", nil)
	if err != nil {
		t.Fatal(err)
	}
	for end, conn := range map[string]net.Conn{"dialed": dialed, "accepted": <-accepted} {
		var micros int
		control(conn, func(fd int) { micros, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) })
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks the option")
		}
		if sent := CountPackets(conn).Sent; int64(micros) != resendAfter.Microseconds() || sent == 0 {
			t.Errorf("the %s end resends after %d µs, and counts %d packets", end, micros, sent)
		}
		_ = conn.Close()
	}
}
