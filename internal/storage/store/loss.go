package store

import (
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// A resolve names no guests, so no trace can tell it that its commit has run. A shard that may have lost
// commits therefore reports no cancellation for a call that may have begun before the loss. It still stops that call.

// newLoss is the record of a time before which the shard may have lost commits. It goes with the first issuer after the recovery.
type newLoss struct{ at ids.Millis }

func (*newLoss) kind() recordKind               { return kindLoss }
func (n *newLoss) append(payload []byte) []byte { return appendUvarints(payload, uint64(n.at)) }
func (n *newLoss) decode(body *wire.Decoder)    { n.at = decodeMillis(body) }
func (n *newLoss) apply(r *entryReader)         { r.meta.lost = max(r.meta.lost, n.at) }

var mayBeLost = wire.Outcome{
	Status:  wire.TooOld,
	Message: "a recovery may have lost this ID's outcome, while other partitions keep their parts; no call that has begun can still apply",
}

// lost includes a loss that is not logged yet.
func (x *execution) lost() ids.Millis {
	if x.issuer != nil && x.overlay.meta.issuer.Era < x.now.LostIn && x.header.level >= release.Level2 {
		return max(x.overlay.meta.lost, x.shardTime())
	}
	return x.overlay.meta.lost
}

// pastLoss returns when a call must have begun, by any clock that a shard accepts, for no recovery to have lost its outcome.
func (x *execution) pastLoss() ids.Millis {
	if lost := x.lost(); lost != 0 {
		return lost + mostAhead
	}
	return 0
}

// cancel is for a resolve whose ID has no outcome.
func (x *execution) cancel(r *request) {
	switch past, named := x.pastLoss(), len(r.Name) > 0; {
	case past != 0 && named && (r.undated() || ids.Millis(r.Began) < past):
		x.addMark(r, x.markOfAllBegun(r))
	case !named && ids.Millis(r.Expiring.Millis()) < past:
		x.record(r, &txn.Result{Outcome: wire.Outcome{Status: wire.TooOld}})
	default:
		x.record(r, &txn.Result{Outcome: wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}})
		return
	}
	x.reply = mayBeLost.Append(x.reply[:0])
}
