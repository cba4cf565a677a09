package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// congestionControl is Linux's usual one. Some systems default to BBR, which every 10 s allows only four
// packets in flight for 200 ms, however small they are. A stream sends one in each round.
const congestionControl = "cubic"

// tuneStream shortens TCP's own waits, where the system allows it. A stream works without.
func tuneStream(conn net.Conn) {
	control(conn, func(fd int) {
		// The other end does the same, which also makes it acknowledge sooner. Kernels before 6.15 lack the option.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resendAfter.Microseconds()))
	})
}

// shareFairly is for every connection, since one with BBR can starve the others on its path.
func shareFairly(conn net.Conn) {
	control(conn, func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl) })
}

func queueing(conn net.Conn) (delay time.Duration) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > info.Min_rtt {
			delay = time.Duration(info.Rtt-info.Min_rtt) * time.Microsecond
		}
	})
	return delay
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
