package promises

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// A link is one direction between two processes.
type link struct{ from, to *process }

func (l link) String() string { return l.from.Name + ">" + l.to.Name }

// A cut is a set of links that carry nothing until healed is closed.
type cut struct {
	links  map[link]bool
	healed chan struct{}
	held   atomic.Int64 // streams that it has stopped
}

// A network is a proxy in front of each process, at the address that the process advertises.
// Bytes on a cut link are held and arrive late, as TCP's do. Clients are never cut off.
type network struct {
	processes []*process
	pid       func(*process) int
	cut       atomic.Pointer[cut]

	mu      sync.Mutex
	owners  map[string]*process
	scanned time.Time // when the reading of owners began
}

// serve forwards the listener's connections to p, until it is closed.
func (n *network) serve(listener net.Listener, p *process) {
	for {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		go n.forward(front, p)
	}
}

func (n *network) forward(front net.Conn, to *process) {
	defer front.Close()
	accepted := time.Now()
	back, err := net.Dial("tcp", to.Address)
	if err != nil {
		return
	}
	defer back.Close()
	// Finding the caller is costly, and matters only during a cut.
	from := sync.OnceValue(func() *process { return n.caller(front, accepted) })
	var group sync.WaitGroup
	group.Go(func() { n.copy(back, front, func() link { return link{from(), to} }) })
	n.copy(front, back, func() link { return link{to, from()} })
	group.Wait()
}

// copy passes on a stream and then its end, each only while the link is whole.
func (n *network) copy(to, from net.Conn, path func() link) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, readErr := from.Read(buffer)
		if c := n.cut.Load(); c != nil && c.links[path()] {
			c.held.Add(1)
			<-c.healed
		}
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// caller returns the process that made a connection to a proxy, or nil for a client.
func (n *network) caller(front net.Conn, accepted time.Time) *process {
	socket := fmt.Sprintf("socket:[%d]", inodeOf(front.RemoteAddr().(*net.TCPAddr), front.LocalAddr().(*net.TCPAddr)))
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.scanned.Before(accepted) {
		time.Sleep(time.Until(n.scanned.Add(50 * time.Millisecond))) // so that one scan serves many
		n.scanned = time.Now()
		n.owners = n.fileOwners()
	}
	return n.owners[socket]
}

// fileOwners lists the processes' open files. All loopback connections have the same
// source address, so only Linux's /proc tells who made one. A socket that closes meanwhile
// is left out, and so is any on another system: a cut then holds nothing, which fails the run.
func (n *network) fileOwners() map[string]*process {
	owners := map[string]*process{}
	for _, p := range n.processes {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid(p)))
		for _, file := range files {
			target, _ := os.Readlink(file)
			owners[target] = p
		}
	}
	return owners
}
