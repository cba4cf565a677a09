package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/wake"
)

// polledSocket is a socket that a pool watches, in the place of Go's poller.
type polledSocket struct {
	// file keeps the descriptor open for as long as a call uses it.
	file    *os.File
	raw     syscall.RawConn
	unwatch func()

	room     wake.Flag
	closed   chan struct{}
	close    func() error
	deadline atomic.Pointer[time.Time] // of writes
}

// poll hands the socket to pool, which wakes reader when bytes arrive or the socket is closed.
// No read or write may be under way. If it fails, nothing has changed.
func (s *socket) poll(pool *rounds.Pool, reader *rounds.Job) (err error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	// Go's poller watches a descriptor until that is closed, so the pool gets a second one.
	var fd int
	if failed := s.raw.Control(func(first uintptr) { fd, err = unix.FcntlInt(first, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil || err != nil {
		return errors.Join(failed, err)
	}
	p := &polledSocket{room: wake.New(), closed: make(chan struct{})}
	p.deadline.Store(new(time.Time))
	p.unwatch, err = pool.Watch(fd, func(readable, ended bool) {
		if ended {
			s.ended.Store(true)
		}
		if s.writing.Load() {
			p.room.Raise()
		}
		if readable {
			reader.Wake()
		}
	})
	if err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	// NewFile gives Go's poller only a descriptor that does not block. Neither call can fail on an open one.
	_ = unix.SetNonblock(fd, false)
	p.file = os.NewFile(uintptr(fd), "socket")
	_ = unix.SetNonblock(fd, true)
	p.raw, _ = p.file.SyscallConn()
	p.close = sync.OnceValue(func() error {
		defer reader.Wake()
		p.unwatch()
		close(p.closed)
		return p.file.Close()
	})
	s.polled.Store(p)
	s.use(fd)
	_ = s.TCPConn.Close()
	return nil
}

func (s *socket) rawConn() syscall.RawConn {
	if p := s.polled.Load(); p != nil {
		return p.raw
	}
	return s.raw
}

func (s *socket) SyscallConn() (syscall.RawConn, error) { return s.rawConn(), nil }

func (s *socket) Close() error {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.use(-1)
	if p := s.polled.Load(); p != nil {
		return p.close()
	}
	return s.TCPConn.Close()
}

// TryRead is for a polled socket. The pool tells only of new bytes, so a read that may have left some calls again.
func (s *socket) TryRead(b []byte, again func()) (int, error) {
	c := call{buffer: b}
	n, err := s.endRead(&c, s.try(unix.SYS_RECVFROM, &c))
	if n == len(b) || n > 0 && s.ended.Load() {
		again()
	}
	return n, err
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	if p := s.polled.Load(); p != nil {
		p.deadline.Store(&t)
		return nil
	}
	return s.TCPConn.SetWriteDeadline(t)
}

// Write on a polled socket keeps to the deadline that was set before it began.
func (s *socket) Write(b []byte) (written int, _ error) {
	defer func() { carried.Add(uint64(written)) }()
	p := s.polled.Load()
	if p == nil {
		return s.TCPConn.Write(b)
	}
	s.writing.Store(true)
	defer s.writing.Store(false)
	var expired <-chan time.Time
	if deadline := *p.deadline.Load(); !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	for {
		n, err := p.file.Write(b[written:])
		if written += n; !errors.Is(err, syscall.EAGAIN) {
			return written, err
		}
		select {
		case <-p.room:
		case <-p.closed:
			return written, net.ErrClosed
		case <-expired:
			return written, os.ErrDeadlineExceeded
		}
	}
}
