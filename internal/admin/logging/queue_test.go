package logging

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
)

func TestAStuckReaderCostsLinesWhichAreCounted(t *testing.T) {
	reader, writer := io.Pipe()
	q := NewQueue(writer)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(q, nil)))
	for range 2 * maxLines {
		slog.Info("flood")
	}
	kept := 0
	for lines := bufio.NewScanner(reader); lines.Scan() && strings.Contains(lines.Text(), "flood"); {
		kept++
	}
	if kept < maxLines || kept > maxLines+1 {
		t.Errorf("%d lines came before the count of the lost ones", kept)
	}
}

// slowReader takes so long for each line.
type slowReader struct {
	delay time.Duration
	lines atomic.Int64
}

func (r *slowReader) Write(p []byte) (int, error) {
	time.Sleep(r.delay)
	r.lines.Add(1)
	return len(p), nil
}

// auditTo returns a function that logs a line of the audit through a queue. It is for a bubble.
func auditTo(t *testing.T, reader *slowReader) func() {
	q := NewQueue(reader)
	t.Cleanup(func() {
		close(q.lines)
		time.Sleep(2 * maxLines * reader.delay)
	})
	h, err := Options{LogLevel: "info"}.handler(q)
	if err != nil {
		t.Fatal(err)
	}
	return func() { slog.New(h).Log(t.Context(), transport.AuditLevel, "clear_partition") }
}

func TestALineOfTheAuditHasLeftTheProcessBeforeItsCallActs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := &slowReader{delay: 5 * time.Millisecond}
		audit := auditTo(t, reader)
		for want := int64(1); want <= 100; want++ {
			if audit(); reader.lines.Load() != want {
				t.Fatalf("line %d is still in the queue", want)
			}
			time.Sleep(timeForSettling * reader.delay)
		}
	})
}

func TestASlowReaderOfTheAuditHoldsWorkUpOnlyBriefly(t *testing.T) {
	for _, delay := range []time.Duration{longestSettling / 2, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			audit, began := auditTo(t, &slowReader{delay: delay}), time.Now()
			for range 1000 {
				audit()
			}
			if waited := time.Since(began); waited > longestSettling {
				t.Fatalf("with %v for each line, the calls waited for %v", delay, waited)
			}
		})
	}
}
