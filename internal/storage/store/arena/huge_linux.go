package arena

import "golang.org/x/sys/unix"

// preferHugePages is only advice: a kernel that declines it is slower, not wrong.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// makeResident changes no content, so the memory may be in use. It too is only advice.
func makeResident(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

func avoidHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) }

const canReturn = true

// returnPages loses the content.
func returnPages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }
