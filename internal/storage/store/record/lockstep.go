package record

import (
	"errors"
	"slices"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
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
	// Lost is as in Carried, for a copy that brings IDs.
	Lost ids.Millis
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

func (s *LockStep) rowsNeed() release.Level { return levelOfLoss(s.Lost) }

// Grows reports whether the step takes space on the disk.
func (s *LockStep) Grows() bool { return len(s.IDs)+len(s.Writes) > 0 }

func (s *LockStep) changes() bool { return s.Grows() || len(s.Prefixes) > 0 }

func (s *LockStep) append(payload []byte) []byte {
	payload = appendUvarints(s.Lock.Append(appendWithLoss(payload, byte(s.Act), s.Lost)), uint64(s.Seen), uint64(s.Foreign))
	return s.Effects.append(wire.AppendBytes(appendIDRows(payload, s.IDs), s.Receipt))
}

func (s *LockStep) decode(body *wire.Decoder) {
	act, lost := decodeWithLoss(body)
	*s = LockStep{Act: LockAct(act), Lost: lost, Lock: decodeLock(body), Seen: wire.Version(body.Uvarint()), Foreign: wire.Version(body.Uvarint())}
	s.IDs, s.Receipt = decodeIDRows(body), body.Bytes()
	if s.Effects.decode(body); !s.valid() || !validIDRows(s.Partition, s.IDs) {
		body.Fail()
	}
}

func (s *LockStep) valid() bool {
	return s.Act >= TakeLock && s.Act <= GiveUpLock && s.Foreign <= cluster.LastInherited && (!s.changes() || s.Act == WriteLocked && s.Content != Intact)
}

func appendIDRows(payload []byte, named []txn.Write) []byte {
	payload = appendUvarints(payload, uint64(len(named)))
	for i := range named {
		payload = named[i].Value.Append(wire.AppendBytes(payload, named[i].Key))
	}
	return payload
}

func decodeIDRows(body *wire.Decoder) (named []txn.Write) {
	for n := body.Uvarint(); n > 0 && body.Err() == nil; n-- {
		id := txn.Write{Key: body.Bytes()}
		id.Value.Decode(body)
		named = append(named, id)
	}
	return named
}

func validIDRows(partition []byte, named []txn.Write) bool {
	return !slices.ContainsFunc(named, func(id txn.Write) bool { return !(&NamedID{partition, id.Key, id.Value}).valid() })
}

func (s *LockStep) apply(r *Reader) {
	history := &r.meta.Locks
	if s.Act != WriteLocked {
		history.Changed = r.Version
	}
	switch s.Act {
	case CallOff:
		// It leaves an empty shard fit for a restore.
		return
	case TakeLock, WriteLocked:
		r.setLock(s.Partition, FirstLockVoucher, s.Lock.Append(nil))
	case OpenRestored:
		history.Opened = append(slices.Clone(history.Opened[max(len(history.Opened)+1-mostOpened, 0):]), s.Owner)
		r.setLock(s.Partition, 0, nil)
	case GiveUpLock:
		r.setLock(s.Partition, 0, nil)
	}
	s.Effects.apply(r)
	r.meta.raiseGaps(Gaps{Unsure: s.Lost})
	for _, id := range s.IDs {
		(&NamedID{s.Partition, id.Key, id.Value}).apply(r)
		r.meta.Copied = max(r.meta.Copied, CopiedIn(&id.Value))
		r.meta.raiseGaps(Gaps{Came: r.meta.Time + 1})
	}
}

// cause shows consumers the changes of keys, and the end of a restore that has made some.
func (s *LockStep) cause() changes.Cause {
	if s.Act == OpenRestored || s.Act == GiveUpLock && s.Content != Intact || len(s.Prefixes)+len(s.Writes) > 0 {
		return changes.Restored
	}
	return changes.Internal
}
