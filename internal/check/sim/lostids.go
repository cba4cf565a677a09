package sim

import (
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
)

// lostIDs is what forced recoveries let a resolve leave open. It is one for all shards, since it moves with their ranges.
type lostIDs struct {
	// pastLoss is when a call must have begun for no recovery to have lost its outcome.
	pastLoss int64
	// stoppedUntil is when a call must have begun not to be stopped by such a resolve, for each name's first request.
	stoppedUntil map[*wire.Request]int64
}

// noteLoss follows a head that has applied nothing since a forced recovery.
func (d *database) noteLoss(before *state, now *store.Now) {
	if before.issuer.Era < now.LostIn {
		d.pastLoss = max(d.pastLoss, d.latestClock()+ids.MaxAhead.Milliseconds())
	}
}

// resolvesLostID reports whether a request asks about a call that may be from before a loss.
func (d *database) resolvesLostID(r *wire.Request) bool {
	began := callerOf(r).began
	if len(r.Name) == 0 {
		began = r.Expiring.Millis()
	}
	return r.Kind == wire.KindResolve && began < d.pastLoss
}

// excusesByLoss reports whether a loss lets a call with a name be too old, and notes the calls that a resolve then stops. live may be nil.
func (d *database) excusesByLoss(a *attempt, live *verdict) bool {
	first, c := d.shard.request(a.id), callerOf(a.request)
	if live == nil && d.resolvesLostID(a.request) {
		if d.stoppedUntil == nil {
			d.stoppedUntil = map[*wire.Request]int64{}
		}
		d.stoppedUntil[first] = max(d.stoppedUntil[first], d.latestClock()+ids.MaxAhead.Milliseconds()+1)
	}
	if live != nil && c == callerOf(live.call) {
		return false
	}
	return c.began < d.stoppedUntil[first] || live != nil && live.call.Kind == wire.KindResolve && c != caller{} && c.began < d.pastLoss
}
