//go:build faults

package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// pair returns a connection from the process "dialer" to "server", whose ends
// have both learned who the other is.
func pair(t *testing.T) (dialer, server net.Conn) {
	Set(Switches{Self: "dialer"})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	raw, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	dialer = Dialed(raw, "server")
	server, err = Listener(l).Accept()
	must(t, err)
	t.Cleanup(func() { _, _ = dialer.Close(), server.Close() })
	send(t, dialer, "hello")
	expect(t, server, "hello")
	return dialer, server
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func send(t *testing.T, c net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(c, text)
	must(t, err)
}

func expect(t *testing.T, c net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func expectSilence(t *testing.T, c net.Conn) {
	t.Helper()
	must(t, c.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, err := c.Read(make([]byte, 2)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v across a cut", n, err)
	}
	must(t, c.SetReadDeadline(time.Time{}))
}

func TestOneWayCutHoldsBytesAndTheClose(t *testing.T) {
	for name, s := range map[string]Switches{"in": {CutIn: Peers{"dialer"}}, "out": {CutOut: Peers{"server"}}} {
		t.Run(name, func(t *testing.T) {
			dialer, server := pair(t)
			Set(s)
			send(t, dialer, "one")
			send(t, dialer, "two")
			send(t, server, "back")
			expect(t, dialer, "back")
			must(t, dialer.Close())
			expectSilence(t, server)
			Set(Switches{})
			if got, err := io.ReadAll(server); err != nil || string(got) != "onetwo" {
				t.Fatalf("after the cut: %q, %v", got, err)
			}
		})
	}
}

func TestDelayKeepsOrder(t *testing.T) {
	dialer, server := pair(t)
	const delay = 30 * time.Millisecond
	start := time.Now()
	Set(Switches{NetDelay: delay})
	send(t, dialer, "slow")
	Set(Switches{})
	send(t, dialer, "fast")
	expect(t, server, "slowfast")
	if waited := time.Since(start); waited < delay {
		t.Errorf("arrived after %v", waited)
	}
}

func TestResetBreaksOnlyTheNamedLinks(t *testing.T) {
	dialer, server := pair(t)
	Set(Switches{Resets: 1, ResetPeers: Peers{Clients}})
	send(t, dialer, "alive")
	expect(t, server, "alive")
	Set(Switches{Resets: 2, ResetPeers: Peers{"dialer"}})
	if _, err := dialer.Read(make([]byte, 1)); err == nil {
		t.Fatal("the link survived")
	}
}
