package logging

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A queue holds maxLines, which covers the bursts of several messages.
	maxLines = 4096
	// flushTimeout is how long a process that ends waits for its log's reader.
	flushTimeout = time.Second
	// The lines of the audit are waited for up to longestSettling at a stretch. It takes timeForSettling times as long to earn that again.
	longestSettling = 50 * time.Millisecond
	timeForSettling = 10
)

// Queue stands between a server and the reader of its log, so that a reader which is stuck or gone holds up no work.
// Lines that find it full are lost, and counted in a later one.
type Queue struct {
	lines chan line
	lost  atomic.Int64

	settling  sync.Mutex
	allowance time.Duration
	settledAt time.Time
}

// line has text, or else flushed, which is closed when its turn comes.
type line struct {
	text    []byte
	flushed chan struct{}
}

// NewQueue returns a queue that writes to out for as long as the process lives.
func NewQueue(out io.Writer) *Queue {
	q := &Queue{lines: make(chan line, maxLines)}
	go func() {
		for l := range q.lines {
			if l.flushed != nil {
				close(l.flushed)
			} else if _, err := out.Write(l.text); err == nil && len(q.lines) == 0 && q.lost.Load() > 0 {
				slog.Warn("lines of this log were lost, since its reader did not keep up", "lines", q.lost.Swap(0))
			}
		}
	}()
	return q
}

// Write never blocks or fails.
func (q *Queue) Write(p []byte) (int, error) {
	select {
	case q.lines <- line{text: bytes.Clone(p)}:
	default:
		q.lost.Add(1)
	}
	return len(p), nil
}

// Flush waits a little while for the lines so far to be written.
func (q *Queue) Flush() { q.flushWithin(flushTimeout) }

// settle follows a line of the audit, so that no kill finds the call done and its line still in the process.
// Its caller may be a replica's step. So all waits together have an allowance, which only a slow reader uses up.
func (q *Queue) settle() {
	q.settling.Lock()
	defer q.settling.Unlock()
	began := time.Now()
	q.allowance = min(q.allowance+began.Sub(q.settledAt)/timeForSettling, longestSettling)
	if q.allowance > 0 {
		q.flushWithin(q.allowance)
	}
	q.settledAt = time.Now()
	q.allowance = max(q.allowance-q.settledAt.Sub(began), 0)
}

func (q *Queue) flushWithin(patience time.Duration) {
	late, flushed := time.After(patience), make(chan struct{})
	select {
	case q.lines <- line{flushed: flushed}:
	case <-late:
		return
	}
	select {
	case <-flushed:
	case <-late:
	}
}
