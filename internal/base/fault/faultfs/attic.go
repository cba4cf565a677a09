//go:build faults

package faultfs

import (
	"errors"
	"io"
	"os"
	"sync"
)

// attic keeps the bytes that one file's unsynced writes have replaced. They
// are in a file without a name, since they stand for what is on a disk, and in
// the heap they would count against the node's memory budget.
type attic struct {
	dir string

	mu   sync.Mutex
	file *os.File // nil until something is kept
	end  int64
	held int // counts the pieces that have not been released
}

// keep copies length bytes of a file. The copy is valid until it is released.
func (a *attic) keep(from *os.File, offset, length int64) (*io.SectionReader, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if length > 0 {
		if err := a.copyLocked(io.NewSectionReader(from, offset, length)); err != nil {
			return nil, err
		}
	}
	piece := io.NewSectionReader(a.file, a.end, length)
	a.end += length
	a.held++
	return piece, nil
}

var copyBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func (a *attic) copyLocked(from io.Reader) (err error) {
	if a.file == nil {
		if a.file, err = os.CreateTemp(a.dir, "attic"); err != nil {
			return err
		}
		err = os.Remove(a.file.Name())
	}
	buffer := copyBuffers.Get().(*[64 << 10]byte)
	defer copyBuffers.Put(buffer)
	_, failed := io.CopyBuffer(io.NewOffsetWriter(a.file, a.end), from, buffer[:])
	return errors.Join(err, failed)
}

// release gives up so many pieces. Their room is used again once none is left.
func (a *attic) release(pieces int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.held -= pieces; a.held == 0 {
		a.end = 0
	}
}

func (a *attic) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.file != nil {
		_ = a.file.Close()
	}
}
