//go:build faults

package fault

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLostPacketsAreResent(t *testing.T) {
	dialer, server := pair(t)
	resent := func() (count uint32) {
		raw, err := dialer.(*conn).Conn.(*net.TCPConn).SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			must(t, err)
			count = info.Total_retrans
		}))
		return count
	}
	Set(Switches{Self: "dialer", Loss: 0.1, LossPeers: Peers{"dialer"}})
	for sent := 0; resent() < 3; sent++ {
		if sent == 1000 {
			t.Fatal("no packet was lost")
		}
		send(t, dialer, "again")
		expect(t, server, "again")
	}
}
