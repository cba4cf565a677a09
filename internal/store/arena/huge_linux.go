package arena

import "golang.org/x/sys/unix"

// preferHugePages is only advice: a kernel that declines it is slower, not wrong.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
