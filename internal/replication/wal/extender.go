package wal

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/gather"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/diskmeter"
)

// keepOpen is how long an extender waits for more. So a quiet shard has no file open, and a draft that is removed gives its space back.
const keepOpen = 500 * time.Millisecond

// extender writes one shard's extensions one by one, so that the values that come meanwhile share a sync.
type extender struct {
	shard *Shard
	// due says that the shard has an extension again.
	due wake.Flag
	// handle is nil, or has that draft open.
	handle vfs.File
	draft  draftID
}

func (x *extender) run() {
	l := x.shard.log
	idle := time.NewTimer(keepOpen)
	defer idle.Stop()
	for more := true; more; idle.Reset(keepOpen) {
		select {
		case <-x.due:
			for x.writeNext() {
			}
		case <-idle.C:
			more = !x.retire()
		case <-l.witness.stopped:
			more = false
		}
	}
	if err := x.close(); err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.failLocked(err)
	}
}

// retire leaves the next extension to a new extender, unless it has come already.
func (x *extender) retire() bool {
	s := x.shard
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	if len(s.extensions) == 0 {
		s.extender = nil
	}
	return s.extender == nil
}

// writeNext writes the shard's oldest extension, and reports whether another is to follow.
func (x *extender) writeNext() bool {
	s, l := x.shard, x.shard.log
	l.drafts.writing <- struct{}{}
	l.mu.Lock()
	e := s.extensions[0]
	e.begun = true
	err := l.err
	l.mu.Unlock()
	if err == nil {
		err = x.write(e)
	}
	if err == nil {
		err = x.handle.SyncData()
	}
	<-l.drafts.writing
	l.mu.Lock()
	if err != nil {
		l.failLocked(err)
	}
	if l.err != nil {
		l.mu.Unlock()
		return false
	}
	l.finishExtensionLocked(e)
	wake, more := s.wake, len(s.extensions) > 0
	l.mu.Unlock()
	if wake != nil {
		wake()
	}
	return more
}

// padding fills an extension's last block.
var padding [maxBlockSize]byte

// write goes through the page cache, where logins and the collector then find the values.
// It covers whole blocks, since the kernel would read a spare's page before it changed a part of it.
func (x *extender) write(e *extension) error {
	if err := x.open(e.id); err != nil {
		return err
	}
	parts := make([][]byte, 0, 3*len(e.frames)+1)
	for _, frame := range e.frames {
		parts = append(parts, frame.Before, frame.Value, frame.After)
	}
	parts = append(parts, padding[:roundUp(e.size, e.block)-e.size])
	return gather.WriteAt(x.handle, parts, int64(e.offset))
}

func (x *extender) open(id draftID) error {
	if x.handle != nil && x.draft == id {
		return nil
	}
	if err := x.close(); err != nil {
		return err
	}
	l := x.shard.log
	handle, err := l.fs.OpenReadWrite(l.draftPath(id), diskmeter.Packs)
	if err == nil {
		x.handle, x.draft = handle, id
	}
	return err
}

func (x *extender) close() error {
	handle := x.handle
	if x.handle = nil; handle == nil {
		return nil
	}
	return handle.Close()
}
