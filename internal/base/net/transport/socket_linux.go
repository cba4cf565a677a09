package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/cpu/prefetch"
)

// socket makes its reads and TryWrites without telling the scheduler, which is
// safe because none can block. Told of a system call, the runtime wakes its
// monitor, and gives the processor to another thread if the call takes 20 µs.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// polled is set once a pool watches the socket, under changing. TCPConn is closed then.
	polled   atomic.Pointer[polledSocket]
	changing sync.Mutex

	// above has the layers to which a Read returns.
	above prefetch.Set

	reading     sync.Mutex
	read, write call
	// These are bound once, so that a call allocates nothing.
	runRead  func(fd uintptr) (done bool)
	runWrite func(fd uintptr)
}

// call is one system call's buffer and result.
type call struct {
	buffer []byte
	n      int
	errno  syscall.Errno
}

func (c *call) run(trap, fd uintptr) {
	for c.errno = syscall.EINTR; c.errno == syscall.EINTR; {
		var n uintptr
		n, _, c.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)))
		c.n = max(int(n), 0)
	}
	carried.Add(uint64(c.n))
}

func newSocket(conn *net.TCPConn) *socket {
	s := &socket{TCPConn: conn}
	s.raw, _ = conn.SyscallConn() // it fails only for a nil connection
	s.runRead = func(fd uintptr) bool {
		s.above.Read()
		s.read.run(syscall.SYS_READ, fd)
		return s.read.errno != syscall.EAGAIN
	}
	s.runWrite = func(fd uintptr) { s.write.run(syscall.SYS_WRITE, fd) }
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	s.read = call{buffer: p}
	return s.endRead(s.raw.Read(s.runRead))
}

func (s *socket) readFor(stream net.Conn) { s.above = readingLayers(stream) }

func (s *socket) endRead(err error) (int, error) {
	switch s.read.buffer = nil; {
	case err != nil:
		// Callers know a read's errors by this name.
		if op, ok := err.(*net.OpError); ok { //nolint:errorlint // it is not wrapped
			op.Op = "read"
		}
		return 0, err
	case s.read.errno == syscall.EAGAIN:
		return 0, nil
	case s.read.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", s.read.errno)}
	case s.read.n == 0:
		return 0, io.EOF
	}
	return s.read.n, nil
}

// hasUnread reports whether bytes have arrived that nobody has read.
func (s *socket) hasUnread() bool {
	var unread int
	_ = s.raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // a closed socket has none
	return unread > 0
}

// peek returns up to n of those bytes, and leaves them unread.
func (s *socket) peek(n int) []byte {
	p := make([]byte, n)
	n = 0
	_ = s.raw.Control(func(fd uintptr) { n, _, _ = unix.Recvfrom(int(fd), p, unix.MSG_PEEK|unix.MSG_DONTWAIT) }) // a closed socket has none
	return p[:max(n, 0)]
}

// silence is the time since bytes last arrived, or since the connection was made.
func (s *socket) silence() time.Duration {
	return time.Duration(tcpInfo(s.raw).Last_data_recv) * time.Millisecond
}

// hasHungUp reports whether the other side has ended the connection.
func (s *socket) hasHungUp() bool { return tcpInfo(s.raw).State != unix.BPF_TCP_ESTABLISHED }

// queued is how many sockets wait to be accepted.
func queued(l *net.TCPListener) int {
	raw, _ := l.SyscallConn() // it fails only for a nil listener
	return int(tcpInfo(raw).Unacked)
}

// tcpInfo is zero for a closed socket.
func tcpInfo(raw syscall.RawConn) (info unix.TCPInfo) {
	_ = raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

func (s *socket) TryWrite(p []byte) int {
	s.write = call{buffer: p}
	_ = s.rawConn().Control(s.runWrite) // a closed socket takes nothing
	s.write.buffer = nil
	return s.write.n
}
