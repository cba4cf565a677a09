package outside

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestHandshakesWithAFrozenPeerDoNotPileUp(t *testing.T) {
	testcluster.Parallel(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, TLS: true})

	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer frozen.Close()
	ctx, giveUp := context.WithCancel(r.ctx)
	go func() {
		_ = call(ctx, r.network().HTTPClient(), http.MethodGet, r.network().URL(frozen.Addr().String(), "/"), "")
	}()
	conn, err := frozen.Accept()
	giveUp()
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(patience/4)))
	if _, err := io.ReadAll(conn); err != nil {
		t.Errorf("a handshake outlived its request: %v", err)
	}

	// Each of these questions makes the member ask the frozen one.
	const questions = 20
	asker := r.Members()[0]
	r.Members()[1].Pause()
	before := count(asker, "fd")
	for range questions {
		_, _ = r.get(asker, "/readyz")
	}
	if after := count(asker, "fd"); after >= before+questions/2 {
		t.Errorf("the member's open files went from %d to %d", before, after)
	}
}

func TestANodeThatIsTurnedAwayIsNotReady(t *testing.T) {
	testcluster.Long(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
	old := r.Nodes()[0]
	answers := func(p *testcluster.Process, want string) func() bool {
		return func() bool {
			text, err := r.get(p, "/readyz")
			return text == want || err != nil && strings.Contains(err.Error(), want)
		}
	}
	r.await("the node is ready", answers(old, "ready\n"))

	// With its streams cut, the node cannot hear of what follows, and its map goes on showing it as up.
	old.Pause()
	testcluster.Kill(r.Members()...)
	for _, member := range r.Members() {
		must(t, member.Start())
	}
	ports, err := testcluster.ReservePorts(testcluster.AnyRange, 1)
	must(t, err)
	defer ports.Release()
	usurper := &testcluster.Process{Command: old.Command}
	usurper.Address, usurper.Log = launch.Loopback(ports.First), old.Log+".2"
	usurper.Args = append(slices.Clone(old.Args), "--listen", usurper.Address, "--dir", t.TempDir())
	must(t, usurper.Start())
	defer usurper.Kill()
	r.await("another process has the name", answers(usurper, "ready\n"))
	old.Resume()
	r.await("the node is turned away", func() bool { return strings.Contains(old.LogTail(50), "in use by") })
	if text, err := r.get(old, "/readyz"); err == nil {
		t.Fatalf("the node says %q", text)
	}
	r.await("the node says why it is not ready", answers(old, "in use by"))

	usurper.Kill()
	r.await("the node is let in again", answers(old, "ready\n"))
}
