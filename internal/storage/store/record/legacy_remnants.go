package record

import (
	"crypto/sha256"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// Level1RemnantName is where heads of level 1 left a remnant.
func Level1RemnantName(partition, name []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("forgotten ID"), partition), name...)))[:]
}

// RemnantValueAt keeps the form of level 1, in which only the deadline tells the time, if that can tell the remnant. Renamed knows such a remnant by its form.
func RemnantValueAt(m ids.Remnant, level release.Level) wire.Value {
	v := RemnantValue(m)
	if level < release.Level2 && m == ids.Erasure(m.From) {
		v.Bytes = remnantVerdict
	}
	return v
}
