package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"
)

// tape is a connection that gives back what it was given, in pieces, and lets a deadline pass between them.
type tape struct {
	net.Conn
	bytes.Buffer
	piece func() int
}

func (t *tape) RemoteAddr() net.Addr        { return &net.TCPAddr{} }
func (t *tape) Write(p []byte) (int, error) { return t.Buffer.Write(p) }

func (t *tape) Read(p []byte) (int, error) {
	size := t.piece()
	if size == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return t.Buffer.Read(p[:min(size, len(p))])
}

func TestCheckedRecordsGiveOnlyWhatWasSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		size := func() int { return random.IntN(1 << random.IntN(19)) }
		wire := &tape{piece: size}
		var sent, got []byte
		for writer, i := newCheckedConn(wire), 0; i < 5; i++ {
			message := make([]byte, 1+size())
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(message)
			_, _ = writer.Write(message)
			sent = append(sent, message...)
		}
		want := io.EOF
		if rapid.Bool().Draw(t, "damaged") {
			wire.Bytes()[size()%wire.Len()] ^= 1 << random.IntN(8)
			want = ErrDamaged
		}
		var err error
		for reader := newCheckedConn(wire); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
			var n int
			p := make([]byte, size())
			n, err = reader.Read(p)
			got = append(got, p[:n]...)
		}
		if !errors.Is(err, want) || !bytes.HasPrefix(sent, got) || errors.Is(want, io.EOF) && len(got) < len(sent) {
			t.Fatalf("read %d of %d bytes and then %v; want only right ones and then %v", len(got), len(sent), err, want)
		}
	})
}

// flipper flips one bit of the byte at an offset, if that passes.
type flipper struct {
	io.Reader
	offset  int
	flipped *atomic.Bool
}

func (f *flipper) Read(p []byte) (int, error) {
	n, err := f.Reader.Read(p)
	if f.offset >= 0 && f.offset < n {
		p[f.offset] ^= 1 << (f.offset % 8)
		f.flipped.Store(true)
	}
	f.offset -= n
	return n, err
}

// flippingRelay carries one connection to address. It damages the byte at up on the way there, and that at down on the way back.
func flippingRelay(t *testing.T, address string, up, down int, flipped *atomic.Bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	far, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	carry := func(to, from net.Conn, offset int) {
		_, _ = io.Copy(to, &flipper{from, offset, flipped})
		_ = to.Close()
	}
	go func() {
		near, err := l.Accept()
		if _ = l.Close(); err == nil {
			go carry(near, far, down)
			carry(far, near, up)
		}
	}()
	return l.Addr().String()
}

const savedGame = "gold=1000;level=7"

// echo answers with what it is sent, in a request or on a stream, and hands that to acted.
func echo(acted func(string)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, to := io.Reader(r.Body), io.Writer(w)
		if r.Method == http.MethodGet {
			conn, err := Accept(w, r)
			if err != nil {
				return
			}
			defer conn.Close()
			from, to = conn, conn
		}
		got := make([]byte, len(savedGame))
		if _, err := io.ReadFull(from, got); err != nil {
			http.Error(w, "unreadable", http.StatusBadRequest)
			return
		}
		acted(r.URL.Path + " " + string(got))
		_, _ = to.Write(got)
	})
}

var waysToCall = map[string]func(t *testing.T, address string) ([]byte, error){
	"request": func(t *testing.T, address string) ([]byte, error) {
		var n Network
		client := n.HTTPClient()
		defer client.CloseIdleConnections()
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, n.URL(address, "/save"), strings.NewReader(savedGame))
		body, err := Fetch(client, req)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	},
	"stream": func(t *testing.T, address string) ([]byte, error) {
		conn, err := new(Network).Dial(t.Context(), address, "/save", nil)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, savedGame)
		got := make([]byte, len(savedGame))
		_, err = io.ReadFull(conn, got)
		return got, err
	},
}

// The first bytes are those of the agreement, so damage cannot turn the checks off either.
func TestAFlippedBitAnywhereEndsTheConnection(t *testing.T) {
	var n Network
	l, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := n.Server(echo(func(got string) {
		if got != "/save "+savedGame {
			t.Errorf("the server acted on %q", got)
		}
	}))
	defer server.Close()
	go func() { _ = server.Serve(l) }()
	for way, call := range waysToCall {
		for _, back := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/back=%v", way, back), func(t *testing.T) {
				for offset := 0; ; offset++ {
					up, down := offset, -1
					if back {
						up, down = down, up
					}
					var flipped atomic.Bool
					before := Damaged()
					got, err := call(t, flippingRelay(t, l.Addr().String(), up, down, &flipped))
					if !flipped.Load() {
						if err != nil || string(got) != savedGame {
							t.Fatalf("without damage: %q, %v", got, err)
						}
						return
					}
					if err == nil || StatusOf(err) != 0 || Damaged() != before+1 {
						t.Fatalf("byte %d: got %q, %v, and counted %d; want no answer, and one count", offset, got, err, Damaged()-before)
					}
				}
			})
		}
	}
}

// garbler harms a connection's offer, and hands it over in two pieces.
type garbler struct {
	net.Conn
	harm func(offer []byte)
	rest []byte
	cut  int
}

func (g *garbler) Read(p []byte) (int, error) {
	if g.harm != nil {
		g.rest = make([]byte, len(clientOffer))
		if _, err := io.ReadFull(g.Conn, g.rest); err != nil {
			return 0, err
		}
		g.harm(g.rest)
		p, g.harm = p[:g.cut], nil
	} else if len(g.rest) == 0 {
		return g.Conn.Read(p)
	}
	n := copy(p, g.rest)
	g.rest = g.rest[n:]
	return n, nil
}

type garblingListener struct {
	net.Listener
	garbler
}

func (l garblingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if c, ok := conn.(*served); ok {
		l.Conn = c.Conn
		c.Conn = &l.garbler
	}
	return conn, err
}

func TestNoDamageToAnOfferTurnsChecksOff(t *testing.T) {
	for _, burst := range []int{5, 40, 60} {
		for _, filler := range []byte{0, 'x'} {
			for _, cut := range []int{60, len(clientOffer)} {
				// The offer's last line stays, since a server waits for that of a plain request.
				for at := 0; at+burst <= len(clientOffer)-len("\r\n\r\n"); at += 3 {
					var n Network
					l, err := n.Listen("127.0.0.1:0")
					if err != nil {
						t.Fatal(err)
					}
					harm := func(offer []byte) { copy(offer[at:], strings.Repeat(string(filler), burst)) }
					server := n.Server(echo(func(string) {}))
					go func() { _ = server.Serve(garblingListener{l, garbler{harm: harm, cut: cut}}) }()
					for way, call := range waysToCall {
						if _, err := call(t, l.Addr().String()); err == nil || StatusOf(err) != 0 {
							t.Fatalf("a %s went on after %d bytes from %d were %q, in a piece of %d: %v", way, burst, at, filler, cut, err)
						}
					}
					_ = server.Close()
				}
			}
		}
	}
}

func TestAServerThatDeclinesChecksIsNotCalled(t *testing.T) {
	handler := echo(func(got string) { t.Errorf("the server got %q unchecked", got) })
	plain, closing := httptest.NewUnstartedServer(handler), httptest.NewUnstartedServer(handler)
	closing.Config.SetKeepAlivesEnabled(false)
	for _, server := range []*httptest.Server{plain, closing} {
		server.Start()
		defer server.Close()
		for way, call := range waysToCall {
			if _, err := call(t, server.Listener.Addr().String()); !errors.Is(err, errNoConsent) {
				t.Errorf("%s: %v", way, err)
			}
		}
	}
}

func BenchmarkCheckedRecords(b *testing.B) {
	for _, size := range []int{200, 4 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			wire := &tape{piece: func() int { return 1 << 20 }}
			writer, reader, message, room := newCheckedConn(wire), newCheckedConn(wire), make([]byte, size), make([]byte, maxChunk)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				_, _ = writer.Write(message)
				_, _ = reader.Read(room)
			}
		})
	}
}
