package wal

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/files/gather"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/diskmeter"
)

// keepOpen is about how long an extender waits for more. So a quiet shard has no file open, and a draft that is removed gives its space back.
const keepOpen = 500 * time.Millisecond

// A goroutine that a loop wakes may wait milliseconds for a core, and all of the shard's later entries wait with it.
// So while the disk takes less time than that hand-over, a loop writes the extension itself (journal/stalls.md).
const (
	briefExtension = 200 * time.Microsecond
	// One stall counts for no more than this, which is enough to end the loops' writing for some extensions.
	longestCounted = 10 * briefExtension
	largestInLoop  = 512 << 10
)

// extender writes one shard's extensions one by one, so that the values that come meanwhile share a sync.
type extender struct {
	shard *Shard
	// due wakes its goroutine, which writes what task does not.
	due  wake.Flag
	task *rounds.Task
	// wrote says that task has written since the goroutine last looked.
	wrote atomic.Bool

	// writing is held by whoever writes, and guards the rest.
	writing sync.Mutex
	// handle is nil, or has that draft open.
	handle vfs.File
	draft  draftID
}

func (s *Shard) startExtenderLocked() {
	x := &extender{shard: s, due: wake.New()}
	s.extender, x.task = x, s.log.rounds.NewTask(x.runInLoop)
	s.log.workers.Go(x.run)
}

// callLocked has the shard's oldest extension written.
func (x *extender) callLocked() {
	if x.mayUseLoopLocked() {
		x.task.Wake()
	} else {
		x.due.Raise()
	}
}

// mayUseLoopLocked allows one loop at a time, so a disk that stalls takes no other. The pool's spare loop is for the log's
// rounds, so the task does not call Block, and a loop that stays in it is relieved. With one core, other tasks may wait for that.
func (x *extender) mayUseLoopLocked() bool {
	d := &x.shard.log.drafts
	return d.usualWrite < briefExtension && !d.inLoop && x.shard.extensions[0].size <= largestInLoop
}

// pendingLocked reports whether there is an extension for x, which may have retired.
func (x *extender) pendingLocked() bool {
	return x.shard.extender == x && len(x.shard.extensions) > 0 && x.shard.log.err == nil
}

func (x *extender) runInLoop(time.Time) {
	l := x.shard.log
	if !x.writing.TryLock() {
		x.due.Raise()
		return
	}
	defer x.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if x.pendingLocked() && x.mayUseLoopLocked() {
		l.drafts.inLoop = true
		x.writeNextLocked()
		l.drafts.inLoop = false
		x.wrote.Store(true)
	}
	if x.pendingLocked() {
		x.callLocked()
	}
}

func (x *extender) run() {
	l := x.shard.log
	idle := time.NewTimer(keepOpen)
	defer idle.Stop()
	for more := true; more; idle.Reset(keepOpen) {
		select {
		case <-x.due:
			for x.writeInTurn() {
			}
		case <-idle.C:
			more = x.wrote.Swap(false) || !x.retire()
		case <-l.witness.stopped:
			more = false
		}
	}
	x.task.Stop()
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

// writeInTurn writes the shard's oldest extension, if it has one, and reports whether another is to follow.
func (x *extender) writeInTurn() bool {
	l := x.shard.log
	l.drafts.writing <- struct{}{}
	defer func() { <-l.drafts.writing }()
	x.writing.Lock()
	defer x.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if x.pendingLocked() {
		x.writeNextLocked()
	}
	return x.pendingLocked()
}

// writeNextLocked lets go of the log's lock meanwhile.
func (x *extender) writeNextLocked() {
	s, l := x.shard, x.shard.log
	e := s.extensions[0]
	e.begun = true
	l.mu.Unlock()
	began := time.Now()
	err := x.write(e)
	if err == nil {
		err = x.handle.SyncData()
	}
	took := time.Since(began)
	l.mu.Lock()
	if err != nil {
		l.failLocked(err)
	}
	if l.err != nil {
		return
	}
	l.drafts.usualWrite += (min(took, longestCounted) - l.drafts.usualWrite) / 8
	l.finishExtensionLocked(e)
	if wake := s.wake; wake != nil {
		l.mu.Unlock()
		wake()
		l.mu.Lock()
	}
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
