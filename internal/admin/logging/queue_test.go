package logging

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"testing"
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
