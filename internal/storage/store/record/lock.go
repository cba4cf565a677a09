package record

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/rows"
)

// A lock closes a partition while a restore replaces it. It is stored as a hold, so it goes wherever the partition goes.
// Only a LockStep changes it.

// Content says what a locked partition holds. It only rises, also when the lock changes hands. The numbers are stored.
type Content byte

// The contents.
const (
	// Intact is all that the partition had when it was closed.
	Intact Content = iota
	// PartOfCopy is some of a copy, in a partition that had no keys when it was closed.
	PartOfCopy
	// Torn is anything: keys that clients have written may be gone.
	Torn
)

// Lock is the state of a partition's lock.
type Lock struct {
	// Owner is a random number of the command that has taken it.
	Owner uint64 `json:"owner"`
	// Steps counts those that the owner has made since.
	Steps   uint64  `json:"steps"`
	Content Content `json:"content"`
	Spell
}

// Spell names the locks that follow each other with no break, for restores to one time. Their commands pass it on. A copy has none.
type Spell struct {
	// Since is the Seen of the first, and Before the bound of the time.
	Since  wire.Version `json:"since,omitzero"`
	Before int64        `json:"before_ms,omitzero"`
}

// FirstLockVoucher is above every version, so no call's hold waits for its turn behind a lock.
const FirstLockVoucher wire.Version = 1 << 63

// Append encodes l.
func (l Lock) Append(b []byte) []byte {
	return appendUvarints(binary.LittleEndian.AppendUint64(append(b, byte(l.Content)), l.Owner), l.Steps, uint64(l.Since), uint64(l.Before))
}

func decodeLock(d *wire.Decoder) (l Lock) {
	var owner [8]byte
	l.Content = Content(d.Byte())
	copy(owner[:], d.Fixed(uint64(len(owner))))
	if l.Owner, l.Steps = binary.LittleEndian.Uint64(owner[:]), d.Uvarint(); l.Content > Torn {
		d.Fail()
	}
	l.Spell = Spell{wire.Version(d.Uvarint()), int64(decodeMillis(d))}
	return l
}

// LockOf reads a hold that is a lock. One of level 1 has only a random voucher, and does not say what was done under it.
func LockOf(h *cross.Hold) Lock {
	d := wire.NewDecoder(h.Notes)
	if l := decodeLock(&d); d.Err() == nil {
		return l
	}
	return Lock{Owner: uint64(h.Voucher), Content: Torn}
}

// lockHistory is what a shard remembers of locks, so that it can judge the steps that come late. Such a step names the
// shard that it is for, so no move and no backup carries this. Its list is never changed.
type lockHistory struct {
	// Changed is the version of the last step that has taken or ended a lock, or has called a taking off.
	Changed wire.Version
	// Opened has the owners of the last locks that ended with their restores done, oldest first.
	Opened []uint64
}

// mostOpened is how many restores can end on a shard before the first can no longer learn that it did.
const mostOpened = 32

func (h *lockHistory) append(b []byte) []byte {
	return appendUvarints(appendUnlessZero(b, uint64(h.Changed)), h.Opened...)
}

func (h *lockHistory) decode(d *wire.Decoder) {
	for h.Changed = wire.Version(d.Uvarint()); d.More(); {
		h.Opened = append(h.Opened, d.Uvarint())
	}
}

// Locks lists a shard's closed partitions as of one of its versions.
type Locks struct {
	Version wire.Version `json:"version"`
	Closed  []Closed     `json:"closed,omitempty"`
	// Ranges says which partitions the list speaks for.
	Ranges cluster.RangeTable `json:"ranges,omitempty"`
}

// Closed is a partition with its lock.
type Closed struct {
	Partition []byte `json:"partition"`
	Lock
}

// Of returns a partition's lock.
func (l *Locks) Of(partition []byte) (_ Lock, has bool) {
	if i := slices.IndexFunc(l.Closed, func(c Closed) bool { return bytes.Equal(c.Partition, partition) }); i >= 0 {
		return l.Closed[i].Lock, true
	}
	return Lock{}, false
}

// setLock adds the change of a partition's lock, which ends if the voucher is zero.
func (r *Reader) setLock(partition []byte, voucher wire.Version, state []byte) {
	lock := PendingRow{Space: SpaceHolds, Partition: partition, Name: new(cross.LockName(partition))[:]}
	if voucher != 0 {
		lock.Content = cross.EncodeLock(partition, voucher, cross.Age(int64(r.Time)*int64(time.Millisecond)), state)
	}
	lock.apply(r)
}

// LockIn reports whether a raw change is of its partition's lock, and what it leaves of that.
func LockIn(partition []byte, c *changes.Change) (left *Lock, is bool) {
	if rows.Space(c.Space) != SpaceHolds || len(c.Key) != len(cross.Name{}) || cross.LockName(partition) != cross.Name(c.Key) {
		return nil, false
	} else if c.Value.Kind == wire.Missing {
		return nil, true
	}
	var h cross.Hold
	h.Decode(new(wire.NewDecoder(c.Value.Bytes)))
	return new(LockOf(&h)), true
}

// IsLock reports whether the row is its partition's lock.
func (r *Row) IsLock() bool {
	return r.Kind == HoldRow && len(r.Name) == len(cross.Name{}) && cross.LockName(r.Partition) == cross.Name(r.Name)
}

// The Spaces of raw changes of named IDs, holds and decisions. One of the last two is always the first of its record.
const (
	NamedIDSpace  = byte(SpaceNamed)
	HoldSpace     = byte(SpaceHolds)
	DecisionSpace = byte(SpaceDecisions)
)
