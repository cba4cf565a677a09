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
	// open is read-locked during a call with fd, which is -1 once the socket is closed.
	open sync.RWMutex
	fd   int
	// These two are for a socket that a pool watches. ended says that no more bytes will arrive, and writing that Write may wait for room.
	ended, writing atomic.Bool

	*net.TCPConn
	raw syscall.RawConn
	// polled is set once a pool watches the socket, under changing. TCPConn is closed then.
	polled   atomic.Pointer[polledSocket]
	changing sync.Mutex

	// above has the layers to which a Read returns.
	above prefetch.Set

	reading sync.Mutex
	read    call
	// runRead is bound once, so that a Read allocates nothing.
	runRead func(fd uintptr) (done bool)
}

// call is one system call's buffer and result.
type call struct {
	buffer []byte
	n      int
	errno  syscall.Errno
}

// run takes SYS_RECVFROM or SYS_SENDTO, which pass by the checks that the kernel makes for a file.
func (c *call) run(trap, fd uintptr) {
	for c.errno = syscall.EINTR; c.errno == syscall.EINTR; {
		var n uintptr
		n, _, c.errno = syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		c.n = max(int(n), 0)
	}
	carried.Add(uint64(c.n))
}

func newSocket(conn *net.TCPConn) *socket {
	s := &socket{TCPConn: conn, fd: -1}
	s.raw, _ = conn.SyscallConn()                          // it fails only for a nil connection
	_ = s.raw.Control(func(fd uintptr) { s.fd = int(fd) }) // a closed one has none
	s.runRead = func(fd uintptr) bool {
		s.above.Read()
		s.read.run(unix.SYS_RECVFROM, fd)
		return s.read.errno != syscall.EAGAIN
	}
	return s
}

// try makes a call, unless the socket is closed.
func (s *socket) try(trap uintptr, c *call) error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	c.run(trap, uintptr(s.fd))
	return nil
}

// use replaces the descriptor. No call has the old one afterwards.
func (s *socket) use(fd int) {
	s.open.Lock()
	defer s.open.Unlock()
	s.fd = fd
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	s.read = call{buffer: p}
	return s.endRead(&s.read, s.raw.Read(s.runRead))
}

func (s *socket) readFor(stream net.Conn) { s.above = readingLayers(stream) }

func (s *socket) endRead(c *call, err error) (int, error) {
	switch c.buffer = nil; {
	case err != nil:
		// Callers know a read's errors by this name.
		if op, ok := err.(*net.OpError); ok { //nolint:errorlint // it is not wrapped
			op.Op = "read"
		}
		return 0, err
	case c.errno == syscall.EAGAIN:
		return 0, nil
	case c.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", c.errno)}
	case c.n == 0:
		return 0, io.EOF
	}
	return c.n, nil
}

// hasUnread reports whether bytes have arrived that nobody has read.
func (s *socket) hasUnread() bool {
	var unread int
	_ = s.rawConn().Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // a closed socket has none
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
	c := call{buffer: p}
	_ = s.try(unix.SYS_SENDTO, &c) // a closed socket takes nothing
	return c.n
}
