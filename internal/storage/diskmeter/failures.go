package diskmeter

import (
	"errors"
	"io"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// extent is a part of a file.
type extent struct {
	offset int64
	size   int
}

// failures has, for each file that the disk could not read, the last read that failed.
type failures struct {
	mu   sync.Mutex
	last map[string]extent
}

func (f *failures) note(name string, e extent, err error) {
	if err == nil || !durable.Unreadable(err) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last == nil {
		f.last = map[string]extent{}
	}
	f.last[name] = e
}

// ReadsAgain repeats the reads that have failed, and reports whether one of them works now.
func (m *Meter) ReadsAgain(options ...vfs.OpenOption) bool {
	m.failures.mu.Lock()
	failed := maps.Clone(m.failures.last)
	m.failures.mu.Unlock()
	for name, e := range failed {
		f, err := m.FS.Open(name, options...)
		if err != nil {
			continue
		}
		_, err = f.ReadAt(make([]byte, e.size), e.offset)
		if f.Close() == nil && (err == nil || errors.Is(err, io.EOF)) {
			return true
		}
	}
	return false
}
