package store

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/overlay"
)

// A range of fewer keys is cheaper to sum again than to watch.
const leastWatchedKeys = 100

// seesApplied reports whether the call sees a guard's range just as the applied state has it.
func (v *view) seesApplied(guard *wire.Op) bool {
	return !v.uncommitted || !overlay.TouchesRange(v.pendingChanges(), guard.Key, guard.Value)
}

// holdsWhenApplied reports whether op is a range guard that is known to hold in the applied state.
func (v *view) holdsWhenApplied(op *wire.Op) bool {
	return op.Code == wire.OpRangeIs && v.shard.digests.Holds(v.partition.Name, op, v.operations, v.overdue())
}

// Recall implements txn.RangeMemory.
func (v *view) Recall(guard *wire.Op) (holds bool, _ error) {
	if v.mustGiveWay() {
		return false, errInTheWay
	}
	if v.hasDoneASlice() {
		return false, errPaused
	}
	if holds = v.holdsWhenApplied(guard) && v.seesApplied(guard); holds {
		v.endSetUp()
	} else if v.mustGiveUp() {
		return false, errBusy
	}
	return holds, nil
}

// Remember implements txn.RangeMemory.
func (v *view) Remember(guard *wire.Op, keys int, first wire.Deadline) {
	if v.progress.Done() < v.call.gaveWayAt {
		v.call.headway -= keys + 1
	} else {
		v.call.headway += keys + 1
	}
	if keys >= leastWatchedKeys && v.seesApplied(guard) {
		v.shard.digests.Add(v.partition.Name, guard, keys, first, v.operations)
		// Poll keeps the shard to its budget.
		v.shard.Wake()
	}
}
