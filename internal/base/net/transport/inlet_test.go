package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
)

func startRounds(t *testing.T) *rounds.Pool {
	pool, err := rounds.Start(2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.Close)
	return pool
}

func socketPair(t *testing.T) (near, far net.Conn) {
	var n Network
	l, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = openSocket(t.Context(), l.Addr().String(), l.Addr().String()); err == nil {
		far, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far.(*served).Conn
}

// keeper holds the newest few frames, and checks each only when it lets go of it.
type keeper struct {
	t      *testing.T
	frames int
	bodies [][]byte
	held   buffer.Retained
}

func (k *keeper) Heard(time.Time) {}

func (k *keeper) Frame(size cluster.ShardID, body []byte, in *buffer.Buffer) {
	if len(body) != int(size) {
		k.t.Errorf("frame %d has %d bytes, want %d", k.frames, len(body), size)
	}
	k.frames++
	if k.bodies, k.held = append(k.bodies, body), append(k.held, in.Retain()); len(k.bodies) < 20 {
		return
	}
	for _, body := range k.bodies {
		if bytes.Count(body, []byte{byte(len(body))}) != len(body) {
			k.t.Errorf("a frame of %d bytes has changed", len(body))
		}
	}
	k.bodies = nil
	k.held.Release()
}

func TestAnInletDeliversEveryFrameBeforeTheEnd(t *testing.T) {
	pipe := func(*testing.T) (net.Conn, net.Conn) { return net.Pipe() }
	for name, pair := range map[string]func(*testing.T) (net.Conn, net.Conn){"socket": socketPair, "other stream": pipe} {
		for _, calls := range []int{0, 1000} {
			pool, random := startRounds(t), rand.New(rand.NewPCG(1, 2))
			pool.AddCalls(calls)
			near, far := pair(t)
			const frames = 400
			go func() {
				defer near.Close()
				for range frames {
					size := random.IntN(1 << random.IntN(22))
					frame := append(BeginFrame(nil, cluster.ShardID(size)), bytes.Repeat([]byte{byte(size)}, size)...)
					EndFrame(frame)
					_, _ = near.Write(frame)
				}
			}()
			k := &keeper{t: t}
			if err := NewInlet(pool, far, k).Run(t.Context()); !errors.Is(err, io.EOF) || k.frames != frames {
				t.Errorf("%s, %d calls: %v after %d of %d frames", name, calls, err, k.frames, frames)
			}
		}
	}
}

func TestAnInletEndsWithItsContextItsSocketOrAFrameThatIsTooLong(t *testing.T) {
	for name, end := range map[string]func(near, far net.Conn, cancel func()){
		"context": func(_, _ net.Conn, cancel func()) { cancel() },
		"close":   func(_, far net.Conn, _ func()) { _ = far.Close() },
		"frame":   func(near, _ net.Conn, _ func()) { _, _ = near.Write(bytes.Repeat([]byte{0xff}, frameHeader)) },
	} {
		near, far := socketPair(t)
		ctx, cancel := context.WithCancel(t.Context())
		in := NewInlet(startRounds(t), near, &keeper{t: t})
		end(far, near, cancel)
		err := in.Run(ctx)
		if _, seen := io.Copy(io.Discard, far); err == nil || seen != nil {
			t.Errorf("%s: the inlet ended with %v, and the other end saw %v", name, err, seen)
		}
	}
}

func TestAnInletsSocketWaitsForRoomUntilItsDeadline(t *testing.T) {
	near, far := socketPair(t)
	NewInlet(startRounds(t), near, &keeper{t: t})
	flood := make([]byte, 32<<20)
	go func() { _, _ = io.CopyN(io.Discard, far, int64(len(flood))) }()
	if n, err := near.Write(flood); n != len(flood) || err != nil {
		t.Fatalf("wrote %d bytes: %v", n, err)
	}
	if err := near.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := near.Write(append(flood, flood...)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody reads ended with %v", err)
	}
}

// waitingGate has each frame wait until the stream's end, and then a little longer.
type waitingGate struct {
	keeper
	waits, waited chan struct{}
}

func (*waitingGate) Took(int)   {}
func (*waitingGate) Delivered() {}

func (g *waitingGate) Admit(int, []byte) func(context.Context) error {
	return func(ctx context.Context) error {
		close(g.waits)
		<-ctx.Done()
		time.Sleep(10 * time.Millisecond)
		close(g.waited)
		return nil
	}
}

func TestAStartedInletEndsOnlyAfterItsGatesWait(t *testing.T) {
	near, far := socketPair(t)
	g, ended := &waitingGate{keeper{t: t}, make(chan struct{}), make(chan struct{})}, make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	NewInlet(startRounds(t), near, g).Start(ctx, func(err error) { ended <- err })
	if _, err := far.Write(make([]byte, frameHeader)); err != nil {
		t.Fatal(err)
	}
	<-g.waits
	cancel()
	err := <-ended
	select {
	case <-g.waited:
	default:
		t.Error("the inlet has ended while its gate waited")
	}
	if err == nil {
		t.Error("the inlet has ended without an error")
	}
}
