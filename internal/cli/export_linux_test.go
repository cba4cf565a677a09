package cli

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// forbidLinks makes hard links fail as on exFAT, for the calling goroutine alone. Its thread ends with it.
func forbidLinks() error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_LINKAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	if err := os.Link("", ""); !errors.Is(err, unix.EPERM) {
		return errors.Join(errors.New("the filter has not refused a link"), err)
	}
	return nil
}

func TestAnExportNeedsNoHardLinks(t *testing.T) {
	tried := make(chan error)
	go func() { tried <- forbidLinks() }()
	if err := <-tried; err != nil {
		t.Skip("this system cannot filter a thread's calls:", err)
	}
	raceExports(t, func() {
		if err := forbidLinks(); err != nil {
			t.Error(err)
		}
	})
}
