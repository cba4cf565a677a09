package record

import (
	"crypto/sha256"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// Level1MarkName is where heads of level 1 left a mark.
func Level1MarkName(partition, name []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("forgotten ID"), partition), name...)))[:]
}

// MarkValueAt keeps the form of level 1, in which only the deadline tells the time, if that can tell the mark. Renamed knows such a mark by its form.
func MarkValueAt(m ids.Mark, level release.Level) wire.Value {
	v := MarkValue(m)
	if level < release.Level2 && m == ids.Erasure(m.From) {
		v.Bytes = markVerdict
	}
	return v
}
