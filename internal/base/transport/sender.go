package transport

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/rounds"
	"example.com/catena/internal/base/wake"
)

const (
	// A buffer that has grown past this part of the limit is left to the garbage collector.
	idleBuffersInLimit = 64
	// maxDirect is the most that a task writes itself: about 300 µs of work.
	maxDirect = 1 << 20
)

// Sender queues frames from many goroutines for one stream. Whatever gathers
// during a write goes out in the next one, so batches grow with the load and
// an idle stream adds no delay.
type Sender struct {
	limit   int64
	backlog atomic.Int64 // queued or being written
	wake    wake.Flag
	task    *rounds.Task

	mu     sync.Mutex
	queued []byte

	// writing is held by whoever writes, and guards the rest.
	writing sync.Mutex
	// stream is nil outside Run.
	stream io.Writer
	// batch was last taken from queued. Its end, unsent, must go first and to the same stream.
	batch, unsent []byte
}

// NewSender returns a sender that refuses frames while limit bytes are waiting.
func NewSender(limit int) *Sender {
	return &Sender{limit: int64(limit), wake: wake.New()}
}

// NewSenderIn returns a sender whose frames a task of pool writes, once in a round. That
// leaves to Run what the stream does not take at once, and all of a stream that is no TryWriter.
func NewSenderIn(pool *rounds.Pool, limit int) *Sender {
	s := NewSender(limit)
	s.task = pool.NewTask(func(time.Time) { s.Flush() })
	return s
}

// Send queues a frame whose body is what encode appends. It never blocks, and
// returns false if the queue is full.
func (s *Sender) Send(shard cluster.ShardID, encode func([]byte) []byte) bool {
	queued := s.SendLater(shard, encode)
	if s.task != nil {
		s.task.Wake()
	} else {
		s.wake.Raise()
	}
	return queued
}

// SendLater is Send for a frame that goes with the stream's next write, or at Flush.
func (s *Sender) SendLater(shard cluster.ShardID, encode func([]byte) []byte) bool {
	if s.backlog.Load() >= s.limit {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	start := len(s.queued)
	s.queued = encode(BeginFrame(s.queued, shard))
	EndFrame(s.queued[start:])
	s.backlog.Add(int64(len(s.queued) - start))
	return true
}

// Flush writes what is queued, as far as that takes no wait, and leaves the rest to Run.
func (s *Sender) Flush() {
	if s.Backlog() > 0 && !s.tryWrite() {
		s.wake.Raise()
	}
}

// tryWrite reports whether all that was queued has been written.
func (s *Sender) tryWrite() bool {
	if s.Backlog() > maxDirect || !s.writing.TryLock() {
		return false
	}
	defer s.writing.Unlock()
	if s.stream == nil || len(s.unsent) > 0 {
		return false
	}
	if s.takeBatch(); len(s.unsent) > 0 {
		s.advance(TryWrite(s.stream, s.unsent))
	}
	return len(s.unsent) == 0
}

// Backlog is the number of bytes that have not been written yet.
func (s *Sender) Backlog() int { return int(s.backlog.Load()) }

// Discard drops the queued frames.
func (s *Sender) Discard() { s.backlog.Add(-int64(len(s.take(nil)))) }

// Run writes frames until stop is closed or a write fails. Frames that were
// partly written are lost; Run may then be called again with a new stream.
func (s *Sender) Run(w io.Writer, stop <-chan struct{}) error {
	s.setStream(w)
	defer s.setStream(nil)
	for {
		select {
		case <-s.wake:
		case <-stop:
			return nil
		}
		if err := s.writeAll(); err != nil {
			return err
		}
	}
}

func (s *Sender) setStream(w io.Writer) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.stream = w
	s.advance(len(s.unsent))
}

func (s *Sender) writeAll() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.writeUnsent(); err != nil {
		return err
	}
	s.takeBatch()
	return s.writeUnsent()
}

// writeUnsent keeps unsent after a failure, so that no other frame follows a torn one.
func (s *Sender) writeUnsent() error {
	if len(s.unsent) == 0 {
		return nil
	}
	if _, err := s.stream.Write(s.unsent); err != nil {
		return err
	}
	s.advance(len(s.unsent))
	return nil
}

func (s *Sender) takeBatch() {
	s.batch = s.take(s.batch)
	s.unsent = s.batch
}

func (s *Sender) advance(written int) {
	s.backlog.Add(-int64(written))
	if s.unsent = s.unsent[written:]; len(s.unsent) == 0 && int64(cap(s.batch)) > s.limit/idleBuffersInLimit {
		s.batch, s.unsent = nil, nil
	}
}

func (s *Sender) take(spare []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.queued
	s.queued = spare[:0]
	return batch
}
