package store

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

// restriction is why an operator's word turns a call away. The call is retryable, and its ID stays free.
type restriction cluster.Access

func (r restriction) Error() string {
	switch cluster.Access(r) {
	case cluster.Frozen:
		return "the cluster is frozen, and takes no writes until `catena thaw`"
	case cluster.Ceded:
		return "a standby has been promoted in this cluster's place, so this one serves no call; use the new cluster"
	case cluster.Access(lockedOut):
		return "the partition is closed until `catena restore --partition` has finished"
	case cluster.AwaitsRestore:
		return "the cluster is closed until `catena restore` has filled it"
	}
	return "the cluster is closed until its restore has finished"
}

// reason is ReasonFrozen only where recorded outcomes still replay, since a client concludes from it that its ID has none.
func (r restriction) reason() wire.Reason {
	if cluster.Access(r) == cluster.Frozen {
		return wire.ReasonFrozen
	}
	return wire.ReasonNotRestored
}

// Access returns the access as of the last entry applied.
func (s *Shard) Access() cluster.Access { return s.accessIn(&s.applied) }

func (s *Shard) accessIn(state *meta) cluster.Access {
	settings := cluster.Settings{Shards: int(s.env.shards.Load()), AwaitRestore: s.env.awaitRestore.Load()}
	return state.origin.Access(settings.Closes(s.id))
}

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

// AwaitRestore says whether empty shards are closed. It must come before SetShards.
func (e *Env) AwaitRestore(await bool) { e.awaitRestore.Store(await) }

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

func (x *execution) admitSwitch(s *Switch) (done bool, _ error) {
	if s.Kind != NoteCessions {
		return false, nil
	}
	return false, x.header.level.Allows("ceding to a standby", release.Level3)
}

func (s *Switch) apply(r *entryReader) {
	o := &r.meta.origin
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
