package store

import (
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
)

// Redecide is the record that gives a home a decision of its backup again, for a guest that is being filled from that backup
// once more. It may come any number of times, and late: a guest that has no such hold says Done, and the home forgets it again.
type Redecide struct {
	// Decision is encoded.
	Decision []byte

	row pendingRow
}

func (*Redecide) kind() recordKind               { return kindRedecide }
func (d *Redecide) append(payload []byte) []byte { return append(payload, d.Decision...) }
func (d *Redecide) apply(r *entryReader)         { d.row.apply(r) }

func (d *Redecide) decode(body *wire.Decoder) {
	var decision cross.Decision
	d.Decision = body.Unread()
	if decision.Decode(body); body.Err() == nil {
		d.row = pendingRow{spaceDecisions, decision.Label.Home(), new(decision.Name())[:], d.Decision}
	}
}

// admitRedecide is stopped by no freeze and no full disk, since the commit has happened.
func (x *execution) admitRedecide(d *Redecide) (done bool, _ error) {
	if !x.MayExecute() {
		return false, errBusy
	} else if x.overlay.meta.origin.Stage == Restoring {
		// It stays in doubt about its ranges until it is open, and acts on no decision before that.
		return false, nil
	}
	return false, x.checkOwner(&x.overlay.meta, cross.LabelOfDecision(d.Decision).Home())
}
