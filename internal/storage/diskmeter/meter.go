// Package diskmeter watches a node's file operations, to count what it writes and
// to tell a stalled disk from a busy one.
package diskmeter

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/gather"
	"example.com/catena/internal/base/gauge"
)

// Progress counts one kind of operation.
type Progress struct{ started, finished atomic.Uint64 }

// Counts returns how many operations have started and finished.
func (p *Progress) Counts() (started, finished uint64) {
	finished = p.finished.Load()
	return p.started.Load(), finished
}

// Stall turns samples of two counters into the time for which work has been
// waiting with none finishing. A busy disk keeps finishing work, so it scores zero.
type Stall struct {
	finished uint64
	waiting  bool
	length   time.Duration
}

// Sample takes the counters, read step after the previous sample.
func (s *Stall) Sample(started, finished uint64, step time.Duration) time.Duration {
	if s.waiting && finished == s.finished {
		s.length += step
	} else {
		s.length = 0
	}
	s.finished, s.waiting = finished, started > finished
	return s.length
}

// Meter is a file system that counts its operations.
type Meter struct {
	vfs.FS
	Reads, Writes Progress
	written       [len(works)]atomic.Uint64
	// ReadTimes has the reads at an offset, which are those that calls wait for.
	ReadTimes gauge.Waits
	read      atomic.Uint64
	failures  failures
}

// BytesRead counts the bytes of the reads in ReadTimes.
func (m *Meter) BytesRead() uint64 { return m.read.Load() }

// origin lets a read be timed with the monotonic clock alone, which is the cheaper half of time.Now.
var origin = time.Now()

func (m *Meter) open(p *Progress, c vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	p.started.Add(1)
	defer p.finished.Add(1)
	f, err := open()
	if err != nil {
		return nil, err
	}
	return &file{File: f, meter: m, written: &m.written[workIndex(c)]}, nil
}

// Create implements vfs.FS.
func (m *Meter) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return m.open(&m.Writes, c, func() (vfs.File, error) { return m.FS.Create(name, c) })
}

// Open implements vfs.FS.
func (m *Meter) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := m.open(&m.Reads, Other, func() (vfs.File, error) { return m.FS.Open(name, opts...) })
	if m.failures.note(name, extent{}, err); err == nil {
		f.(*file).name = name
	}
	return f, err
}

// OpenReadWrite implements vfs.FS.
func (m *Meter) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return m.open(&m.Writes, c, func() (vfs.File, error) { return m.FS.OpenReadWrite(name, c, opts...) })
}

// OpenDir implements vfs.FS.
func (m *Meter) OpenDir(name string) (vfs.File, error) {
	return m.open(&m.Writes, Other, func() (vfs.File, error) { return m.FS.OpenDir(name) })
}

// Unwrap implements vfs.FS.
func (m *Meter) Unwrap() vfs.FS { return m.FS }

type file struct {
	vfs.File
	meter   *Meter
	written *atomic.Uint64
	// name is set if the file is only read, and position is that of its next Read.
	name     string
	position int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.meter.failures.note(f.name, extent{f.position, len(p)}, err)
	f.position += int64(n)
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.meter.Reads.started.Add(1)
	defer f.meter.Reads.finished.Add(1)
	began := time.Since(origin)
	n, err := f.File.ReadAt(p, offset)
	f.meter.ReadTimes.Add(time.Since(origin) - began)
	f.meter.read.Add(uint64(n))
	f.meter.failures.note(f.name, extent{offset, len(p)}, err)
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	defer f.writing(len(p)).Add(1)
	return f.File.Write(p)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	defer f.writing(len(p)).Add(1)
	return f.File.WriteAt(p, offset)
}

// WritePartsAt implements gather.Writer.
func (f *file) WritePartsAt(parts [][]byte, offset int64) error {
	defer f.writing(gather.Size(parts)).Add(1)
	return gather.WriteAt(f.File, parts, offset)
}

func (f *file) Sync() error {
	defer f.writing(0).Add(1)
	return f.File.Sync()
}

func (f *file) SyncData() error {
	defer f.writing(0).Add(1)
	return f.File.SyncData()
}

// writing starts a write, and returns the counter that finishes it.
func (f *file) writing(bytes int) *atomic.Uint64 {
	f.written.Add(uint64(bytes))
	f.meter.Writes.started.Add(1)
	return &f.meter.Writes.finished
}
