package logging

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
)

func TestAFloodIsCutAndCountedAndHidesNothingElse(t *testing.T) {
	var out strings.Builder
	h, err := Options{LogFormat: "json", LogLevel: "info"}.handler(&out)
	if err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	say := func(after time.Duration, message string) {
		if err := h.WithAttrs([]slog.Attr{slog.Int("shard", 1)}).Handle(t.Context(), slog.NewRecord(start.Add(after), slog.LevelWarn, message, 0)); err != nil {
			t.Fatal(err)
		}
	}
	before, _ := Counts()
	for range burst + 5000 {
		say(0, "flood")
	}
	say(0, "other")
	say(time.Second, "flood")

	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	if len(lines) != burst+2 || !strings.Contains(lines[burst], `"other"`) || !strings.HasSuffix(lines[burst+1], `"omitted":5000}`) {
		t.Errorf("got %d lines, ending in %q", len(lines), lines[len(lines)-2:])
	}
	if after, _ := Counts(); after-before != burst+5002 {
		t.Errorf("counted %d warnings", after-before)
	}
}

func TestLevels(t *testing.T) {
	for level, want := range map[string]int{"debug": 4, "info": 3, "warn": 2, "error": 1} {
		var out strings.Builder
		h, err := Options{LogFormat: "text", LogLevel: level}.handler(&out)
		if err != nil {
			t.Fatal(err)
		}
		for _, at := range []slog.Level{slog.LevelDebug, slog.LevelInfo, slog.LevelWarn, slog.LevelError} {
			slog.New(h).Log(t.Context(), at, "event", "node", "two\nlines")
		}
		if got := strings.Count(out.String(), "\n"); got != want {
			t.Errorf("level %s gave %d lines, want %d", level, got, want)
		}
	}
}

func TestNoLineOfTheAuditIsLeftOut(t *testing.T) {
	var out strings.Builder
	h, err := Options{LogFormat: "json", LogLevel: "error"}.handler(&out)
	if err != nil {
		t.Fatal(err)
	}
	for range 3 * burst {
		slog.New(h).Log(t.Context(), transport.AuditLevel, "clear_partition")
	}
	if got := strings.Count(out.String(), `"level":"AUDIT"`); got != 3*burst {
		t.Errorf("got %d of %d lines", got, 3*burst)
	}
}
