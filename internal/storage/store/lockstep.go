package store

import (
	"encoding/json"
	"errors"
	"slices"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

// A partition is replaced in a serving shard by a chain of LockSteps. No call sees the partition in between. The changes
// are ordinary ones, so the feed has them, and they take new versions.
//
// Each step names the state that it follows, and the head logs it only in that state. So one that comes late or twice does
// nothing, and what a command has learnt under its lock is still true when its next step takes effect.

var (
	// ErrOvertaken says that the partition's lock is not the one that a step follows.
	ErrOvertaken = errors.New("another command has taken or ended the partition's lock, or a recovery has lost a step under it")
	// ErrLocksChanged says that the command must look at the Locks again.
	ErrLocksChanged = errors.New("the shard's locks have changed since the command looked at them")
)

// LockAct says what a LockStep does. The numbers are stored.
type LockAct byte

// The acts.
const (
	// TakeLock closes the partition, or takes its lock over.
	TakeLock LockAct = iota + 1
	// CallOff makes sure that a TakeLock with the same Seen takes no effect afterwards.
	CallOff
	// WriteLocked makes changes, once the commits that were under way have settled. With none it only waits for those.
	WriteLocked
	// OpenRestored ends the lock of a partition that is whole.
	OpenRestored
	// GiveUpLock ends a lock after any number of steps. Unless the partition is Intact, all its keys are deleted first.
	GiveUpLock
)

// LockStep is the record that takes a partition's lock, changes the partition under it, or ends it.
type LockStep struct {
	Act LockAct
	// Lock is as the step leaves it, or would if it did not end it.
	Lock
	// Seen is the version of the Locks on which a TakeLock rests.
	Seen wire.Version
	// Foreign is the last version that the partition had in another cluster.
	Foreign wire.Version
	// IDs are rows among the named IDs, with their verdicts as bytes, or missing. Each leaves the fence of a forgotten ID.
	IDs []txn.Write
	// Receipt is logged with an OpenRestored, as that of a Rewrite.
	Receipt []byte
	Effects
}

// DeleteAll returns the effects that leave a partition with no keys.
func DeleteAll(partition []byte) Effects {
	return Effects{Partition: partition, Prefixes: [][]byte{nil}}
}

func (*LockStep) kind() recordKind { return kindLockStep }

func (s *LockStep) grows() bool   { return len(s.IDs)+len(s.Writes) > 0 }
func (s *LockStep) changes() bool { return s.grows() || len(s.Prefixes) > 0 }

func (s *LockStep) append(payload []byte) []byte {
	payload = appendUvarints(s.Lock.append(append(payload, byte(s.Act))), uint64(s.Seen), uint64(s.Foreign))
	return s.Effects.append(wire.AppendBytes(appendIDRows(payload, s.IDs), s.Receipt))
}

func (s *LockStep) decode(body *wire.Decoder) {
	*s = LockStep{Act: LockAct(body.Byte()), Lock: decodeLock(body), Seen: wire.Version(body.Uvarint()), Foreign: wire.Version(body.Uvarint())}
	s.IDs, s.Receipt = decodeIDRows(body), body.Bytes()
	if s.Effects.decode(body); !s.valid() || !validIDRows(s.Partition, s.IDs) {
		body.Fail()
	}
}

func (s *LockStep) valid() bool {
	return s.Act >= TakeLock && s.Act <= GiveUpLock && s.Foreign <= cluster.LastInherited && (!s.changes() || s.Act == WriteLocked && s.Content != Intact)
}

func appendIDRows(payload []byte, ids []txn.Write) []byte {
	payload = appendUvarints(payload, uint64(len(ids)))
	for i := range ids {
		payload = ids[i].Value.Append(wire.AppendBytes(payload, ids[i].Key))
	}
	return payload
}

func decodeIDRows(body *wire.Decoder) (ids []txn.Write) {
	for n := body.Uvarint(); n > 0 && body.Err() == nil; n-- {
		id := txn.Write{Key: body.Bytes()}
		id.Value.Decode(body)
		ids = append(ids, id)
	}
	return ids
}

func validIDRows(partition []byte, ids []txn.Write) bool {
	return !slices.ContainsFunc(ids, func(id txn.Write) bool { return !(&namedID{partition, id.Key, id.Value}).valid() })
}

func (s *LockStep) apply(r *entryReader) {
	history := &r.meta.locks
	if s.Act != WriteLocked {
		history.changed = r.version
	}
	switch s.Act {
	case CallOff:
		// It leaves an empty shard fit for a restore.
		return
	case TakeLock, WriteLocked:
		r.setLock(s.Partition, firstLockTicket, s.Lock.append(nil))
	case OpenRestored:
		history.opened = append(slices.Clone(history.opened[max(len(history.opened)+1-mostOpened, 0):]), s.Owner)
		r.setLock(s.Partition, 0, nil)
	case GiveUpLock:
		r.setLock(s.Partition, 0, nil)
	}
	s.Effects.apply(r)
	for _, id := range s.IDs {
		(&namedID{s.Partition, id.Key, id.Value}).apply(r)
		r.meta.copied = max(r.meta.copied, copiedIn(&id.Value))
	}
}

// cause shows consumers the changes of keys, and the end of a restore that has made some.
func (s *LockStep) cause() changes.Cause {
	if s.Act == OpenRestored || s.Act == GiveUpLock && s.Content != Intact || len(s.Prefixes)+len(s.Writes) > 0 {
		return changes.Restored
	}
	return changes.Internal
}

func (x *execution) admitLockStep(s *LockStep) (done bool, _ error) {
	state, pending := &x.overlay.meta, x.newestPending()
	if s.Act == OpenRestored && slices.Contains(state.locks.opened, s.Owner) {
		return true, nil
	} else if err := x.checkOwner(state, s.Partition); err != nil {
		return false, err
	} else if !x.MayExecute() {
		return false, errBusy
	}
	var lock Lock
	held := pending.Lock(s.Partition)
	if held != nil {
		lock = lockOf(held)
	}
	own := held != nil && lock.Owner == s.Owner
	// Locks may have come and gone while the partition was on another shard.
	since := wire.Version(x.ownersIn(state).At(cluster.HashOfBytes(s.Partition)).Since)
	late := s.Seen < max(state.locks.changed, since)
	switch {
	case s.Act == CallOff:
		return late, nil
	case s.Act == TakeLock && own:
		return true, nil
	case s.Act == TakeLock && (late || s.Content != lock.Content):
		return false, ErrLocksChanged
	case s.Act == TakeLock:
		return false, x.checkStepWritable(s, lock)
	case !own:
		return false, ErrOvertaken
	case s.Act == GiveUpLock && s.Content != lock.Content:
		return false, ErrLocksChanged
	case s.Act == GiveUpLock && s.Content == Intact:
		// It changes no key, so nothing need stop it.
		return false, nil
	case s.Act == WriteLocked && s.Steps <= lock.Steps:
		return true, nil
	case s.Act != GiveUpLock && (s.Steps != lock.Steps+1 || s.Content < lock.Content):
		return false, ErrOvertaken
	case pending.HeldByCalls(s.Partition):
		return false, errHeld
	}
	return false, x.checkStepWritable(s, lock)
}

// checkStepWritable lets a full disk stop a restore from beginning and from growing, but not from ending or freeing space.
func (x *execution) checkStepWritable(s *LockStep, before Lock) error {
	switch {
	case x.overlay.meta.origin.Frozen:
		return restriction(cluster.Frozen)
	case x.now.Shortage.State >= cluster.DiskFull && (s.grows() || before.Content == Intact):
		return x.shortage()
	}
	return nil
}

// logPrelude logs what goes with the step, before it in the same entry. It returns what is left of the step.
func (x *execution) logPrelude(s *LockStep) *LockStep {
	if s.Foreign > 0 && uint64(x.nextVersion()) < cluster.LeastHop(uint64(s.Foreign)) {
		x.raiseVersions(cluster.Hop(uint64(s.Foreign), x.random()))
	}
	for i, id := range s.IDs {
		// One fence is enough to have the shard look for tombstones: see mayBeUndone.
		if i == 0 || !IsTombstone(&id.Value) {
			x.fenceID(s.Partition, id.Key, 0, true)
		}
	}
	switch {
	case s.Act == OpenRestored && len(s.Receipt) > 0:
		x.logReceipt(s, s.Receipt)
		return &LockStep{Act: s.Act, Lock: s.Lock, Effects: s.Effects}
	case s.Act == GiveUpLock && s.Content != Intact:
		x.log(&LockStep{Act: WriteLocked, Lock: s.Lock, Effects: DeleteAll(s.Partition)})
		if s.Content == Torn {
			x.logReceipt(s, changes.Receipt{Unlisted: true}.Encode())
		}
	}
	return s
}

// logReceipt dates one that has no version. Only a command that reads its own steps in the archive knows theirs.
func (x *execution) logReceipt(s *LockStep, encoded []byte) {
	var r changes.Receipt
	if json.Unmarshal(encoded, &r) == nil && r.Version == 0 {
		r.Time, r.Version = int64(x.shardTime()), x.overlay.meta.version
		encoded = r.Encode()
	}
	x.log(&Rewrite{Receipt: encoded, Effects: s.Effects})
}
