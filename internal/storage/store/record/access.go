package record

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Access returns that of a shard with this origin. awaitRestore is the cluster's setting.
func (o *Origin) Access(awaitRestore bool) cluster.Access {
	switch {
	case o.Stage == Restoring:
		return cluster.Restoring
	case o.Stage == Empty && awaitRestore:
		return cluster.AwaitsRestore
	case o.Frozen && o.Cessions.Ceded():
		return cluster.Ceded
	case o.Frozen:
		return cluster.Frozen
	}
	return cluster.Unrestricted
}

// SwitchKind says what a Switch does. The numbers are stored.
type SwitchKind byte

// The switches.
const (
	Freeze SwitchKind = iota + 1
	Thaw
	// OpenEmpty is a Thaw after which the shard takes no restore, and so awaits none.
	OpenEmpty
	// NoteCessions adds to the shard's. It freezes the shard if one stands, and no thaw ends that until all are taken back.
	NoteCessions
)

// Switch is the record that changes a shard's access, if exactly After others have. Each counts, even if it
// changes nothing else, so one that an earlier command has left on its way cannot undo a later one.
type Switch struct {
	Kind  SwitchKind
	After uint64
	// Cessions are those of NoteCessions.
	Cessions cluster.Cessions
}

func (*Switch) kind() recordKind { return kindSwitch }

func (s *Switch) append(payload []byte) []byte {
	if payload = appendUvarints(append(payload, byte(s.Kind)), s.After); s.Kind == NoteCessions {
		return wire.AppendCessions(payload, s.Cessions)
	}
	return payload
}

func (s *Switch) decode(body *wire.Decoder) {
	*s = Switch{Kind: SwitchKind(body.Byte()), After: body.Uvarint()}
	if s.check(body); s.Kind == NoteCessions {
		s.Cessions = body.Cessions()
	}
}

// check fails the decoder that the record came from, unless its kind is known.
func (s *Switch) check(from *wire.Decoder) {
	if s.Kind < Freeze || s.Kind > NoteCessions {
		from.Fail()
	}
}

func (s *Switch) apply(r *Reader) {
	o := &r.meta.Origin
	if s.After != o.Switches {
		return
	}
	o.Switches++
	if o.Cessions = o.Cessions.Join(s.Cessions); o.Cessions.Ceded() {
		o.Frozen = true
	} else if s.Kind != NoteCessions {
		if o.Frozen {
			r.meta.resume()
		}
		if o.Frozen = s.Kind == Freeze; s.Kind == OpenEmpty {
			o.use()
		}
	}
}

func (o *Origin) appendSwitches(b []byte) []byte {
	last := Switch{Kind: Thaw, After: o.Switches}
	if o.Frozen {
		last.Kind = Freeze
	}
	if b = last.append(b); len(o.Cessions) > 0 {
		return wire.AppendCessions(b, o.Cessions)
	}
	return b
}

// decodeSwitches reads all that is left.
func (o *Origin) decodeSwitches(d *wire.Decoder) {
	var last Switch
	last.decode(d)
	o.Frozen, o.Switches, o.Cessions = last.Kind == Freeze, last.After, nil
	if d.More() {
		o.Cessions = d.Cessions()
	}
}
