package record

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
)

// Redecide is the record that gives a home a decision of its backup again, for a guest that is being filled from that backup
// once more. It may come any number of times, and late: a guest that has no such hold says Done, and the home forgets it again.
type Redecide struct {
	// Decision is encoded.
	Decision []byte

	row PendingRow
}

func (*Redecide) kind() recordKind { return kindRedecide }

func (d *Redecide) append(payload []byte) []byte { return append(payload, d.Decision...) }

func (d *Redecide) apply(r *Reader) { d.row.apply(r) }

func (d *Redecide) decode(body *wire.Decoder) {
	var decision cross.Decision
	d.Decision = body.Unread()
	if decision.Decode(body); body.Err() == nil {
		d.row = PendingRow{SpaceDecisions, decision.Label.Home(), new(decision.Name())[:], d.Decision}
	}
}
