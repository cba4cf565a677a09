package transport

import (
	"io"
	"sync"
	"sync/atomic"

	"example.com/catena/internal/cluster"
)

// A buffer that has grown past this is left to the garbage collector.
const maxIdleBuffer = 2 << 20

// Sender queues frames from many goroutines for one stream. Whatever gathers
// during a write goes out in the next one, so batches grow with the load and
// an idle stream adds no delay.
type Sender struct {
	limit   int64
	backlog atomic.Int64 // queued or being written
	wake    chan struct{}

	mu     sync.Mutex
	queued []byte
}

// NewSender returns a sender that refuses frames while limit bytes are waiting.
func NewSender(limit int) *Sender {
	return &Sender{limit: int64(limit), wake: make(chan struct{}, 1)}
}

// Send queues a frame whose body is what encode appends. It never blocks, and
// returns false if the queue is full.
func (s *Sender) Send(shard cluster.ShardID, encode func([]byte) []byte) bool {
	if s.backlog.Load() >= s.limit {
		return false
	}
	s.mu.Lock()
	start := len(s.queued)
	s.queued = encode(BeginFrame(s.queued, shard))
	EndFrame(s.queued[start:])
	s.backlog.Add(int64(len(s.queued) - start))
	s.mu.Unlock()
	if start == 0 {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// Backlog is the number of bytes that have not been written yet.
func (s *Sender) Backlog() int { return int(s.backlog.Load()) }

// Discard drops the queued frames.
func (s *Sender) Discard() { s.backlog.Add(-int64(len(s.take(nil)))) }

// Run writes frames until stop is closed or a write fails. Frames that were in
// a failed write are lost; Run may then be called again with a new stream.
func (s *Sender) Run(w io.Writer, stop <-chan struct{}) error {
	var batch []byte
	for {
		select {
		case <-s.wake:
		case <-stop:
			return nil
		}
		if batch = s.take(batch); len(batch) == 0 {
			continue
		}
		_, err := w.Write(batch)
		s.backlog.Add(-int64(len(batch)))
		if err != nil {
			return err
		}
		if cap(batch) > maxIdleBuffer {
			batch = nil
		}
	}
}

func (s *Sender) take(spare []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.queued
	s.queued = spare[:0]
	return batch
}
