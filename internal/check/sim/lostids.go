package sim

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
)

// lostIDs is what forced recoveries let a shard leave open. It is one for all shards, since it moves with their ranges.
type lostIDs struct {
	// lostBefore is the latest time at which a head has learnt of a loss.
	lostBefore int64
}

// noteLoss follows a head whose history has yet to record a loss.
func (d *database) noteLoss(before *state, lostIn cluster.Era) {
	if lostIn != 0 && lostIn != before.lostIn {
		d.lostBefore = max(d.lostBefore, d.latestClock())
	}
}

// checkMayBeLost holds that answer to the calls that may be from before a loss, and follows the outcome that a resolve leaves.
func (d *database) checkMayBeLost(x *execution, a *attempt, now *store.Now) {
	r, live := a.request, x.after.verdict(a.id)
	began := func(r *wire.Request) int64 {
		if len(r.Name) == 0 {
			return r.Expiring.Millis()
		}
		return callerOf(r).began
	}
	unsure := func(r *wire.Request) bool { return began(r) < d.lostBefore+ids.MaxAhead.Milliseconds() }
	var sound bool
	switch {
	case live != nil:
		sound = (live.call.Kind == wire.KindResolve || live.outcome.Status == wire.TooOld) && (unsure(r) || unsure(live.call))
	case r.Kind == wire.KindResolve:
		left := x.after.write(a.id, r, now, freedom{expired: len(r.Name) == 0})
		sound = unsure(r) && (left.Status == wire.TooOld || left.Reason == wire.ReasonCancelled)
	default:
		sound = (r.Spans || r.Kind == wire.KindUpdate) && began(r) < d.lostBefore
	}
	if !sound || d.lostBefore == 0 {
		d.failf("%v says in %v that request %d of shard %d may be lost, and no loss explains that", d.peer, now.At, a.id, d.shard.id)
	}
}
