package bulk

import (
	"encoding/binary"
	"errors"
	"io"
	"time"
)

// A sound source that serves many copies sends each more slowly than a broken link would. So a copy
// travels in pieces, and each says how long the source has held it back. The rest of the wait is the link's.

const (
	// A piece begins with its length and those microseconds, in four bytes each.
	pieceHead = 8
	// leastRate is the bytes a second that a link must carry, unless its source has been given up lately.
	leastRate = 1 << 20
)

var errTrickles = errors.New("the copy only trickles")

// pieceWriter makes a piece of each write.
type pieceWriter struct {
	to      io.Writer
	wroteAt time.Time
}

func inPieces(to io.Writer) *pieceWriter { return &pieceWriter{to, time.Now()} }

func (w *pieceWriter) Write(p []byte) (int, error) {
	defer func() { w.wroteAt = time.Now() }()
	held := min(time.Since(w.wroteAt), time.Hour).Microseconds()
	head := binary.BigEndian.AppendUint32(make([]byte, 0, pieceHead), uint32(len(p)))
	if _, err := w.to.Write(binary.BigEndian.AppendUint32(head, uint32(held))); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

// gauge judges the link of one copy, over all its connections.
type gauge struct {
	// The link may fall behind rate by patience, or by the copy's worth if that is more.
	rate     int64
	patience time.Duration

	began time.Time
	lag   time.Duration
	// worth is the time that the copy has spent well, and that another source would need again.
	worth time.Duration
}

func newGauge(patience time.Duration, l lenience) *gauge {
	return &gauge{rate: leastRate / int64(l*l), patience: patience, began: time.Now()}
}

// note takes the time that the link needed for so many bytes. One long wait is a stall, of the link or of this process, and no trickle.
func (g *gauge) note(took time.Duration, bytes int) {
	due := time.Duration(bytes) * time.Second / time.Duration(g.rate)
	g.lag = max(g.lag+min(took-due, g.patience/2), 0)
	g.worth = time.Since(g.began) - g.lag
}

func (g *gauge) trickles() bool { return g.lag > max(g.patience, g.worth) }

// pieceReader returns the content of the pieces, and fails if they only trickle.
type pieceReader struct {
	io.ReadCloser
	gauge *gauge
	// left is what has yet to be read of the present piece.
	left int
}

func (r *pieceReader) Read(p []byte) (n int, err error) {
	if r.gauge.trickles() {
		return 0, errTrickles
	}
	began, held := time.Now(), time.Duration(0)
	if r.left == 0 {
		var head [pieceHead]byte
		if _, err := io.ReadFull(r.ReadCloser, head[:]); err != nil {
			return 0, err
		}
		r.left, held = int(binary.BigEndian.Uint32(head[:])), time.Duration(binary.BigEndian.Uint32(head[4:]))*time.Microsecond
	}
	if r.left > 0 {
		n, err = r.ReadCloser.Read(p[:min(len(p), r.left)])
	}
	// An answer of unknown length is read a whole piece at a time, so a trickle can end as a silence that has brought bytes.
	if err == nil || n > 0 {
		r.gauge.note(time.Since(began)-held, n)
	}
	if r.left -= n; err == io.EOF && r.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
