package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn"
)

// The copy of a partition brings the effects of expiring IDs that the shard may not know. It leaves a stand-in for each ID,
// so that none runs again. That is a tombstone which counts only where the shard has no verdict, and whose bytes end with the ID's time.

var errCopied = declined((&wire.Outcome{
	Status:  wire.TooOld,
	Message: "this ID had an outcome before its partition was copied from a backup, and never runs again",
}).Append(nil))

// StandIn returns the row for an expiring ID.
func StandIn(partition, id []byte, window time.Duration) txn.Write {
	verdict := appendUvarints(bytes.Clone(tombstoneVerdict), uint64(ids.TimeOf(id)))
	return txn.Write{Key: standInName(partition, id), Value: wire.Value{Kind: wire.Bytes, Bytes: verdict, Deadline: wire.Deadline(tombstoneEnd(id, window))}}
}

// IsStandIn reports whether the row of a named ID with this value is one.
func IsStandIn(v *wire.Value) bool { return IsTombstone(v) && len(v.Bytes) > len(tombstoneVerdict) }

func standInName(partition, id []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("copied ID"), partition), id...)))[:]
}

func timeOfStandIn(v *wire.Value) ids.Millis {
	return decodeMillis(new(wire.NewDecoder(v.Bytes[len(tombstoneVerdict):])))
}

var errStandInAhead = errors.New("the copy has an expiring ID that is more than a minute ahead of the shard's time; check the clocks, or wait")

// isStandInAhead reports whether the fence of a step would leave the earliest call short of the ID, so that no call looked for the row.
func (x *execution) isStandInAhead(row txn.Write) bool {
	return IsStandIn(&row.Value) && timeOfStandIn(&row.Value) >= x.shardTime()+mostAhead
}

// mayHaveStandIn spares most calls a read, as mayBeUndone does.
func (m *meta) mayHaveStandIn(r *request) bool {
	return len(r.Name) == 0 && ids.TimeOf(r.Expiring[:]) < m.earliest
}

func (v *view) wantStandIn(r *request) {
	if v.shard.overlay.meta.mayHaveStandIn(r) {
		v.want(spaceNamed, standInName(r.Partition, r.Expiring[:]), true)
	}
}

// checkStandIn is for a request whose ID has no verdict.
func (x *execution) checkStandIn(r *request) error {
	if !x.overlay.meta.mayHaveStandIn(r) {
		return nil
	}
	var row wire.Value
	if err := x.view.get(new(x.view.partition.Key(spaceNamed, standInName(r.Partition, r.Expiring[:]))), true, &row); err != nil || !IsStandIn(&row) {
		return err
	}
	return errCopied
}

// passStandIn goes with the end of a row. The window's edge stands still while a shard is idle, so the ID would outlast its stand-in.
func (x *execution) passStandIn(row *wire.Value) {
	if !IsStandIn(row) {
		return
	}
	horizon, at := x.overlay.meta.horizon, timeOfStandIn(row)
	if horizon.Edge <= at {
		horizon.Edge = at + 1
		x.logAs(&newHorizon{horizon}, 0)
	}
}
