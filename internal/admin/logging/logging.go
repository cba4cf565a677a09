// Package logging sets up a server's structured log. Above the debug level no
// message can flood it: each has an allowance of its own, and the next line
// that gets through says how many were left out. Only the lines of the audit have no limit.
package logging

import (
	"context"
	"io"
	"log"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"example.com/catena/internal/base/net/transport"
)

// Options are a server's flags for its log.
type Options struct {
	LogFormat string `default:"text" enum:"text,json" help:"Format of the log: ${enum}."`
	LogLevel  string `default:"info" enum:"debug,info,warn,error" help:"Lowest level to log: ${enum}."`
}

// A message may be logged burst times at once, which covers a line for every
// node of a rack or every replica of a node, and then perSecond times a second.
const (
	burst     = 200
	perSecond = 1
)

var warningCount, errorCount atomic.Uint64

// Counts returns how many warnings and errors the process has had, logged or not.
func Counts() (warnings, errors uint64) { return warningCount.Load(), errorCount.Load() }

// Start sends everything that the process logs to out.
func (o Options) Start(out io.Writer) error {
	h, err := o.handler(out)
	if err != nil {
		return err
	}
	slog.SetDefault(slog.New(h))
	// net/http puts the peer's address in its messages. As an attribute, that
	// text leaves them one allowance to share.
	log.SetOutput(Lines{slog.LevelWarn, "a library reports"})
	return nil
}

func (o Options) handler(out io.Writer) (slog.Handler, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(o.LogLevel)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{ReplaceAttr: nameAuditLevel}
	var h slog.Handler = slog.NewTextHandler(out, options)
	if o.LogFormat == "json" {
		h = slog.NewJSONHandler(out, options)
	}
	queue, _ := out.(*Queue)
	return limited{h, level, queue, &allowances{byMessage: map[string]*allowance{}}}, nil
}

func nameAuditLevel(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.LevelKey && a.Value.Any() == any(transport.AuditLevel) {
		return slog.String(a.Key, "AUDIT")
	}
	return a
}

// Lines is a writer that logs each write as the "text" of one record.
type Lines struct {
	Level   slog.Level
	Message string
}

func (l Lines) Write(p []byte) (int, error) {
	slog.Log(context.Background(), l.Level, l.Message, "text", strings.TrimSpace(string(p)))
	return len(p), nil
}

type limited struct {
	next  slog.Handler
	level slog.Level
	// queue is nil if lines are written at once.
	queue *Queue
	*allowances
}

// Enabled lets all warnings through to Handle, which counts them.
func (l limited) Enabled(_ context.Context, level slog.Level) bool {
	return level >= min(l.level, slog.LevelWarn) || level == transport.AuditLevel
}

func (l limited) WithAttrs(attrs []slog.Attr) slog.Handler {
	l.next = l.next.WithAttrs(attrs)
	return l
}

func (l limited) WithGroup(name string) slog.Handler {
	l.next = l.next.WithGroup(name)
	return l
}

func (l limited) Handle(ctx context.Context, r slog.Record) error {
	if r.Level == transport.AuditLevel {
		if l.queue != nil {
			defer l.queue.settle()
		}
		return l.next.Handle(ctx, r)
	}
	if r.Level >= slog.LevelError {
		errorCount.Add(1)
	} else if r.Level >= slog.LevelWarn {
		warningCount.Add(1)
	}
	if r.Level < l.level {
		return nil
	}
	if r.Level > slog.LevelDebug {
		allowed, omitted := l.take(&r)
		if !allowed {
			return nil
		}
		if omitted > 0 {
			r = r.Clone()
			r.AddAttrs(slog.Int("omitted", omitted))
		}
	}
	return l.next.Handle(ctx, r)
}

// maxMessages bounds the table, since Raft's messages are not constants.
const maxMessages = 1024

type allowances struct {
	mu        sync.Mutex
	byMessage map[string]*allowance
}

type allowance struct {
	limiter *rate.Limiter
	omitted int
}

func (as *allowances) take(r *slog.Record) (allowed bool, omitted int) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a := as.byMessage[r.Message]
	if a == nil {
		if len(as.byMessage) >= maxMessages {
			clear(as.byMessage)
		}
		a = &allowance{limiter: rate.NewLimiter(perSecond, burst)}
		as.byMessage[r.Message] = a
	}
	if !a.limiter.AllowN(r.Time, 1) {
		a.omitted++
		return false, 0
	}
	omitted, a.omitted = a.omitted, 0
	return true, omitted
}
