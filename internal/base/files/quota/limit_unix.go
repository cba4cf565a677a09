//go:build unix

package quota

import "syscall"

func systemLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for wrong arguments
	return uint64(limit.Cur)                             //nolint:unconvert // it is signed on some systems
}
