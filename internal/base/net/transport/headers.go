package transport

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"time"
)

const (
	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	// A frame of HTTP/2 starts with three bytes of length, its type, its flags and its stream.
	http2FrameStart = 9
	// These types of frame carry headers, and endHeaders is the flag of the last.
	headersFrame, continuationFrame = 0x1, 0x9
	endHeaders                      = 0x4
)

// served is a connection as the HTTP server sees it: above TLS or checked records. It bounds the time and the
// memory of headers that have not come whole. net/http shows them to nobody, and has no limit on their time in HTTP/2.
type served struct {
	net.Conn
	place    *accepted
	listener *listener
	from     string
	// The first read sets stream, and tlsState if both sides speak TLS. early was read to find out, and comes first.
	stream   io.ReadWriter
	tlsState *tls.ConnectionState
	early    []byte
	// refusal is why the first read has failed.
	refusal error

	// preface is how many of the first bytes were those of HTTP/2, or -1 once one was not.
	preface int
	frames  http2Frames
	// begun says that the last read has completed a request's headers in HTTP/2.
	begun bool
	// heading says that headers are awaited or incomplete. So many of their bytes have come, and hold so much memory.
	heading       bool
	arrived, held int
	// due is when they must have come in HTTP/2, and deadline is what the connection has been told of that.
	due, deadline time.Time
}

func (c *served) NetConn() net.Conn { return c.Conn }

// CloseWrite lets the server's last answer arrive although the request has not been read.
func (c *served) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *served) isHTTP2() bool { return c.preface == len(http2Preface) }

func (c *served) Write(p []byte) (int, error) {
	if c.stream == nil {
		return 0, net.ErrClosed
	}
	return c.stream.Write(p)
}

func (c *served) Read(p []byte) (int, error) {
	if c.stream == nil {
		// The server reads again after an error. The rest of a handshake must not pass for a request without TLS.
		if c.refusal == nil {
			c.refusal = c.open()
		}
		if c.refusal != nil {
			return 0, c.refusal
		}
	}
	if c.begun {
		// The request's handler runs first, or a burst that will be turned away would fill all its windows before that.
		c.begun = false
		runtime.Gosched()
	}
	if !c.due.Equal(c.deadline) {
		c.deadline = c.due
		_ = c.SetReadDeadline(c.due) // the read reports a closed connection
	}
	n, err := c.readStream(p)
	if rest := c.skipPreface(p[:n]); c.isHTTP2() {
		c.followFrames(rest)
	}
	if c.heading && !c.charge(n) {
		_ = c.place.Close()
		return 0, errNoRoom
	}
	return n, err
}

func (c *served) open() error {
	if conn, secure := c.Conn.(*tls.Conn); secure {
		return c.greet(conn)
	}
	return c.hearOffer()
}

func (c *served) readStream(p []byte) (int, error) {
	if len(c.early) == 0 {
		return c.stream.Read(p)
	}
	n := copy(p, c.early)
	c.early = c.early[n:]
	return n, nil
}

// withoutHeaders returns the connection for a use in which no more headers come.
func (c *served) withoutHeaders() net.Conn {
	if checked, ok := c.stream.(*checkedConn); ok {
		return checked
	}
	return c.Conn
}

func (c *served) followFrames(p []byte) {
	for len(p) > 0 {
		var ended bool
		if p, ended = c.frames.skip(p); ended {
			c.begun = true
			c.endHeaders()
		}
	}
	// The first headers are due from the start.
	if c.heading = c.frames.inHeaders(); !c.heading && c.frames.sawHeaders {
		c.endHeaders()
	} else if c.due.IsZero() {
		c.due = time.Now().Add(c.listener.greeting)
	}
}

func (c *served) skipPreface(p []byte) []byte {
	for ; len(p) > 0 && c.preface >= 0 && !c.isHTTP2(); p = p[1:] {
		if c.preface++; p[0] != http2Preface[c.preface-1] {
			c.preface = -1
		}
	}
	return p
}

// charge finds memory for n more bytes of headers.
func (c *served) charge(n int) bool {
	c.arrived += n
	more := max(c.arrived-usualHeaders, 0)*headerGrowth - c.held
	if more > 0 && !c.place.hold(more, forRequests) {
		return false
	}
	c.held += more
	return true
}

func (c *served) endHeaders() {
	c.place.release(c.held)
	c.arrived, c.held, c.due = 0, 0, time.Time{}
}

// noteState tells a connection in HTTP/1.1 when headers are awaited. No read is under way then.
func noteState(conn net.Conn, state http.ConnState) {
	if c, ok := conn.(*served); ok && (state == http.StateIdle || state == http.StateActive) && !c.isHTTP2() {
		c.heading = state == http.StateIdle
		c.endHeaders()
	}
}

// http2Frames follows the bounds of a caller's frames.
type http2Frames struct {
	// start has the first got bytes of a frame. Once those are complete, left are still to come.
	start     [http2FrameStart]byte
	got, left int
	// open says that headers have begun and not ended, and sawHeaders that any have ended.
	open, sawHeaders bool
}

// inHeaders also holds for a frame that has not shown what it is.
func (f *http2Frames) inHeaders() bool { return f.open || f.got > 0 && f.got < http2FrameStart }

// skip takes bytes up to the end of a frame, and reports whether headers have ended with them.
func (f *http2Frames) skip(p []byte) (rest []byte, ended bool) {
	if f.got < http2FrameStart {
		n := copy(f.start[f.got:], p)
		if f.got, p = f.got+n, p[n:]; f.got < http2FrameStart {
			return p, false
		}
		f.left = int(f.start[0])<<16 | int(f.start[1])<<8 | int(f.start[2])
		f.open = f.open || f.start[3] == headersFrame
	}
	n := min(f.left, len(p))
	if f.left -= n; f.left > 0 {
		return nil, false
	}
	f.got = 0
	if kind, flags := f.start[3], f.start[4]; (kind == headersFrame || kind == continuationFrame) && flags&endHeaders != 0 {
		f.open, f.sawHeaders, ended = false, true, true
	}
	return p[n:], ended
}
