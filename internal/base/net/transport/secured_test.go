package transport_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// securedPair returns the ends of a stream in TLS. What the dialer sends passes through relay.
func securedPair(t *testing.T, relay func(to io.Writer, from io.Reader)) (dialed, accepted net.Conn) {
	local := certs.Local(t.TempDir())
	check(t, local.Make())
	return pairWith(t, local, transport.Node, relay)
}

func pairWith(t *testing.T, local certs.Local, dialer transport.Role, relay func(to io.Writer, from io.Reader)) (dialed, accepted net.Conn) {
	network := local.Network(transport.Node)
	port, err := network.Listen("127.0.0.1:0")
	check(t, err)
	streams := make(chan net.Conn, 1)
	server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := transport.Accept(w, r)
		streams <- conn
	}))
	go func() { _ = server.Serve(port) }()
	middle, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer middle.Close()
	far, err := net.Dial("tcp", port.Addr().String())
	check(t, err)
	go func() {
		defer far.Close()
		if near, err := middle.Accept(); err == nil {
			go func() {
				defer near.Close()
				_, _ = io.Copy(near, far)
			}()
			relay(far, near)
		}
	}()
	dialed, err = local.Network(dialer).Dial(t.Context(), middle.Addr().String(), "/", nil)
	check(t, err)
	accepted = <-streams
	t.Cleanup(func() { _, _, _ = dialed.Close(), accepted.Close(), server.Close() })
	return dialed, accepted
}

// inPieces cuts records anywhere.
func inPieces(to io.Writer, from io.Reader) {
	for random := rand.New(rand.NewPCG(1, 2)); ; {
		if _, err := io.CopyN(to, from, 1+random.Int64N(1<<random.IntN(17))); err != nil {
			return
		}
	}
}

type bodies chan []byte

func (bodies) Heard(time.Time) {}

func (b bodies) Frame(_ cluster.ShardID, body []byte, _ *buffer.Buffer) { b <- bytes.Clone(body) }

// Each burst must come whole with no later byte to push it, wherever TLS has kept its end.
func TestAnInletInTLSLeavesNoFrameBehind(t *testing.T) {
	dialed, accepted := securedPair(t, inPieces)
	pool, err := rounds.Start(2)
	check(t, err)
	defer pool.Close()
	got, ended := make(bodies, 4), make(chan error, 1)
	go func() { ended <- transport.NewInlet(pool, accepted, got).Run(t.Context()) }()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 200 {
		var burst []byte
		sent := make([][]byte, 1+random.IntN(cap(got)))
		for i := range sent {
			sent[i] = make([]byte, random.IntN(1<<random.IntN(20)))
			_, _ = source.Read(sent[i])
			start := len(burst)
			burst = append(transport.BeginFrame(burst, 0), sent[i]...)
			transport.EndFrame(burst[start:])
		}
		_, err := dialed.Write(burst[transport.TryWrite(dialed, burst):])
		check(t, err)
		for _, want := range sent {
			select {
			case body := <-got:
				if !bytes.Equal(body, want) {
					t.Fatalf("a frame of %d bytes has changed", len(want))
				}
			case err := <-ended:
				t.Fatal(err)
			}
		}
	}
	check(t, dialed.Close())
	if err := <-ended; !errors.Is(err, io.EOF) {
		t.Fatalf("the inlet ended with %v", err)
	}
}

func TestWhatAFullSocketLeavesOfAWriteInTLSFollowsInAnyPieces(t *testing.T) {
	for _, piece := range []int{1000, 1 << 20} {
		dialed, accepted := securedPair(t, func(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) })
		flood := make([]byte, 32<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(flood)
		taken := transport.TryWrite(accepted, flood)
		if more := transport.TryWrite(accepted, flood[taken:]); taken == len(flood) || more > 0 {
			t.Fatalf("a stream that nobody reads took %d bytes, and then %d", taken, more)
		}
		flood = flood[:min(taken+2<<20, len(flood))]
		go func() {
			defer accepted.Close()
			for p := range slices.Chunk(flood[taken:], piece) {
				_, _ = accepted.Write(p)
			}
		}()
		if got, err := io.ReadAll(dialed); err != nil || !bytes.Equal(got, flood) {
			t.Fatalf("in pieces of %d, %d of %d bytes came, or others: %v", piece, len(got), len(flood), err)
		}
	}
}
