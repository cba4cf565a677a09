// Package quota divides the files that the system lets a process have open.
//
// A failure to open a file of the log or of a database stops a node. So all that
// callers can make it open has a fixed share, and the three eighths that no
// share covers stay free for those files and for the process's own connections.
package quota

import "syscall"

// Files is a limit on open files.
type Files int

// OpenFiles returns the process's limit, which Go has raised as far as it may.
func OpenFiles() Files {
	const enough = 1 << 20
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for wrong arguments
	return Files(min(limit.Cur, enough))
}

// Connections is how many may be open to the process's port.
func (f Files) Connections() int { return min(int(f)/2, 32768) }

// Tables is how many of the databases' files each of a node's two caches may keep open.
func (f Files) Tables() int { return int(f) / 16 }

// Scans is how many checkpoints may be read at once. Each has about eight files open.
func (f Files) Scans() int { return min(max(int(f)/128, 1), 64) }

// Questions is how many connections to other processes one request may cause.
func (f Files) Questions() int { return int(f) / 16 }
