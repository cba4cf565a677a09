package diskmeter

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The kinds of work that a Meter counts apart. A file's writer names one when it opens the file.
const (
	Rows       vfs.DiskWriteCategory = "rows"
	Packs      vfs.DiskWriteCategory = "packs"
	Collection vfs.DiskWriteCategory = "collection"
	CatchUp    vfs.DiskWriteCategory = "catch_up"
	Spills     vfs.DiskWriteCategory = "spills"
	// Merges has the name that Pebble gives its compactions' files.
	Merges vfs.DiskWriteCategory = "pebble-compaction"
	// Other stands for every category that is not listed here.
	Other = vfs.WriteCategoryUnspecified
)

var works = [...]vfs.DiskWriteCategory{Other, Rows, Packs, Collection, CatchUp, Spills, Merges}

func workIndex(c vfs.DiskWriteCategory) int { return max(slices.Index(works[:], c), 0) }

// Written counts the bytes written.
func (m *Meter) Written() (bytes uint64) {
	for i := range m.written {
		bytes += m.written[i].Load()
	}
	return bytes
}

// WrittenFor counts the bytes written for one kind of work.
func (m *Meter) WrittenFor(c vfs.DiskWriteCategory) uint64 { return m.written[workIndex(c)].Load() }
