package transport

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/wake"
)

// maxDirect is the most that a task writes itself: about 300 µs of work.
const maxDirect = 1 << 20

// Sender queues frames from many goroutines for one stream. Whatever gathers
// during a write goes out in the next one, so batches grow with the load and
// an idle stream adds no delay.
type Sender struct {
	limit         atomic.Int64
	backlog       atomic.Int64 // queued or being written
	wake, drained wake.Flag
	// job is not assigned if only Run writes.
	job rounds.Job
	// failed is set by Start. helped then says that a goroutine does the work of Run, or has failed at it.
	failed func()
	helped atomic.Bool

	mu     spin.Mutex
	queued *batch
	// wide says that the stream has needed more than a narrowBatch.
	wide bool
	// lease holds the backlog while charged is set.
	lease   ledger.Lease
	charged bool

	// writing is held by whoever writes, and guards the rest.
	writing sync.Mutex
	// stream is nil outside Run, unless Start has set it.
	stream io.Writer
	// batch was last taken from queued. Its rest, which begins with unsent, must go first and to the same stream.
	batch  *batch
	unsent []byte
}

// NewSender returns a sender that refuses frames while limit bytes are waiting.
func NewSender(limit int) *Sender {
	s := &Sender{wake: wake.New(), drained: wake.New()}
	s.limit.Store(int64(limit))
	return s
}

// NewSenderIn returns a sender whose frames a job of pool writes, once in a round. That
// leaves to Run what the stream does not take at once, and all of a stream that is no TryWriter.
// touches may name the memory that a write passes.
func NewSenderIn(pool *rounds.Pool, stage rounds.Stage, limit int, touches prefetch.Set) *Sender {
	s := NewSender(limit)
	s.job.Assign(pool, stage, s, touches.With(s))
	return s
}

// Move implements rounds.Mover.
func (s *Sender) Move(time.Time) (bytes int) {
	bytes = s.Backlog()
	s.Flush()
	return bytes
}

// Charge has the backlog count on an account, which may be nil, until Close. It must come before any frame.
func (s *Sender) Charge(account *ledger.Account) *Sender {
	if account != nil {
		s.lease, s.charged = account.Lease(), true
	}
	return s
}

// ExpectLarge says whether frames will be large, before the first of them shows it. It must come before any frame.
func (s *Sender) ExpectLarge(large bool) *Sender {
	s.wide = large
	return s
}

// Close drops the queued frames, and refuses further ones. Run must have returned, and the stream of Start must be closed.
func (s *Sender) Close() {
	s.limit.Store(0)
	s.setStream(nil)
	s.Discard()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lease.Release()
	s.charged = false
}

// Closed reports whether Close has been called.
func (s *Sender) Closed() bool { return s.limit.Load() == 0 }

// Adopt takes over the lease that was reserved for a frame which has just been queued.
func (s *Sender) Adopt(lease *ledger.Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.charged && lease != nil {
		// Send has charged for the frame as well.
		lease.Set(min(lease.Held(), s.Backlog()))
		s.lease.Set(max(s.lease.Held()-lease.Held(), 0))
		s.lease.Take(lease)
		s.chargeLocked()
	}
}

func (s *Sender) chargeLocked() {
	if s.charged {
		s.lease.Track(s.Backlog())
	}
}

// Drained is raised when a large backlog has shrunk.
func (s *Sender) Drained() <-chan struct{} { return s.drained }

// Send queues a frame whose body is what encode appends. It never blocks, and
// returns false if the queue is full.
func (s *Sender) Send(shard cluster.ShardID, encode func([]byte) []byte) bool {
	return s.SendParts(shard, encode, nil, nil)
}

// SendParts is Send for a body that goes on with parts, which lie in these buffers. It copies no large one.
func (s *Sender) SendParts(shard cluster.ShardID, encode func([]byte) []byte, parts [][]byte, in buffer.Retained) bool {
	queued := s.queue(shard, encode, parts, in)
	s.Wake()
	return queued
}

// Wake has the queued frames written soon.
func (s *Sender) Wake() {
	if s.job.Assigned() {
		s.job.Wake()
	} else {
		s.wake.Raise()
	}
}

// SendLater is Send for a frame that goes with the stream's next write, or after Wake or Flush.
func (s *Sender) SendLater(shard cluster.ShardID, encode func([]byte) []byte) bool {
	return s.queue(shard, encode, nil, nil)
}

func (s *Sender) queue(shard cluster.ShardID, encode func([]byte) []byte, parts [][]byte, in buffer.Retained) bool {
	if s.backlog.Load() >= s.limit.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued == nil {
		s.queued = newBatch(s.wide)
	}
	b := s.queued.last()
	start := len(b.bytes)
	b.bytes = encode(BeginFrame(b.bytes, shard))
	lent := b.add(parts, in)
	size := len(b.bytes) - start + lent
	setFrameSize(b.bytes[start:], size)
	s.wide = s.wide || len(b.bytes) > narrowBatch
	s.backlog.Add(int64(size))
	s.chargeLocked()
	return true
}

// Flush writes what is queued, as far as that takes no wait, and leaves the rest to Run.
func (s *Sender) Flush() {
	if s.Backlog() == 0 || s.tryWrite() {
		return
	}
	if s.wake.Raise(); s.failed != nil && !s.helped.Swap(true) {
		go s.help()
	}
}

// Start takes the place of Run for a sender in a pool that has one stream, until Close. It must come before any frame.
// It needs a goroutine only while the stream is slow to take a write. If that fails, it calls failed.
func (s *Sender) Start(w io.Writer, failed func()) {
	s.failed = failed
	s.setStream(w)
}

func (s *Sender) help() {
	for {
		select {
		case <-s.wake:
			if s.writeAll() != nil {
				s.failed()
				return
			}
		default:
			// A Flush may have raised the flag just now, and left it to this goroutine.
			if s.helped.Store(false); len(s.wake) == 0 || s.helped.Swap(true) {
				return
			}
		}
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
	for s.takeBatch(); len(s.unsent) > 0; {
		piece := len(s.unsent)
		written := TryWrite(s.stream, s.unsent)
		if s.advance(written); written < piece {
			return false
		}
	}
	return true
}

// Backlog is the number of bytes that have not been written yet.
func (s *Sender) Backlog() int { return int(s.backlog.Load()) }

// PrefetchBacklog asks for what Backlog reads.
func (s *Sender) PrefetchBacklog() {
	// The compiler's own check for nil would read the sender, and wait for it.
	if s != nil {
		prefetch.Read(&s.backlog)
	}
}

// Discard drops the queued frames.
func (s *Sender) Discard() {
	if queued := s.take(); queued != nil {
		s.shrink(queued.drop())
	}
}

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
	for s.stream = w; len(s.unsent) > 0; {
		s.advance(len(s.unsent))
	}
}

func (s *Sender) writeAll() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.stream == nil {
		return nil
	}
	if err := s.writeUnsent(); err != nil {
		return err
	}
	s.takeBatch()
	return s.writeUnsent()
}

// writeUnsent keeps unsent after a failure, so that no other frame follows a torn one.
func (s *Sender) writeUnsent() error {
	for len(s.unsent) > 0 {
		if _, err := s.stream.Write(s.unsent); err != nil {
			return err
		}
		s.advance(len(s.unsent))
	}
	return nil
}

func (s *Sender) takeBatch() {
	if s.batch = s.take(); s.batch != nil {
		s.unsent = s.batch.next()
	}
}

func (s *Sender) advance(written int) {
	s.shrink(written)
	if s.unsent = s.unsent[written:]; len(s.unsent) > 0 {
		return
	}
	if s.unsent = s.batch.next(); len(s.unsent) == 0 {
		s.batch.drop()
		s.batch, s.unsent = nil, nil
	}
}

func (s *Sender) shrink(bytes int) {
	if before := s.backlog.Add(-int64(bytes)) + int64(bytes); before < wire.Large {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chargeLocked()
	s.drained.Raise()
}

func (s *Sender) take() (queued *batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queued, s.queued = s.queued, nil
	return queued
}
