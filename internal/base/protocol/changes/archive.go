package changes

import (
	"cmp"
	"encoding/binary"

	"example.com/catena/internal/base/protocol/wire"
)

// ArchiveID is the one in an archive's files. It is empty for an archive that has not named itself, as below level 3.
type ArchiveID string

// maxArchiveID is twice what an archive's has.
const maxArchiveID = 52

func (id ArchiveID) String() string {
	if id == "" {
		return "an archive"
	}
	return "the archive " + string(id)
}

// Unnamed is what a command line calls the empty ID.
const Unnamed ArchiveID = "unnamed"

// ReleaseCommand returns the command after which the feed no longer keeps what the archive lacks.
func (id ArchiveID) ReleaseCommand() string {
	return "catena feed --release " + string(cmp.Or(id, Unnamed))
}

// Remedy tells an operator how to free the space that is kept for an archive which is behind.
func (id ArchiveID) Remedy() string {
	return id.String() + " is behind, and the change feed keeps what it lacks: bring its `catena backup --follow` back, or give those changes up with `" + id.ReleaseCommand() + "`"
}

// Slot says that an archive has every record of the cluster before a time. A feed keeps the later ones, for as long as its Keep.
type Slot struct {
	Archive ArchiveID `json:"id"`
	Time    int64     `json:"through_ms"`
}

// Append encodes s.
func (s Slot) Append(b []byte) []byte {
	return binary.AppendVarint(wire.AppendBytes(b, string(s.Archive)), s.Time)
}

// Decode reads what Append wrote.
func (s *Slot) Decode(d *wire.Decoder) {
	if *s = (Slot{ArchiveID(d.Bytes()), d.Varint()}); len(s.Archive) > maxArchiveID || s.Time < 0 {
		d.Fail()
	}
}
