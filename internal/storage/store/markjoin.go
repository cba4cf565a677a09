package store

import "example.com/catena/internal/base/wire"

// JoinMarks returns the row that turns away the calls of both. The second may be missing.
func JoinMarks(mark, other *wire.Value) wire.Value {
	if m := markIn(mark).join(markIn(other)); m != markIn(mark) {
		return m.valueAt(max(LevelOfID(mark), LevelOfID(other)))
	}
	return *mark
}

// MarkName returns that of the row which has the mark of a named ID.
func MarkName(id []byte) []byte { return markName(id) }
