package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// resendSooner is for connections whose other end does the same, since that also makes it acknowledge sooner.
// Kernels before 6.15 lack the option.
func resendSooner(conn net.Conn) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resendAfter.Microseconds()))
	})
}

// CountPackets returns zeros where the system does not tell.
func CountPackets(conn net.Conn) (p Packets) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = Packets{Sent: int64(info.Data_segs_out), Lost: int64(info.Total_retrans) - int64(info.Dsack_dups)}
		}
	})
	return p
}
