package transport

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wake"
)

const (
	// A buffer that has grown past this part of the limit is left to the garbage collector.
	idleBuffersInLimit = 64
	// maxDirect is the most that an Outbox writes itself: about 50 µs of work.
	maxDirect = 128 << 10
)

// Sender queues frames from many goroutines for one stream. Whatever gathers
// during a write goes out in the next one, so batches grow with the load and
// an idle stream adds no delay.
type Sender struct {
	limit   int64
	backlog atomic.Int64 // queued or being written
	wake    wake.Flag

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

// Send queues a frame whose body is what encode appends. It never blocks, and
// returns false if the queue is full.
func (s *Sender) Send(shard cluster.ShardID, encode func([]byte) []byte) bool {
	return (*Outbox)(nil).Send(s, shard, encode)
}

// Outbox holds back one goroutine's frames until Flush, which then makes one
// write to each stream and wakes nobody. A nil Outbox holds nothing back.
type Outbox struct{ senders []*Sender }

// Later is an Outbox for any goroutine, and is never flushed. Its frames go
// with the stream's next write, or at Sender.Hurry.
var Later = new(Outbox)

// Send is Sender.Send. The caller must not block until it has called Flush.
func (o *Outbox) Send(s *Sender, shard cluster.ShardID, encode func([]byte) []byte) bool {
	if s.backlog.Load() >= s.limit {
		return false
	}
	s.mu.Lock()
	start := len(s.queued)
	s.queued = encode(BeginFrame(s.queued, shard))
	EndFrame(s.queued[start:])
	s.backlog.Add(int64(len(s.queued) - start))
	s.mu.Unlock()
	if o == nil {
		s.Hurry()
	} else if o != Later && !slices.Contains(o.senders, s) {
		o.senders = append(o.senders, s)
	}
	return true
}

// Flush never blocks. What a stream does not take at once is left to its Run.
func (o *Outbox) Flush() {
	for _, s := range o.senders {
		if !s.writeDirectly() {
			s.Hurry()
		}
	}
	clear(o.senders)
	o.senders = o.senders[:0]
}

// writeDirectly reports whether all that was queued has been written.
func (s *Sender) writeDirectly() bool {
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

// Hurry has Run write what is queued.
func (s *Sender) Hurry() {
	s.wake.Raise()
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
