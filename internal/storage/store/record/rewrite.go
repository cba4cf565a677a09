package record

import (
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

// Rewrite is the record of a restore's receipt. The logs of release 0.6.0 also have it in the place of a LockStep.
type Rewrite struct {
	// After is the ticket that the lock must have, or zero to take it. Ticket is its next, or zero to end it.
	After, Ticket wire.Version
	// IDs are named ones, with their verdicts as bytes, or missing.
	IDs []txn.Write
	// Receipt goes with no tickets. It changes nothing, and is only passed to the feed.
	Receipt []byte
	Effects
}

func (*Rewrite) kind() recordKind { return kindRewrite }

// IsReceipt reports whether it changes no lock and no row.
func (w *Rewrite) IsReceipt() bool { return w.After == 0 && w.Ticket == 0 }

func (w *Rewrite) append(payload []byte) []byte {
	payload = appendIDRows(appendUvarints(payload, uint64(w.After), uint64(w.Ticket)), w.IDs)
	if w.IsReceipt() {
		payload = wire.AppendBytes(payload, w.Receipt)
	}
	return w.Effects.append(payload)
}

func (w *Rewrite) decode(body *wire.Decoder) {
	*w = Rewrite{After: wire.Version(body.Uvarint()), Ticket: wire.Version(body.Uvarint()), IDs: decodeIDRows(body)}
	if w.IsReceipt() {
		w.Receipt = body.Bytes()
	}
	if w.Effects.decode(body); !validIDRows(w.Partition, w.IDs) {
		body.Fail()
	}
	// Other holds may remain when the lock is taken.
	if w.Ticket != 0 && w.Ticket < FirstLockTicket || w.After == 0 && (w.Ticket == 0 && len(w.Receipt) == 0 || len(w.IDs)+len(w.Prefixes)+len(w.Writes) > 0) {
		body.Fail()
	}
}

func (w *Rewrite) apply(r *Reader) {
	if w.IsReceipt() {
		return
	}
	r.setLock(w.Partition, w.Ticket, nil)
	w.Effects.apply(r)
	for _, id := range w.IDs {
		(&NamedID{w.Partition, id.Key, id.Value}).apply(r)
	}
}

// cause shows consumers the changes of keys, and the end.
func (w *Rewrite) cause() changes.Cause {
	if w.Ticket == 0 && !w.IsReceipt() || len(w.Prefixes)+len(w.Writes) > 0 {
		return changes.Restored
	}
	return changes.Internal
}
