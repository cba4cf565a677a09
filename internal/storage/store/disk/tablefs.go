package disk

import (
	"bufio"
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/durable"
)

const (
	// tableBuffer saves system calls: Pebble writes a table 4 KiB at a time.
	tableBuffer = 128 << 10
	// yieldEvery is how many bytes a flush or compaction writes before it lets
	// other goroutines run. The scheduler would leave them waiting for 10 ms.
	yieldEvery = 16 << 10
)

// manifestMarker starts the name of the empty file that says which manifest counts.
const manifestMarker = "marker.manifest."

// tableFS paces and buffers the writing of tables, which are written from start to end and then synced.
type tableFS struct {
	vfs.FS
	pause   pauser
	removed func(began time.Time)
}

func (t *tableFS) Remove(name string) error {
	defer t.removed(time.Now())
	return t.FS.Remove(name)
}

func (t *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble points at a new manifest before it has synced that file's name.
	if strings.HasPrefix(t.PathBase(name), manifestMarker) {
		if err := durable.SyncDir(t.FS, t.PathDir(name)); err != nil {
			return nil, err
		}
	}
	f, err := t.FS.Create(name, category)
	if err != nil || !HoldsData(name) {
		return f, err
	}
	return newTableFile(f, t.pause), nil
}

type tableFile struct {
	vfs.File
	buffer              *bufio.Writer
	pause               pauser
	polite              bool
	unyielded, unpaused int
}

func newTableFile(f vfs.File, pause pauser) vfs.File {
	return &tableFile{File: f, buffer: bufio.NewWriterSize(f, tableBuffer), pause: pause, polite: true}
}

func (f *tableFile) Write(b []byte) (int, error) {
	if f.unyielded += len(b); f.unyielded >= yieldEvery && f.polite {
		f.unyielded = 0
		giveWay()
	}
	for f.unpaused += len(b); f.unpaused >= paceStep; f.unpaused -= paceStep {
		var err error
		if f.polite, err = f.pause(); err != nil {
			return 0, err
		}
	}
	return f.buffer.Write(b)
}

func (f *tableFile) Sync() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *tableFile) SyncData() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *tableFile) SyncTo(length int64) (bool, error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
