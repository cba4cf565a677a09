package cross

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// A lock is a hold on a whole partition that belongs to no call, so it has no home to vote to. Only an
// operator's command ends it. Being a hold, it is in every snapshot, backup and archive, and goes where the partition goes.

// LockName is the same for all locks of a partition, so each replaces the last.
func LockName(partition []byte) Name {
	sum := sha256.Sum256(partition)
	return Name(sum[:len(Name{})])
}

// EncodeLock returns a hold, which has the state as its Notes.
func EncodeLock(partition []byte, voucher wire.Version, age Age, state []byte) []byte {
	return (&Hold{
		Name: LockName(partition), Voucher: voucher, Age: age, Partition: partition, Notes: state,
		Label: LabelOf(new(wire.Request), [][]byte{partition}), Uses: Footprint{{Mode: Writes, Ranged: true}},
	}).Append(nil)
}

// IsLock tells a lock from a call's hold, whose label has a home and a guest.
func (h *Hold) IsLock() bool {
	_, _, d := h.Label.split()
	d.Bytes()
	return !d.More()
}

// Lock returns a partition's, or nil.
func (t *Table) Lock(partition []byte) *Hold {
	if len(t.locks) == 0 || !t.MayHold(partition) {
		return nil
	}
	for _, h := range t.locks {
		if bytes.Equal(h.Partition, partition) {
			return h
		}
	}
	return nil
}

// Locks visits them all.
func (t *Table) Locks(visit func(*Hold) bool) {
	for _, h := range t.locks {
		if !visit(h) {
			return
		}
	}
}

// HeldByCalls reports whether a partition has a hold that is no lock.
func (t *Table) HeldByCalls(partition []byte) bool {
	return slices.ContainsFunc(t.Holds(), func(h *Hold) bool { return bytes.Equal(h.Partition, partition) && !h.IsLock() })
}
