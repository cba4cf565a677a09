package promises

import (
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func TestCutHoldsOneDirectionOfOneCallerUntilHealed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("callers are found in /proc")
	}
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	port, proxy := listen(), listen()
	caller, server := new(process), new(process)
	server.Address = port.Addr().String()
	n := &network{processes: []*process{caller}, pid: func(*process) int { return os.Getpid() }}
	c := &cut{links: map[link]bool{{caller, server}: true}, healed: make(chan struct{})}
	n.cut.Store(c)
	go n.serve(proxy, server)

	near, err := net.Dial("tcp", proxy.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := port.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	receive := func(conn net.Conn, wait time.Duration) string {
		text := make([]byte, 4)
		if err := conn.SetReadDeadline(time.Now().Add(wait)); err != nil {
			t.Fatal(err)
		}
		size, _ := io.ReadFull(conn, text) // a time-out shows as a short text
		return string(text[:size])
	}
	for _, conn := range []net.Conn{near, far} {
		if _, err := io.WriteString(conn, "ping"); err != nil {
			t.Fatal(err)
		}
	}
	if got := receive(near, patience); got != "ping" {
		t.Fatalf("the direction that is not cut carried %q", got)
	}
	if got := receive(far, 200*time.Millisecond); got != "" {
		t.Fatalf("the cut let %q through", got)
	}
	close(c.healed)
	if got := receive(far, patience); got != "ping" {
		t.Fatalf("after the cut, the held bytes were %q", got)
	}
}
