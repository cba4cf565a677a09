package reshard

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/durable"
)

// Sighting is a node's memory of a client that cannot follow a move. A file exists
// for as long as that lasts, and a restart begins the time anew, so no clock is trusted.
type Sighting struct {
	fs     vfs.FS
	path   string
	until  time.Time
	stored bool
	recent atomic.Bool
}

// OpenSighting takes a node's folder.
func OpenSighting(files vfs.FS, dir string, now time.Time) *Sighting {
	s := &Sighting{fs: files, path: files.PathJoin(dir, "old-client")}
	if _, err := files.Stat(s.path); !errors.Is(err, fs.ErrNotExist) {
		s.until, s.stored = now.Add(rest), true
		s.recent.Store(true)
	}
	return s
}

// Recent reports whether splits must wait. Any goroutine may call it.
func (s *Sighting) Recent() bool { return s.recent.Load() }

// Note takes whether such a client is connected. After an error, the next call tries again.
func (s *Sighting) Note(connected bool, now time.Time) (err error) {
	if connected {
		s.until = now.Add(rest)
	}
	recent := now.Before(s.until)
	if s.recent.Store(recent); recent == s.stored {
		return nil
	}
	if recent {
		err = durable.ReplaceFile(s.fs, s.path, nil)
	} else {
		err = s.fs.RemoveAll(s.path)
	}
	if err == nil {
		s.stored = recent
	}
	return err
}
