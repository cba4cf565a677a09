//go:build unix

package fault

import "syscall"

// Signal tells a process to read its control file again. It is one that does
// nothing by default, so it cannot kill a process that is still starting.
const Signal = syscall.SIGWINCH
