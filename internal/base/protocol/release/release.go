// Package release says which build this program is, and which servers it can work with.
package release

import (
	"runtime/debug"
	"sync"
)

// Protocol numbers all that servers say to each other: the membership feed,
// Raft's entries, the chains' messages and the copies. Servers whose numbers
// differ refuse each other. So raising it stops whole clusters: a new form
// takes a new Level instead. Servers that name no number count as 1.
const Protocol = 3

// Name returns the module's version, which the go command derives from the tag or the commit.
var Name = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
})
