package transport

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
)

// maxSealed is the most that is put into records before the socket has taken any of it.
const maxSealed = 128 << 10

// stream is a connection after its upgrade. It can be read and written without waiting, as a socket can.
// All records of a write go to the socket together.
type stream struct {
	// Conn is TLS or a checkedConn, over records. If the caller has offered neither, it is under itself, and records is nil.
	net.Conn
	records *recordConn
	under   net.Conn
	// early was read along with the upgrade, and comes first.
	early []byte
	// place is nil unless the connection came through a port.
	place *accepted
	// granted is for Granted.
	granted http.Header

	writing sync.Mutex
	// unsent is what the socket has not taken of a TryWrite's records. It stands for the first
	// owed bytes of the next writes, which so stay in their writer's backlog.
	unsent []byte
	owed   int
	// failure ends all writing, since a record may be torn.
	failure error
}

// newStream does not keep the reader, whose buffer would be much of an idle connection's memory.
func newStream(conn net.Conn, upgrade *bufio.Reader) *stream {
	early, _ := upgrade.Peek(upgrade.Buffered()) // those bytes are there
	s := &stream{Conn: conn, under: conn, early: bytes.Clone(early)}
	if dialed, ok := conn.(*dialedTLS); ok {
		// The server has accepted the certificate.
		s.Conn = dialed.Conn
	}
	if records, ok := layer[*recordConn](conn); ok {
		records.upgrade()
		s.records, s.under = records, records.Conn
	}
	return s
}

// HasUnread reports whether bytes have come for a stream from Dial, and only wait for its reader. It is false where that is not known.
func HasUnread(conn net.Conn) bool {
	if s, ok := conn.(*stream); ok {
		direct, ok := s.under.(*socket)
		return ok && direct.hasUnread()
	}
	return false
}

func (s *stream) NetConn() net.Conn { return s.under }

// Close does not say goodbye in TLS, which could wait for seconds on a peer that reads nothing.
func (s *stream) Close() error { return s.under.Close() }

func (s *stream) Read(p []byte) (int, error) {
	if len(s.early) == 0 {
		return s.Conn.Read(p)
	}
	n := copy(p, s.early)
	s.early = s.early[n:]
	return n, nil
}

func (s *stream) TryRead(p []byte, again func()) (n int, err error) {
	if len(s.early) > 0 {
		again()
		return s.Read(p)
	}
	if s.records == nil {
		return s.under.(tryReader).TryRead(p, again)
	}
	s.records.again, s.records.drained = again, false
	for n < len(p) && err == nil {
		var got int
		got, err = s.Conn.Read(p[n:])
		n += got
	}
	if s.records.again = nil; err == nil {
		again()
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return n, err
}

func (s *stream) TryWrite(p []byte) (n int) {
	if s.records == nil {
		return TryWrite(s.under, p)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	for n < len(p) && s.owed == 0 && s.failure == nil {
		piece := p[n:min(n+maxSealed, len(p))]
		s.failure = s.seal(piece, func(records []byte) error {
			if taken := TryWrite(s.records.direct, records); taken < len(records) {
				s.unsent = bytes.Clone(records[taken:])
				s.owed = min(len(s.unsent), len(piece))
			}
			n += len(piece) - s.owed
			return nil
		})
	}
	return n
}

func (s *stream) Write(p []byte) (n int, _ error) {
	if s.records == nil {
		return s.under.Write(p)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	for n < len(p) && s.failure == nil {
		size := min(len(p)-n, maxSealed)
		if s.owed > 0 {
			size = min(size, s.owed)
			s.failure = s.sendOwed(size)
		} else {
			s.failure = s.seal(p[n:n+size], s.send)
		}
		if s.failure == nil {
			n += size
		}
	}
	return n, s.failure
}

func (s *stream) sendOwed(size int) error {
	s.owed -= size
	records := s.unsent[:len(s.unsent)-s.owed]
	if s.unsent = s.unsent[len(records):]; s.owed == 0 {
		s.unsent = nil
	}
	return s.send(records)
}

func (s *stream) send(records []byte) error {
	_, err := s.under.Write(records)
	return err
}

// seal makes records of p, which is not empty, and lends them to send.
func (s *stream) seal(p []byte, send func(records []byte) error) error {
	s.records.gather(true)
	_, err := s.Conn.Write(p)
	records := s.records.take()
	if err != nil {
		return err
	}
	defer records.drop()
	return send(records.bytes)
}
