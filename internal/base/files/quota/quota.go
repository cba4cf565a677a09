// Package quota divides the files that the system lets a process have open.
//
// A failure to open a file of the log or of a database stops a node. So what its
// databases hold for good is set aside first, and all that callers can make it
// open has a share of the rest. Over a quarter of that rest has no taker, and
// stays free for the log, for new tables and for the process's own connections.
package quota

import (
	"sync"
	"sync/atomic"
)

// Files is a number of open files.
type Files int

// limit is the process's, which Go has raised as far as it may.
var limit = sync.OnceValue(func() Files {
	const enough = 1 << 20
	return Files(min(systemLimit(), enough))
})

var setAside atomic.Int64

// SetAside takes files out of all shares, until release is called.
func SetAside(f Files) (release func()) {
	setAside.Add(int64(f))
	return sync.OnceFunc(func() { setAside.Add(-int64(f)) })
}

// OpenFiles returns how many there are to share. It leaves a crowded node enough to be asked what is wrong.
func OpenFiles() Files { return max(limit()-Files(setAside.Load()), limit()/8) }

// Connections is how many may be open to the process's port.
func (f Files) Connections() int { return int(f) / 2 }

// Tables is how many of the databases' tables may be open for reading.
func (f Files) Tables() int { return int(f) / 8 }

const mostScans = 64

// Scans is how many checkpoints may be read at once. Each is a database.
func (f Files) Scans() int { return min(max(int(f)/128, 1), mostScans) }

// Ports is how many ports for datagrams a process's clients may have.
func (f Files) Ports() int { return int(f) / 32 }

// Questions is how many connections to other processes one request may cause.
func (f Files) Questions() int { return max(int(f)/16, 1) }
