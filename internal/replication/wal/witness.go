package wal

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/wake"
)

const (
	// witnessEvery is the least time between two writes of the witness.
	witnessEvery = 50 * time.Millisecond
	// lookEvery is how often an idle log makes sure that its folder is still there.
	lookEvery = 250 * time.Millisecond
	// witnessSize is one sector. The place and its checksum are at its start.
	witnessSize = 512
	placeSize   = 8 + 4
)

// place is an offset in a segment.
type place struct {
	segment uint64
	offset  uint32
}

func (p place) before(q place) bool {
	return p.segment < q.segment || p.segment == q.segment && p.offset < q.offset
}

func (p place) encode() []byte {
	b := le.AppendUint32(le.AppendUint64(make([]byte, 0, witnessSize), p.segment), p.offset)
	return le.AppendUint32(b, payloadSum(b))[:witnessSize]
}

// end is where the records of a log that was recovered intact end.
func (c *checkpoint) end() place {
	if len(c.files) == 0 {
		return place{}
	}
	own := c.files[len(c.files)-1]
	return place{own.number, own.used}
}

// witness is a file with a place up to which the log has been synced. A log that
// has lost its last records, or is an older copy, looks sound by itself, but ends
// before that place. An old or bad witness only proves less, so no round waits for
// it, and it is not synced while the log runs.
type witness struct {
	path    string
	handle  vfs.File
	moved   wake.Flag
	stopped chan struct{}
}

// newWitness puts the file beside the log's folder, so that it stays when that is replaced.
func newWitness(fsys vfs.FS, dir string) witness {
	dir = fsys.PathJoin(dir)
	path := fsys.PathJoin(fsys.PathDir(dir), "end-of-"+fsys.PathBase(dir))
	return witness{path: path, moved: wake.New(), stopped: make(chan struct{})}
}

// readWitness returns the zero place unless the file is intact.
func (l *Log) readWitness() (place, error) {
	b, err := durable.ReadFile(l.fs, l.witness.path)
	if err != nil && !durable.Lost(err) {
		return place{}, err
	}
	if len(b) < placeSize+4 || le.Uint32(b[placeSize:]) != payloadSum(b[:placeSize]) {
		return place{}, nil
	}
	return place{le.Uint64(b), le.Uint32(b[8:])}, nil
}

// openWitness replaces the file durably, since what it said of a lost log would condemn the next one too.
func (l *Log) openWitness() (err error) {
	if err := durable.ReplaceFile(l.fs, l.witness.path, l.syncedTo.encode()); err != nil {
		return err
	}
	l.witness.handle, err = l.fs.OpenReadWrite(l.witness.path, vfs.WriteCategoryUnspecified)
	return err
}

func (l *Log) testify() error {
	l.mu.Lock()
	synced := l.syncedTo
	l.mu.Unlock()
	_, err := l.witness.handle.WriteAt(synced.encode(), 0)
	return err
}

// lookForSegment is for a log that has no rounds. Its node would pass for a copy of its shards until the next write.
func (l *Log) lookForSegment() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.filling.file
	if err := l.unlocked(func() error { return l.checkInPlace(f) }); f == l.filling.file {
		return err
	}
	return nil
}

func (l *Log) runWitness() {
	for {
		var err error
		select {
		case <-l.witness.moved:
			err = l.testify()
		case <-time.After(lookEvery):
			err = l.lookForSegment()
		case <-l.witness.stopped:
			return
		}
		if err != nil {
			l.mu.Lock()
			l.failLocked(err)
			l.mu.Unlock()
		}
		select {
		case <-time.After(witnessEvery):
		case <-l.witness.stopped:
		}
	}
}
