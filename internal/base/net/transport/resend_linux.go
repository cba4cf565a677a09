package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// congestionControls are those that slow down only for losses, best first. Some systems default to BBR, which every
// 10 s allows only four packets in flight for 200 ms, however small they are. A stream sends one in each round.
// On such a system CUBIC takes a privilege. Every process may have Reno, which CUBIC follows anyway on short paths.
var congestionControls = []string{"cubic", "reno"}

// setResend also bounds how long an acknowledgement waits. Kernels before 6.15 lack the option.
func setResend(conn net.Conn, after time.Duration) {
	setOption(conn, unix.TCP_RTO_MIN_US, int(after.Microseconds()))
}

// shareFairly is for every connection, since one with BBR can starve the others on its path.
func shareFairly(conn net.Conn) {
	control(conn, func(fd int) {
		for _, name := range congestionControls {
			if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
				return
			}
		}
	})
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

// DelayAck lets the acknowledgement of the next bytes wait for a write. TCP forgets that once one has waited in vain.
func DelayAck(conn net.Conn) { setOption(conn, unix.TCP_QUICKACK, 0) }

// Ack sends an acknowledgement that waits, and ends DelayAck.
func Ack(conn net.Conn) { setOption(conn, unix.TCP_QUICKACK, 1) }

func setOption(conn net.Conn, option, value int) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value) })
}
