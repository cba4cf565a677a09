package datagram

import (
	"crypto/fips140"
	"errors"
	"math"
	"net/netip"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// supported is false where the standard library refuses nonces that it has not drawn itself.
var supported = !fips140.Enforced()

// udp is a socket that never blocks, so its calls do not tell the scheduler.
type udp struct {
	// open is read-locked during a call with fd, which is -1 once the socket is closed.
	open sync.RWMutex
	fd   int
	// six says that its addresses are those of IPv6.
	six  bool
	port uint16
	// room is how many bytes the kernel lets wait for it.
	room int
}

// openUDP binds a socket that never fragments a datagram.
// An unspecified address of IPv6 takes IPv4 too. Sockets that are shared divide a port's senders among them.
func openUDP(at netip.AddrPort, room int, shared bool) (*udp, error) {
	u := &udp{six: !at.Addr().Is4()}
	family, name := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: int(at.Port()), Addr: at.Addr().As16()})
	if !u.six {
		family, name = unix.AF_INET, &unix.SockaddrInet4{Port: int(at.Port()), Addr: at.Addr().As4()}
	}
	var err error
	if u.fd, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, err
	}
	set := func(level, option, value int) { err = errors.Join(err, unix.SetsockoptInt(u.fd, level, option, value)) }
	set(unix.SOL_SOCKET, unix.SO_RCVBUF, room/2)
	set(unix.SOL_SOCKET, unix.SO_SNDBUF, room/2)
	set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
	if u.six {
		set(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_DO)
		set(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	if shared {
		set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	if err == nil {
		err = unix.Bind(u.fd, name)
	}
	if err == nil {
		name, err = unix.Getsockname(u.fd)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(u.fd))
	}
	switch name := name.(type) {
	case *unix.SockaddrInet4:
		u.port = uint16(name.Port)
	case *unix.SockaddrInet6:
		u.port = uint16(name.Port)
	}
	u.room, _ = unix.GetsockoptInt(u.fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // the socket is open
	return u, nil
}

// filter has the kernel drop the datagrams that do not start with mark. So junk takes none of the socket's room, and no time of the process.
func (u *udp) filter(mark uint32) {
	const udpHeader = 8
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: udpHeader},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: mark, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	// Without it the junk fails its check later.
	_ = unix.SetsockoptSockFprog(u.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func (u *udp) close() {
	u.open.Lock()
	defer u.open.Unlock()
	_ = unix.Close(u.fd) // it has nothing to write back
	u.fd = -1
}

// hasUnread reports whether a datagram waits.
func (u *udp) hasUnread() bool {
	u.open.RLock()
	defer u.open.RUnlock()
	size, _ := unix.IoctlGetInt(u.fd, unix.SIOCINQ) // a closed socket has none
	return size > 0
}

// follow calls read in a goroutine whenever datagrams have come, until stop. read must take them all.
// Go's poller would also wake a thread for each datagram that is sent, so it gets an epoll that hears only of arrivals.
func (u *udp) follow(read func()) (stop func(), _ error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, u.fd, &unix.EpollEvent{Events: unix.EPOLLIN}), unix.SetNonblock(epoll, true)); err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	file := os.NewFile(uintptr(epoll), "datagrams")
	raw, _ := file.SyscallConn() // it fails only for a nil file
	go func() { _ = raw.Read(func(uintptr) bool { read(); return false }) }()
	return func() { _ = file.Close() }, nil
}

// name has room for an address of either family.
type name unix.RawSockaddrInet6

// set returns the length, which is zero if the socket cannot send there.
func (n *name) set(a *address, six bool) uint32 {
	port := *(*uint16)(unsafe.Pointer(&a.port))
	if six {
		*n = name{Family: unix.AF_INET6, Port: port, Addr: a.ip}
		return unix.SizeofSockaddrInet6
	}
	if !a.addr().Is4() {
		return 0
	}
	*(*unix.RawSockaddrInet4)(unsafe.Pointer(n)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: [4]byte(a.ip[12:])}
	return unix.SizeofSockaddrInet4
}

func (n *name) address() address {
	a := address{n.Addr, *(*[2]byte)(unsafe.Pointer(&n.Port))}
	if n.Family == unix.AF_INET {
		a.ip = [16]byte{10: 0xff, 11: 0xff}
		copy(a.ip[12:], (*unix.RawSockaddrInet4)(unsafe.Pointer(n)).Addr[:])
	}
	return a
}

// sendTo reports whether the kernel has taken the datagram.
func (u *udp) sendTo(datagram []byte, to *address) bool {
	var n name
	size := n.set(to, u.six)
	u.open.RLock()
	defer u.open.RUnlock()
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(u.fd), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)), 0, uintptr(unsafe.Pointer(&n)), uintptr(size))
	return errno == 0
}

// message is the kernel's mmsghdr.
type message struct {
	header unix.Msghdr
	length uint32
}

// source is a control message that names a datagram's source address, in either family.
type source struct {
	header unix.Cmsghdr
	info   [24]byte
}

func (s *source) set(ip *[16]byte, six bool) (size int) {
	if s.info = [24]byte{}; six {
		s.header.Level, s.header.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo
		copy(s.info[:], ip[:])
	} else {
		s.header.Level, s.header.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		copy(s.info[4:], ip[12:])
	}
	s.header.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

// batch is the datagrams of one system call. It is used either to receive or to send, and must not be copied.
type batch struct {
	count    int
	messages [batchSize]message
	parts    [batchSize]unix.Iovec
	names    [batchSize]name
	sources  [batchSize]source
	// Those that are sent lie close together, up to used.
	used int
	room [batchSize * stride]byte
}

// stride is an odd number of cache lines, so that the datagrams' starts do not compete for a few places in the caches.
const stride = 21 * 64

func (b *batch) point(i, start, size int, nameSize uint32) {
	b.parts[i].Base = &b.room[start]
	b.parts[i].SetLen(size)
	b.messages[i].header = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&b.names[i])), Namelen: nameSize, Iov: &b.parts[i], Iovlen: 1}
}

func (b *batch) call(trap uintptr, u *udp, first, count int) (done int, _ unix.Errno) {
	u.open.RLock()
	defer u.open.RUnlock()
	n, _, errno := unix.RawSyscall6(trap, uintptr(u.fd), uintptr(unsafe.Pointer(&b.messages[first])), uintptr(count), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// empty readies the batch to receive.
func (b *batch) empty() {
	if b.parts[0].Base == nil {
		b.count = batchSize
	}
	for i := range b.count {
		b.point(i, i*stride, maxDatagram, unix.SizeofSockaddrInet6)
	}
	b.count = 0
}

// receive adds to a batch that is not full. If it is not full afterwards, the socket has no more.
func (b *batch) receive(u *udp) {
	n, _ := b.call(unix.SYS_RECVMMSG, u, b.count, batchSize-b.count)
	b.count += n
}

// datagram returns one that has come. One that was too long has been cut, and fails its check.
func (b *batch) datagram(i int) []byte { return b.room[i*stride:][:b.messages[i].length] }

func (b *batch) sender(i int) address { return b.names[i].address() }

// next is the place for the datagram that add takes. The batch must not be full.
func (b *batch) next() []byte { return b.room[b.used : b.used : b.used+maxDatagram] }

// add takes what has been appended to next. from may be nil.
func (b *batch) add(u *udp, datagram []byte, to *address, from *[16]byte) {
	i := b.count
	if b.point(i, b.used, len(datagram), b.names[i].set(to, u.six)); from != nil {
		b.messages[i].header.Control = (*byte)(unsafe.Pointer(&b.sources[i]))
		b.messages[i].header.SetControllen(b.sources[i].set(from, u.six))
	}
	b.count, b.used = i+1, b.used+len(datagram)
}

// send empties the batch, and calls refused with the place of each datagram that the kernel has not taken.
func (b *batch) send(u *udp, refused func(i int)) {
	for i, full := 0, false; i < b.count; {
		done := 0
		if !full {
			var errno unix.Errno
			done, errno = b.call(unix.SYS_SENDMMSG, u, i, b.count-i)
			full = errno == unix.EAGAIN
		}
		if i += done; done == 0 {
			refused(i)
			i++
		}
	}
	b.count, b.used = 0, 0
}
