package transport

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/memory/ledger"
)

// withDeadlines fails each read of a request's body, and each piece of a response, that takes longer than limit.
// A handler may be silent for as long as it likes. One that sets a deadline through http.ResponseController,
// even the zero one, has that direction to itself from then on, and one that takes over the connection has both.
func withDeadlines(limit time.Duration, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d := &deadlines{ResponseWriter: w, control: http.NewResponseController(w), limit: limit, multiplexed: r.ProtoMajor > 1}
		if r.ContentLength != 0 {
			if !d.multiplexed {
				// The server itself reads what the handler leaves of the body, before it answers.
				_ = d.control.SetReadDeadline(time.Now().Add(limit))
			}
			copied := *r
			r, copied.Body = &copied, &timedBody{ReadCloser: r.Body, deadlines: d}
		}
		h.ServeHTTP(d, r)
		if !d.ownWrites.Load() {
			// The server still writes what is buffered.
			_ = d.control.SetWriteDeadline(time.Now().Add(limit))
		}
	})
}

// deadlines ignores the errors of setting one, since that fails only on a connection that is closed already.
type deadlines struct {
	http.ResponseWriter
	control *http.ResponseController
	limit   time.Duration
	// multiplexed says that a deadline which passes ends the request even if nothing waits, as in HTTP/2.
	multiplexed         bool
	ownReads, ownWrites atomic.Bool
}

func (d *deadlines) Unwrap() http.ResponseWriter { return d.ResponseWriter }

func (d *deadlines) SetReadDeadline(t time.Time) error {
	d.ownReads.Store(true)
	return d.control.SetReadDeadline(t)
}

func (d *deadlines) SetWriteDeadline(t time.Time) error {
	d.ownWrites.Store(true)
	return d.control.SetWriteDeadline(t)
}

func (d *deadlines) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	d.ownWrites.Store(true)
	conn, buffered, err := d.control.Hijack()
	if c, ok := conn.(*served); ok {
		c.forgetCertificates()
		conn = c.withoutHeaders()
	}
	return conn, buffered, err
}

// timed runs one read or write, unless own is set under the deadline that set gives.
func (d *deadlines) timed(own *atomic.Bool, set func(time.Time) error, transfer func()) {
	if !own.Load() {
		_ = set(time.Now().Add(d.limit))
	}
	if transfer(); d.multiplexed && !own.Load() {
		_ = set(time.Time{})
	}
}

func (d *deadlines) Write(p []byte) (written int, err error) {
	for first := true; first || written < len(p) && err == nil; first = false {
		var n int
		d.timed(&d.ownWrites, d.control.SetWriteDeadline, func() { n, err = d.ResponseWriter.Write(p[written:min(written+ledger.Piece, len(p))]) })
		written += n
	}
	return written, err
}

func (d *deadlines) FlushError() (err error) {
	d.timed(&d.ownWrites, d.control.SetWriteDeadline, func() { err = d.control.Flush() })
	return err
}

func (d *deadlines) Flush() { _ = d.FlushError() }

type timedBody struct {
	io.ReadCloser
	deadlines *deadlines
	// After the body the server watches the connection, and would take a deadline for the caller's leaving.
	ended error
}

func (b *timedBody) Read(p []byte) (n int, _ error) {
	if d := b.deadlines; b.ended == nil {
		d.timed(&d.ownReads, d.control.SetReadDeadline, func() { n, b.ended = b.ReadCloser.Read(p) })
	}
	return n, b.ended
}

// HangUp closes the connection of the request that ctx belongs to, with all its other requests.
// In HTTP/2 nothing else ends a write to a caller that has stopped reading its socket.
func HangUp(ctx context.Context) {
	if c, ok := servedOf(ctx); ok {
		_ = c.place.Close()
	}
}
