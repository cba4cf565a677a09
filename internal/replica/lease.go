package replica

import (
	"os"
	"time"
)

// useLeases is the variant in which a round of confirmations lets the tail read
// for leaseLength. It is for measuring only: no failover waits the lease out.
var useLeases = os.Getenv("TRIAL_LEASES") != ""

const leaseLength = 100 * time.Millisecond

type lease struct {
	renewing     bool
	asked, until time.Duration
}

// readByLease reports whether it has dealt with the queued reads.
func (r *replica) readByLease() bool {
	rs, now := &r.reads, r.set.now()
	if !useLeases || len(rs.confirming) > 0 || !r.chain.CurrentTail() {
		return false
	}
	if rs.lease.renewing && r.chain.Confirmed() >= rs.round {
		rs.lease = lease{until: rs.lease.asked + leaseLength}
	}
	if !rs.lease.renewing && now > rs.lease.until-leaseLength/2 {
		rs.lease.renewing, rs.lease.asked, rs.round = true, now, r.chain.Confirm()
	}
	if now >= rs.lease.until {
		return false
	}
	if rs.warmed = r.takeCalls(rs.warmed, &rs.queue, 1, maxBatch); len(rs.warmed) > 0 {
		rs.warmed = r.read(rs.warmed)
		r.inbox.wake()
	}
	return true
}
