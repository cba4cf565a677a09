package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/storage/store/disk/blocks"
	"example.com/catena/internal/storage/store/disk/lookup"
)

// A table ends with its format's version, in 32 bits, and a magic number in 64.
const versionFromEnd = 4 + 8

// The versions that a database may hold.
const (
	rowVersion      = 4
	columnarVersion = 6
)

// checkedFS reports a file that is lost, wholly or in part, as corruption, since it costs
// only the database that has it. Files that are opened for writing are left alone.
//
// It also opens only tables of the versions above. No checksum covers the version
// of a table of rows, and Pebble would read the blocks as another format's: it
// would return wrong values, or panic.
type checkedFS struct {
	vfs.FS
	fatal func(error)
}

func (c checkedFS) OpenDir(name string) (vfs.File, error) {
	f, err := c.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return checkedDir{f, name, c.fatal}, nil
}

// checkedDir does not return from a failed sync. Pebble would panic if it had just moved a marker file.
type checkedDir struct {
	vfs.File
	name  string
	fatal func(error)
}

func (d checkedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.fatal(fmt.Errorf("sync the folder %s: %w", d.name, err))
		select {}
	}
	return nil
}

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	if errors.Is(err, fs.ErrNotExist) {
		// Pebble asks for files that need not exist, and does not unwrap the answer.
		return nil, err
	} else if err != nil {
		return nil, blameLost(err)
	}
	if f = (checkedFile{f, name}); !HoldsData(name) {
		return f, nil
	}
	if err := checkVersion(f); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), f.Close())
	}
	if slices.Contains(options, vfs.OpenOption(lookup.OwnChecks{})) {
		return f, nil
	}
	return checkedTable{f, name}, nil
}

func blameLost(err error) error {
	if err != nil && durable.Lost(err) {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return err
}

type checkedFile struct {
	vfs.File
	name string
}

func (f checkedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, blameLost(err)
}

func (f checkedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, blameLost(err)
}

// ReadAt is asked only for bytes that a table has had, since a table says where its blocks are.
func (f checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, io.EOF) && n < len(p) && HoldsData(f.name) {
		err = fmt.Errorf("%s: %w", f.name, durable.ErrCutShort)
	}
	return n, blameLost(err)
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

// largeBlock is the size from which a read of a table is always one whole block, with its trailer.
const largeBlock = 16 << 10

// checkedTable finds damage to a large block before Pebble does. Pebble would look for
// the flipped bit, with up to 300,000 checksums of the whole block, in every reader that
// meets it. Until they had ended, the shard could be neither known as damaged nor closed.
type checkedTable struct {
	vfs.File
	name string
}

func (t checkedTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if n < largeBlock || n < len(p) {
		return n, err
	}
	if !blocks.Intact(p) {
		return 0, fmt.Errorf("%s: the block at %d fails its check: %w", t.name, offset, ErrCorrupt)
	}
	return n, err
}
