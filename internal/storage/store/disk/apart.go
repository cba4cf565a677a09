package disk

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// ApartFile is a table of a batch with keys from Apart on, and one block for each. Keys come in rising order.
type ApartFile struct {
	file  vfs.File
	end   uint32
	index blocks.Index
}

// WriteApart ends the batch's file, and adds the one that build describes, of about that size.
func (b *Batch) WriteApart(size int64, build func(*ApartFile) error) error {
	if err := b.EndFile(); err != nil {
		return err
	}
	var expected atomic.Int64
	expected.Store(size)
	f, err := b.create(b.packWork, &expected)
	if err != nil {
		return err
	}
	return (&ApartFile{file: f}).write(build)
}

// ErrNoLink says that a file cannot be shared with the database, as when it lies on another file system.
var ErrNoLink = errors.New("the file cannot be linked into the database")

// ContinueApart is WriteApart for a file that has synced blocks already, in its
// first size bytes. Those never change, whatever follows them is lost, and the file keeps its present name too.
func (b *Batch) ContinueApart(path string, size uint32, build func(*ApartFile) error) error {
	if err := b.EndFile(); err != nil {
		return err
	}
	fs, own := b.db.options.FS, b.nextPath()
	if err := fs.Link(path, own); err != nil {
		return errors.Join(ErrNoLink, err)
	}
	b.paths = append(b.paths, own)
	f, err := fs.OpenReadWrite(own, b.packWork)
	if err != nil {
		return err
	}
	f = b.db.newTableFile(f, own, int64(size), b.job)
	return (&ApartFile{file: f, end: size}).write(build)
}

func (f *ApartFile) write(build func(*ApartFile) error) (err error) {
	defer func() { err = errors.Join(err, f.file.Close()) }()
	if err := build(f); err != nil {
		return err
	}
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	index, footer, err := f.index.Ending(f.end)
	if err != nil {
		return err
	}
	parts := [][]byte{index}
	if left := info.Size() - int64(f.end); left <= int64(f.end)/spares.PaddedInFile {
		for left -= int64(len(index) + len(footer)); left > 0; left -= tableBuffer {
			parts = append(parts, padding[:min(left, tableBuffer)])
		}
	}
	if err := f.append(append(parts, footer)...); err != nil {
		return err
	}
	return f.file.Sync()
}

var padding [tableBuffer]byte

func (f *ApartFile) append(parts ...[]byte) error {
	for _, part := range parts {
		if _, err := f.file.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Set writes a value. It keeps the key.
func (f *ApartFile) Set(key, value []byte) error {
	frame := blocks.NewFrame(key, value)
	if err := f.append(frame.Before, frame.Value, frame.After); err != nil {
		return err
	}
	f.Keep(key, blocks.Place{Offset: f.end, Size: uint32(frame.Size())})
	f.end += uint32(frame.Size())
	return nil
}

// Keep lists a block that the file has already. It keeps the key.
func (f *ApartFile) Keep(key []byte, p blocks.Place) { f.index.Add(key, p) }
