// Package quota divides the files that the system lets a process have open.
//
// A failure to open a file of the log or of a database stops a node. So what its
// databases hold for good is set aside first, and all that callers can make it
// open has a share of the rest. Over a quarter of that rest has no taker, and
// stays free for the log, for new tables and for the process's own connections.
//
// Only clients come in thousands. So where the limit is high, a crowd of them borrows from that rest, and all shares shrink.
package quota

import (
	"sync"
	"sync/atomic"
	"syscall"
)

// Files is a number of open files.
type Files int

// limit is the process's, which Go has raised as far as it may.
var limit = sync.OnceValue(func() Files {
	const enough = 1 << 20
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for wrong arguments
	return Files(min(limit.Cur, enough))
})

var setAside atomic.Int64

// SetAside takes files out of all shares, until release is called.
func SetAside(f Files) (release func()) {
	setAside.Add(int64(f))
	return sync.OnceFunc(func() { setAside.Add(-int64(f)) })
}

// OpenFiles returns how many there are to share. It leaves a crowded node enough to be asked what is wrong.
func OpenFiles() Files { return unlent() - Files(Clients.Lent()) }

func unlent() Files { return max(limit()-Files(setAside.Load()), limit()/8) }

// Crowd counts clients' connections, which have half of Connections and may borrow more. A nil one borrows nothing.
type Crowd struct{ count atomic.Int64 }

// Clients are the process's.
var Clients = new(Crowd)

// Add counts so many more.
func (c *Crowd) Add(connections int) {
	if c != nil {
		c.count.Add(int64(connections))
	}
}

// Lent is how many of them are beyond their share. Each that is takes a quarter of a place from that share too.
func (c *Crowd) Lent() int {
	if c == nil {
		return 0
	}
	return min(max((4*int(c.count.Load())-int(unlent())+2)/3, 0), lendable())
}

// Extra is how many places they can have beyond their present share.
func (c *Crowd) Extra() int {
	if c == nil {
		return 0
	}
	lent := c.Lent()
	return lent + (lendable()-lent)*3/4
}

// lendable leaves files free even beside all the tables of the time before, which close only when another opens.
func lendable() int { return int(max(unlent()-max(unlent()*2/7, 4096), 0)) }

// Connections is how many may be open to the process's port.
func (f Files) Connections() int { return int(f) / 2 }

// Tables is how many of the databases' tables may be open for reading.
func (f Files) Tables() int { return int(f) / 8 }

// Scans is how many checkpoints may be read at once. Each is a database.
func (f Files) Scans() int { return min(max(int(f)/128, 1), 64) }

// Questions is how many connections to other processes one request may cause.
func (f Files) Questions() int { return max(int(f)/16, 1) }
