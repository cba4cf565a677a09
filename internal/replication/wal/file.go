package wal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/spares"
)

const (
	formatVersion = "1"
	// A block aligns the place, length and memory of reads and writes. It has
	// blockSize bytes, or up to maxBlockSize where direct I/O needs more.
	blockSize    = 4096
	maxBlockSize = 64 << 10
	// chunkSize bounds one background write, which a round may have to wait behind.
	chunkSize = 256 << 10
)

// fileID is all that a file's name says.
type fileID struct {
	// number orders the segments. A spill has the number of the one it came from.
	number uint64
	// salt is drawn anew each time that a file is created or recycled.
	salt  uint64
	spill bool
}

// file is a segment or a spill. Log.mu guards all but the fileID.
type file struct {
	fileID
	// size is the least length that the file has on disk.
	size uint32
	// unsized is the error of a file that a start has found, and whose inode is unreadable. Its size is not known.
	unsized error
	// used is where its records end, and valid is their total size. The two
	// differ only in a file that was salvaged.
	used, valid uint32
	// base is the number of bytes logged before this segment.
	base int64
	// drafts are those that the segment's records refer to, and drafted is their bytes there.
	drafts  []draftID
	drafted int64
	// handle is open until the file's last round, and belongs to its writer.
	handle vfs.File
	// block is the size of the handle's blocks. path and inode are those of its file.
	block int
	path  string
	inode uint64
	// scarred says that a part of the file is known to be bad. It is not
	// recycled, and a start leaves it to the reads to check its records.
	scarred bool
}

func newFile(number uint64, spill bool) *file {
	return &file{fileID: fileID{number: number, salt: rand.Uint64(), spill: spill}}
}

// logged returns the bytes of the segment's entries, wherever they lie.
func (f *file) logged() int64 { return int64(f.used) + f.drafted }

// weight returns the room on the disk that the segment keeps in use.
func (f *file) weight() int64 { return int64(f.size) + f.drafted }

// loggedBefore returns about how many bytes were logged before a record of the segment.
func (f *file) loggedBefore(offset uint32) int64 {
	return f.base + int64(offset) + f.drafted*int64(offset)/int64(max(f.used, offset, 1))
}

// reusable reports whether f is a segment with no known bad part.
func (f *file) reusable() bool { return !f.spill && !f.scarred && f.valid == f.used }

func (f *file) close() error {
	handle := f.handle
	f.handle = nil
	return handle.Close()
}

func (id fileID) name() string {
	suffix := "log"
	if id.spill {
		suffix = "spill"
	}
	return fmt.Sprintf("v%s-%012d-%016x.%s", formatVersion, id.number, id.salt, suffix)
}

var (
	versionPattern = regexp.MustCompile(`^v(\d+)-`)
	namePattern    = regexp.MustCompile(`^v\d+-(\d{12})-([0-9a-f]{16})\.(log|spill)$`)
)

// parseName reports false for a file that is not the log's.
func parseName(name string) (fileID, bool, error) {
	if m := versionPattern.FindStringSubmatch(name); m != nil && m[1] != formatVersion {
		return fileID{}, false, fmt.Errorf("file %q has format version %s, and this build reads only version %s",
			name, m[1], formatVersion)
	}
	m := namePattern.FindStringSubmatch(name)
	if m == nil {
		return fileID{}, false, nil
	}
	number, numberErr := strconv.ParseUint(m[1], 10, 64)
	salt, saltErr := strconv.ParseUint(m[2], 16, 64)
	return fileID{number: number, salt: salt, spill: m[3] == "spill"}, true, errors.Join(numberErr, saltErr)
}

// KindOf says what a file of a log can be used for once it is dead.
func KindOf(path string) spares.Kind {
	switch filepath.Ext(path) {
	case ".draft":
		return spares.Table
	case ".spill":
		return spares.Waste
	case ".log":
		if namePattern.MatchString(filepath.Base(path)) {
			return spares.Segment
		}
	}
	return spares.Other
}

// alignedBuffer returns an empty buffer that suits direct I/O, if capacity is whole blocks.
func alignedBuffer(capacity int) []byte {
	b := make([]byte, capacity+maxBlockSize)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) & (maxBlockSize - 1))
	return b[skip : skip : skip+capacity]
}

// prepareSegment returns a segment that durably exists and whose blocks have
// all been written before, so that syncing a round changes no metadata. It
// recycles old, or if that is nil, a spare. The salt tells its records from the stale ones.
func (l *Log) prepareSegment(number uint64, size uint32, old *file) (_ *file, err error) {
	f := newFile(number, false)
	var length int64
	if old != nil {
		if length, err = l.recycle(old, f); err != nil {
			return nil, err
		}
	}
	if length == 0 {
		length = l.takeSpare(l.path(f), int64(size)) / maxBlockSize * maxBlockSize
	}
	f.size = uint32(length)
	if f.handle, err = l.fs.OpenReadWrite(l.path(f), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	f.block, f.path = bypassCache(f.handle), l.path(f)
	if f.size < size {
		size, err = l.claimBlocks(f, size)
	}
	if start := f.size; err == nil && start < size {
		f.size = uint32(roundUp(int(size), f.block))
		err = l.writeZeros(f.handle, start, f.size)
		l.meter.Zeros.Add(uint64(f.size - start))
	}
	if err == nil {
		f.inode, err = inodeOf(f.handle.Stat())
	}
	if err == nil {
		err = durable.SyncDir(l.fs, l.dir)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// claimBlocks returns the size that the segment is to have, which on a full disk is the least.
// The keeper must not wait for space halfway through the zeros, since only it can free the log's.
func (l *Log) claimBlocks(f *file, size uint32) (uint32, error) {
	_, err := l.allocator.Allocate(f.handle.Preallocate, int64(f.size), int64(roundUp(int(size), f.block)))
	switch {
	case durable.RanOut(err):
		return min(size, uint32(l.firstSize)), nil
	case errors.Is(err, errors.ErrUnsupported), errors.Is(err, syscall.EINVAL):
		return size, nil
	}
	return size, err
}

func inodeOf(info fs.FileInfo, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	inode, _ := durable.Identify(info)
	return inode, nil
}

// zerosNeed has the next segment ready before the present one is full.
func (l *Log) zerosNeed() background.Need {
	const segmentsInSecond = 2
	l.mu.Lock()
	defer l.mu.Unlock()
	need := background.Need{PerSecond: segmentsInSecond * float64(l.segmentSize), Pressure: 1}
	// A start and a stop wait for the segment.
	if l.filling != nil && !l.closing {
		f := l.filling.file
		need.Pressure = float64(max(int64(f.used), f.drafted/draftedSegments)) / float64(f.size)
	}
	return need
}

var zeroChunk = sync.OnceValue(func() []byte { return alignedBuffer(chunkSize) })

func (l *Log) writeZeros(h vfs.File, start, size uint32) error {
	zeros, job := zeroChunk(), l.zeros.NewJob(context.Background())
	for at := start; at < size; at += chunkSize {
		if err := job.InTurn(func() error {
			_, err := h.WriteAt(zeros[:min(size-at, chunkSize)], int64(at))
			return err
		}); err != nil {
			return err
		}
		_ = job.Spend(int(min(size-at, chunkSize))) // its context never ends
	}
	return h.Sync()
}

// errUnreadable says that the disk gives an error for a part of a file. It
// counts as ErrDamaged for whoever needs those bytes now, but leaves no verdict on the disk.
var errUnreadable = fmt.Errorf("%w: a block cannot be read", ErrDamaged)

// blame turns the error of a read of a file into damage, if it speaks of the file rather than the system.
func blame(name string, err error) error {
	switch {
	case durable.Unreadable(err):
		return fmt.Errorf("%w: %w", errUnreadable, err)
	case errors.Is(err, io.EOF) || durable.Lost(err):
		return fmt.Errorf("%w: %s: the file is missing or cut short", ErrDamaged, name)
	}
	return err
}

// listFiles returns the log's segments and spills, with their sizes, and notes its drafts and bookmarks.
func (l *Log) listFiles() ([]*file, error) {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return nil, err
	}
	var files []*file
	for _, name := range names {
		if b, ok := parseBookmarkName(name); ok {
			l.bookmarks = append(l.bookmarks, b)
			continue
		}
		id, ours, err := parseName(name)
		if err != nil {
			return nil, err
		}
		if draft, ok := parseDraftName(name); ok {
			l.drafts.all[draft] = true
		}
		if !ours {
			continue
		}
		f := &file{fileID: id}
		switch info, err := l.fs.Stat(l.path(f)); {
		case err == nil:
			f.size = uint32(min(info.Size(), math.MaxUint32))
		case durable.Unreadable(err):
			f.unsized = blame(name, err)
		default:
			return nil, err
		}
		files = append(files, f)
	}
	return files, nil
}
