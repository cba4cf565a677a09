//go:build faults

package fault

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// randomWord is the address at which a socket filter reads a random number.
const randomWord = 0xfffff000 + 56

// dropPackets has the kernel drop a share of what arrives for c, before TCP sees it.
func dropPackets(c net.Conn, share float64) error {
	raw, err := c.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomWord},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	// A socket that has been closed needs no filter.
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	return err
}
