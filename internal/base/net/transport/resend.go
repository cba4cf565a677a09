package transport

import (
	"context"
	"net"
	"syscall"
	"time"
)

// resendAfter is the least time after which TCP sends a lost packet again. The system's 200 ms are as long as a
// failure may take to find. Kernels refuse less than two of their ticks, of which the longest are 10 ms.
const resendAfter = 20 * time.Millisecond

// patientResendAfter leaves an acknowledgement the system's usual 40 ms to find a packet.
const patientResendAfter = 50 * time.Millisecond

// tuneStream shortens TCP's own waits, where the system allows it. A stream works without.
func tuneStream(conn net.Conn) { setResend(conn, resendAfter) }

// SetPatient lengthens those waits again, or ends that. The other end should do the same.
func SetPatient(conn net.Conn, patient bool) {
	if patient {
		setResend(conn, patientResendAfter)
	} else {
		tuneStream(conn)
	}
}

// Packets counts what a connection has sent.
type Packets struct {
	// Lost counts those that were sent again, and then did not arrive twice. It can fall.
	Sent, Lost int64
}

// Queueing returns how much longer than the quickest a round trip now takes, on the connection of the request that ctx belongs to.
// It is zero where the system does not tell.
func Queueing(ctx context.Context) time.Duration {
	if conn, ok := servedOf(ctx); ok {
		return queueing(conn.place)
	}
	return 0
}

// control runs f on the socket under conn, if there is one that is open.
func control(conn net.Conn, f func(fd int)) {
	if c, ok := layer[syscall.Conn](conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
