package record

import (
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/protocol/wire"
)

// ComputeChecksum is the record that has each replica compute a Checksum of its state at the entry's end.
type ComputeChecksum struct{}

func (*ComputeChecksum) kind() recordKind { return kindChecksum }

func (*ComputeChecksum) append(payload []byte) []byte { return payload }

func (*ComputeChecksum) decode(*wire.Decoder) {}

func (*ComputeChecksum) apply(r *Reader) { r.Checksum = true }

// CutNames are those that a KeepCut can have.
var CutNames = owned.Matching(`[A-Z2-7]{26,64}`)

// KeepCut is the record that has each replica keep its state at the entry's end. It replaces an earlier cut of that name.
type KeepCut struct{ Name string }

func (*KeepCut) kind() recordKind { return kindKeepCut }

func (k *KeepCut) append(payload []byte) []byte { return append(payload, k.Name...) }

func (k *KeepCut) apply(r *Reader) { r.Keep = k.Name }

func (k *KeepCut) decode(body *wire.Decoder) {
	if k.Name = string(body.Rest()); !CutNames.Has(k.Name) {
		body.Fail()
	}
}
