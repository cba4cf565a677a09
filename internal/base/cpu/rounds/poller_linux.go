package rounds

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/spin"
)

// poller has the idle loops wait for one descriptor in Go's poller. If the sockets
// were in that themselves, each of their packets would wake a thread.
type poller struct {
	// idle holds the bell, the clock, and sockets, which holds the watched sockets.
	idle, sockets, bell, clock int
	// seated is for the loops that wait in the kernel. It holds their own bell, and can hold sockets too.
	seated, seatedBell int
	// These say which of the two hear the sockets. The pool's lock guards them.
	idleHeeds, seatedHeeds heeding
	// file owns idle.
	file *os.File
	raw  syscall.RawConn

	mu       spin.Mutex
	watchers []watcher // by socket; nil once closed
	census   census
	events   [256]unix.EpollEvent
}

type watcher struct {
	changed func(readable, ended bool)
	// countedIn belongs to the census.
	countedIn int
}

func newPoller() (*poller, error) {
	p := &poller{watchers: []watcher{}, idleHeeds: heeding{heeds: true, holds: true}}
	var errs [12]error
	p.idle, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.sockets, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.bell, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.clock, errs[3] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	errs[4] = unix.EpollCtl(p.idle, unix.EPOLL_CTL_ADD, p.bell, edge(called))
	errs[5] = unix.EpollCtl(p.idle, unix.EPOLL_CTL_ADD, p.clock, edge(ticked))
	errs[6] = unix.EpollCtl(p.idle, unix.EPOLL_CTL_ADD, p.sockets, edge(heard))
	errs[7] = unix.SetNonblock(p.idle, true)
	p.file = os.NewFile(uintptr(p.idle), "rounds")
	p.raw, errs[8] = p.file.SyscallConn()
	p.seated, errs[9] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.seatedBell, errs[10] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	errs[11] = unix.EpollCtl(p.seated, unix.EPOLL_CTL_ADD, p.seatedBell, edge(called))
	if err := errors.Join(errs[:]...); err != nil {
		p.close()
		return nil, fmt.Errorf("set up the node's loops: %w", err)
	}
	return p, nil
}

// edge asks for an event at each change, so the bell and the clock need never be read.
func edge(why cause) *unix.EpollEvent {
	return &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(why)}
}

func (p *poller) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers = nil
	_ = p.file.Close()
	for _, fd := range []int{p.sockets, p.bell, p.clock, p.seated, p.seatedBell} {
		_ = unix.Close(fd)
	}
}

// must is for calls that fail only on a descriptor that is not open.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("rounds: %w", err))
	}
}

func mustSucceed(errno unix.Errno) {
	if errno != 0 {
		must(errno)
	}
}

// ready takes an epoll's events. It cannot block, and so does not tell the scheduler.
func ready(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	mustSucceed(errno)
	return events[:n]
}

func (p *poller) wait() (why cause) {
	must(p.raw.Read(func(uintptr) bool {
		var events [3]unix.EpollEvent
		why = causeOf(ready(p.idle, events[:]))
		return why != 0
	}))
	return why
}

// nap is wait for a seated loop. It has no cause once the time is over, or after a signal.
func (p *poller) nap(longest time.Duration) cause {
	var events [2]unix.EpollEvent
	timeout := unix.NsecToTimespec(int64(max(longest, 0)))
	n, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.seated),
		uintptr(unsafe.Pointer(&events)), uintptr(len(events)), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	if errno == unix.EINTR {
		return 0
	}
	mustSucceed(errno)
	return causeOf(events[:n])
}

// glance is a nap of no time.
func (p *poller) glance() cause {
	var events [2]unix.EpollEvent
	return causeOf(ready(p.seated, events[:]))
}

// canNap is false before Linux 5.11, and under a filter that does not know the call.
var canNap = sync.OnceValue(func() bool {
	_, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, ^uintptr(0), 0, 0, 0, 0, 0)
	return errno == unix.EINVAL || errno == unix.EBADF
})

func causeOf(events []unix.EpollEvent) (why cause) {
	for _, e := range events {
		why |= cause(e.Fd)
	}
	return why
}

func (p *poller) call()  { strike(p.bell) }
func (p *poller) nudge() { strike(p.seatedBell) }

func strike(bell int) {
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(bell), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	mustSucceed(errno)
}

// setClock replaces the time of the next tick.
func (p *poller) setClock(after time.Duration) {
	must(unix.TimerfdSettime(p.clock, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil))
}

// heeding is whether an epoll holds that of the sockets, and whether it hears it.
type heeding struct {
	holds, heeds bool
	deafSince    time.Time
}

// Each packet takes the lock of every epoll that holds the sockets, even a deaf one, on whichever core it arrives.
// But to take them in again the kernel visits them all. So an epoll lets go of them once it has been deaf for this long.
const longDeaf = 2 * time.Second

// heedSockets says whether bytes that arrive are to wake an idle loop, and whether a seated one.
func (p *poller) heedSockets(idle, seated bool, now time.Time) {
	p.heed(p.idle, &p.idleHeeds, idle, now)
	p.heed(p.seated, &p.seatedHeeds, seated, now)
}

func (p *poller) heed(epoll int, h *heeding, heed bool, now time.Time) {
	switch {
	case heed && !h.holds:
		// If the kernel lacks the memory, the clock begins a round, which tries again.
		if h.holds = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, p.sockets, edge(heard)) == nil; !h.holds {
			p.setClock(longestPeriod)
		}
		h.heeds = h.holds
	case heed && !h.heeds:
		must(unix.EpollCtl(epoll, unix.EPOLL_CTL_MOD, p.sockets, edge(heard)))
		h.heeds = true
	case !heed && h.heeds:
		must(unix.EpollCtl(epoll, unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{}))
		h.heeds, h.deafSince = false, now
	case !heed && h.holds && now.Sub(h.deafSince) >= longDeaf:
		must(unix.EpollCtl(epoll, unix.EPOLL_CTL_DEL, p.sockets, nil))
		h.holds = false
	}
}

func (p *poller) poll(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.census.advance(now)
	const end = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	for n := len(p.events); n == len(p.events); {
		events := ready(p.sockets, p.events[:])
		n = len(events)
		for _, e := range events {
			prefetch.Closure(p.watchers[e.Fd].changed)
		}
		for _, e := range events {
			w := &p.watchers[e.Fd]
			p.census.count(&w.countedIn)
			w.changed(e.Events&(unix.EPOLLIN|end) != 0, e.Events&end != 0)
		}
	}
}

func (p *poller) watch(fd int, room bool, changed func(readable, ended bool)) (stop func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watchers == nil {
		return nil, net.ErrClosed
	}
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	if room {
		event.Events |= unix.EPOLLOUT
	}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, event); err != nil {
		return nil, err
	}
	p.watchers = append(p.watchers, make([]watcher, max(fd+1-len(p.watchers), 0))...)
	p.watchers[fd] = watcher{changed: changed}
	return sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.watchers != nil {
			must(unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil))
			p.watchers[fd] = watcher{}
		}
	}), nil
}
