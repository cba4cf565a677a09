package record

import (
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

// Rewrite is the record of a restore's receipt. The logs of release 0.6.0 also have it in the place of a LockStep.
type Rewrite struct {
	// After is the voucher that the lock must have, or zero to take it. Voucher is its next, or zero to end it.
	After, Voucher wire.Version
	// IDs are named ones, with their verdicts as bytes, or missing.
	IDs []txn.Write
	// Receipt goes with no vouchers. It changes nothing, and is only passed to the feed.
	Receipt []byte
	Effects
}

func (*Rewrite) kind() recordKind { return kindRewrite }

// IsReceipt reports whether it changes no lock and no row.
func (w *Rewrite) IsReceipt() bool { return w.After == 0 && w.Voucher == 0 }

func (w *Rewrite) append(payload []byte) []byte {
	payload = appendIDRows(appendUvarints(payload, uint64(w.After), uint64(w.Voucher)), w.IDs)
	if w.IsReceipt() {
		payload = wire.AppendBytes(payload, w.Receipt)
	}
	return w.Effects.append(payload)
}

func (w *Rewrite) decode(body *wire.Decoder) {
	*w = Rewrite{After: wire.Version(body.Uvarint()), Voucher: wire.Version(body.Uvarint()), IDs: decodeIDRows(body)}
	if w.IsReceipt() {
		w.Receipt = body.Bytes()
	}
	if w.Effects.decode(body); !validIDRows(w.Partition, w.IDs) {
		body.Fail()
	}
	// Other holds may remain when the lock is taken.
	if w.Voucher != 0 && w.Voucher < FirstLockVoucher || w.After == 0 && (w.Voucher == 0 && len(w.Receipt) == 0 || len(w.IDs)+len(w.Prefixes)+len(w.Writes) > 0) {
		body.Fail()
	}
}

func (w *Rewrite) apply(r *Reader) {
	if w.IsReceipt() {
		return
	}
	r.setLock(w.Partition, w.Voucher, nil)
	w.Effects.apply(r)
	for _, id := range w.IDs {
		(&NamedID{w.Partition, id.Key, id.Value}).apply(r)
	}
}

// cause shows consumers the changes of keys, and the end.
func (w *Rewrite) cause() changes.Cause {
	if w.Voucher == 0 && !w.IsReceipt() || len(w.Prefixes)+len(w.Writes) > 0 {
		return changes.Restored
	}
	return changes.Internal
}
