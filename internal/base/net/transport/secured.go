package transport

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
)

// maxSealed is the most that is put into records before the socket has taken any of it.
const maxSealed = 128 << 10

// securedStream is a stream in TLS or in checked records that can be read and written without waiting, as a socket can.
// All records of a write go to the socket together.
type securedStream struct {
	// Conn is TLS or a checkedConn, over records.
	net.Conn
	records *recordConn

	writing sync.Mutex
	// unsent is what the socket has not taken of a TryWrite's records. It stands for the first
	// owed bytes of the next writes, which so stay in their writer's backlog.
	unsent []byte
	owed   int
	// failure ends all writing, since a record may be torn.
	failure error
}

// asStream returns conn itself unless it has records. Its handshake must be over.
func asStream(conn net.Conn) net.Conn {
	records, secured := layer[*recordConn](conn)
	if !secured {
		return conn
	}
	records.gather(false)
	return &securedStream{Conn: conn, records: records}
}

func (s *securedStream) NetConn() net.Conn { return s.records.Conn }

// Close does not say goodbye in TLS, which could wait for seconds on a peer that reads nothing.
func (s *securedStream) Close() error { return s.records.Close() }

func (s *securedStream) TryRead(p []byte, again func()) (n int, err error) {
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

func (s *securedStream) TryWrite(p []byte) (n int) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for n < len(p) && s.owed == 0 && s.failure == nil {
		piece := p[n:min(n+maxSealed, len(p))]
		s.failure = s.seal(piece, func(records []byte) error {
			if taken := TryWrite(s.records.Conn, records); taken < len(records) {
				s.unsent = bytes.Clone(records[taken:])
				s.owed = min(len(s.unsent), len(piece))
			}
			n += len(piece) - s.owed
			return nil
		})
	}
	return n
}

func (s *securedStream) Write(p []byte) (n int, _ error) {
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

func (s *securedStream) sendOwed(size int) error {
	s.owed -= size
	records := s.unsent[:len(s.unsent)-s.owed]
	if s.unsent = s.unsent[len(records):]; s.owed == 0 {
		s.unsent = nil
	}
	return s.send(records)
}

func (s *securedStream) send(records []byte) error {
	_, err := s.records.Conn.Write(records)
	return err
}

// seal makes records of p, which is not empty, and lends them to send.
func (s *securedStream) seal(p []byte, send func(records []byte) error) error {
	s.records.gather(true)
	_, err := s.Conn.Write(p)
	records := s.records.take()
	if err != nil {
		return err
	}
	defer records.drop()
	return send(records.bytes)
}
