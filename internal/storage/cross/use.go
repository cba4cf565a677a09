package cross

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// Mode is what a call does with a key. The numbers are stored.
type Mode byte

// The modes. Two reads do not clash, nor do two credits.
const (
	Reads Mode = iota
	Writes
	Credits
	modes
)

func (m Mode) clashes(other Mode) bool { return m != other || m == Writes }

// Held credits are added later and in any order, so none of those sums may overflow. Beyond these limits a credit counts as a write.
const (
	maxCredit      = 1 << 40
	maxHeldCredits = 1 << 20
	maxCredited    = 1 << 62
)

func isCreditable(amount int64) bool { return amount >= -maxCredit && amount <= maxCredit }

// TakesCredits reports whether any number of credits may be held on a key with this value.
func TakesCredits(v *wire.Value) bool {
	return v.Kind != wire.Bytes && v.Counter >= -maxCredited && v.Counter <= maxCredited
}

// Use is a key that a call names, or if Ranged all keys from Key up to End (empty: no end).
type Use struct {
	Mode     Mode
	Ranged   bool
	Key, End []byte
	// Amount is that of a credit.
	Amount int64
}

func (u *Use) has(key []byte) bool {
	if !u.Ranged {
		return bytes.Equal(u.Key, key)
	}
	return bytes.Compare(key, u.Key) >= 0 && wire.Before(key, u.End)
}

func (u *Use) clashes(other *Use) bool {
	switch {
	case !u.Mode.clashes(other.Mode):
		return false
	case !u.Ranged:
		return other.has(u.Key)
	case !other.Ranged:
		return u.has(other.Key)
	}
	return wire.Before(u.Key, other.End) && wire.Before(other.Key, u.End)
}

// Footprint is all that a call uses in one partition, whether or not it applies.
type Footprint []Use

// Of returns the footprint of guards and operations in the place of f. It points into them.
func (f Footprint) Of(ops []wire.Op) Footprint {
	f = f[:0]
	credits := false
	for i := range ops {
		switch op := &ops[i]; {
		case op.Code == wire.OpDeletePrefix:
			f = append(f, Use{Mode: Writes, Ranged: true, Key: op.Key, End: wire.PrefixEnd(op.Key)})
		case op.Code.HasRange():
			f = append(f, Use{Mode: Reads, Ranged: true, Key: op.Key, End: op.Value})
		case op.Code == wire.OpMove:
			f = append(f, Use{Mode: Writes, Key: op.Key}, Use{Mode: Writes, Key: op.Value})
		case op.Code == wire.OpCredit && isCreditable(op.N):
			f, credits = append(f, Use{Mode: Credits, Key: op.Key, Amount: op.N}), true
		case op.Code.IsChange():
			f = append(f, Use{Mode: Writes, Key: op.Key})
		default:
			f = append(f, Use{Mode: Reads, Key: op.Key})
		}
	}
	for i := 0; credits && i < len(f); i++ {
		if f[i].Mode == Credits && f.clashesWith(&f[i]) {
			f[i].Mode = Writes
		}
	}
	return f
}

// Credits reports whether the call does nothing to the key but credit it.
func (f Footprint) Credits(key []byte) bool {
	return slices.ContainsFunc(f, func(u Use) bool { return u.Mode == Credits && bytes.Equal(u.Key, key) })
}

func (f Footprint) clashesWith(u *Use) bool {
	for i := range f {
		if f[i].clashes(u) {
			return true
		}
	}
	return false
}

func (f Footprint) clashes(other Footprint) bool {
	for i := range other {
		if f.clashesWith(&other[i]) {
			return true
		}
	}
	return false
}

func (f Footprint) ranged() bool {
	for i := range f {
		if f[i].Ranged {
			return true
		}
	}
	return false
}

func (f Footprint) append(b []byte) []byte {
	b = appendUvarint(b, len(f))
	for i := range f {
		switch u := &f[i]; {
		case u.Ranged:
			b = wire.AppendBytes(wire.AppendBytes(append(b, byte(u.Mode+modes)), u.Key), u.End)
		case u.Mode == Credits:
			b = appendVarint(wire.AppendBytes(append(b, byte(u.Mode)), u.Key), u.Amount)
		default:
			b = wire.AppendBytes(append(b, byte(u.Mode)), u.Key)
		}
	}
	return b
}

// decode returns a footprint in the place of f.
func (f Footprint) decode(d *wire.Decoder) Footprint {
	f = append(f[:0], make(Footprint, decodeCount(d))...)
	for i := range f {
		u := &f[i]
		switch u.Mode, u.Key = Mode(d.Byte()), d.Bytes(); u.Mode {
		case Reads, Writes:
		case Credits:
			u.Amount = d.Varint()
		case Reads + modes, Writes + modes:
			u.Mode, u.Ranged, u.End = u.Mode-modes, true, d.Bytes()
		default:
			d.Fail()
		}
	}
	return f
}
