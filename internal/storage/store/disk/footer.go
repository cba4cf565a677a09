package disk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table ends with its format's version, in 32 bits, and a magic number in 64.
const versionFromEnd = 4 + 8

// The versions that a database may hold.
const (
	rowVersion      = 4
	columnarVersion = 6
)

// checkedFS opens only tables of those versions. No checksum covers the version
// of a table of rows, and Pebble would read the blocks as another format's: it
// would return wrong values, or panic.
type checkedFS struct{ vfs.FS }

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	if err != nil || !HoldsData(name) {
		return f, err
	}
	if err := checkVersion(f); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), f.Close())
	}
	return f, nil
}

func checkVersion(table vfs.File) error {
	info, err := table.Stat()
	if err != nil {
		return err
	}
	if info.Size() < versionFromEnd {
		return fmt.Errorf("the table is cut short: %w", ErrCorrupt)
	}
	var b [4]byte
	if _, err := table.ReadAt(b[:], info.Size()-versionFromEnd); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(b[:]); version != rowVersion && version != columnarVersion {
		return fmt.Errorf("the table has the unknown version %d: %w", version, ErrCorrupt)
	}
	return nil
}
