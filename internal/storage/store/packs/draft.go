package packs

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// Value is a large value in an entry's payload.
type Value struct {
	// Name is its key in a pack.
	Name []byte
	// Start and End bound its bytes in the payload.
	Start, End int
}

// Name returns the key under which a commit's value is stored, given the stored key of its row.
func Name(row []byte, version wire.Version) []byte {
	return shelf{version: version}.appendName(make([]byte, 0, shelfSize+2+len(row)), row)
}

// Draft is a file in which the log has written values as the blocks of a pack.
// A flush that adds the index has stored those values without writing them again.
type Draft struct {
	Path string
	// Size is the length of what the log has written, which is all that it will. Stale bytes may follow.
	Size uint32
	// Values are committed and synced. The file may have others.
	Values []Drafted
}

// Drafted is a value in a draft.
type Drafted struct {
	Name []byte
	blocks.Place
}
