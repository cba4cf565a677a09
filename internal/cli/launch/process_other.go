//go:build !linux

package launch

import "syscall"

// Only Linux can kill a child when its parent is killed. Elsewhere a child stays
// in the launcher's process group, so that it at least ends with the terminal.
func childAttributes() *syscall.SysProcAttr { return nil }
