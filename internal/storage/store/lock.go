package store

import (
	"bytes"
	"encoding/json"
	"slices"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// lockedOut is the restriction of a partition that has a lock.
const lockedOut restriction = "partition"

// Locks is as of the last entry applied.
func (s *Shard) Locks() record.Locks {
	locks := record.Locks{Version: s.applied.Version, Ranges: s.applied.Ranges}
	for held := range s.pending.Locks {
		locks.Closed = append(locks.Closed, record.Closed{Partition: bytes.Clone(held.Partition), Lock: record.LockOf(held)})
	}
	return locks
}

// checkLock lets only the Commits through that end a partition's older holds. An expiry finds each key held.
func (s *Shard) checkLock(r *request, call *Call, read bool) error {
	var lock *cross.Hold
	if read {
		lock = s.pending.Lock(r.Partition)
	} else {
		lock = s.newestPending().Lock(r.Partition)
	}
	if lock == nil || s.servesCheck(r) || call.isInternal() && !(call.isErrand() && call.turn.Errand.Verb == cross.Prepare) {
		return nil
	}
	return lockedOut
}

func (x *recordExecution) admitLockStep(s *record.LockStep) (done bool, _ error) {
	state, pending := &x.overlay.Meta, x.newestPending()
	if s.Act == record.OpenRestored && slices.Contains(state.Locks.Opened, s.Owner) {
		return true, nil
	} else if err := x.checkOwner(state, s.Partition); err != nil {
		return false, err
	} else if !x.MayExecute() {
		return false, errBusy
	}
	var lock record.Lock
	held := pending.Lock(s.Partition)
	if held != nil {
		lock = record.LockOf(held)
	}
	own := held != nil && lock.Owner == s.Owner
	// Locks may have come and gone while the partition was on another shard.
	since := wire.Version(x.ownersIn(state).At(cluster.HashOfBytes(s.Partition)).Since)
	late := s.Seen < max(state.Locks.Changed, since)
	switch {
	case s.Act == record.CallOff:
		return late, nil
	case s.Act == record.TakeLock && own:
		return true, nil
	case s.Act == record.TakeLock && (late || s.Content != lock.Content):
		return false, record.ErrLocksChanged
	case s.Act == record.TakeLock:
		return false, x.checkStepWritable(s, lock)
	case !own:
		return false, record.ErrOvertaken
	case s.Act == record.GiveUpLock && s.Content != lock.Content:
		return false, record.ErrLocksChanged
	case s.Act == record.GiveUpLock && s.Content == record.Intact:
		// It changes no key, so nothing need stop it.
		return false, nil
	case s.Act == record.WriteLocked && s.Steps <= lock.Steps:
		return true, nil
	case s.Act != record.GiveUpLock && (s.Steps != lock.Steps+1 || s.Content < lock.Content):
		return false, record.ErrOvertaken
	case pending.HeldByCalls(s.Partition):
		return false, errHeld
	}
	return false, x.checkStepWritable(s, lock)
}

// checkStepWritable lets a full disk stop a restore from beginning and from growing, but not from ending or freeing space.
func (x *recordExecution) checkStepWritable(s *record.LockStep, before record.Lock) error {
	switch {
	case x.overlay.Meta.Origin.Frozen:
		return restriction(cluster.Frozen)
	case x.now.Shortage.State >= cluster.DiskFull && (s.Grows() || before.Content == record.Intact):
		return x.shortage()
	}
	return nil
}

// logPrelude logs what goes with the step, before it in the same entry. It returns what is left of the step.
func (x *recordExecution) logPrelude(s *record.LockStep) *record.LockStep {
	if s.Foreign > 0 && uint64(x.nextVersion()) < cluster.LeastHop(uint64(s.Foreign)) {
		x.raiseVersions(cluster.Hop(uint64(s.Foreign), x.random()))
	}
	for i, id := range s.IDs {
		// One fence is enough to have the shard look for tombstones: see mayBeUndone.
		if i == 0 || !record.IsTombstone(&id.Value) {
			x.log(record.RemnantRow(s.Partition, id.Key, ids.Remnant{Fence: x.fenceAll(0).Fence, Until: ids.Never}))
		}
	}
	switch {
	case s.Act == record.OpenRestored && len(s.Receipt) > 0:
		x.logReceipt(s, s.Receipt)
		return &record.LockStep{Act: s.Act, Lock: s.Lock, Effects: s.Effects}
	case s.Act == record.GiveUpLock && s.Content != record.Intact:
		x.log(&record.LockStep{Act: record.WriteLocked, Lock: s.Lock, Effects: record.DeleteAll(s.Partition)})
		if s.Content == record.Torn {
			x.logReceipt(s, changes.Receipt{Unlisted: true}.Encode())
		}
	}
	return s
}

// logReceipt dates one that has no version. Only a command that reads its own steps in the archive knows theirs.
func (x *recordExecution) logReceipt(s *record.LockStep, encoded []byte) {
	var r changes.Receipt
	if json.Unmarshal(encoded, &r) == nil && r.Version == 0 {
		r.Time, r.Version = int64(x.shardTime()), x.overlay.Meta.Version
		encoded = r.Encode()
	}
	x.log(&record.Rewrite{Receipt: encoded, Effects: s.Effects})
}
