package disk

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOpenDoesNotWaitForACompaction(t *testing.T) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	failed := func(err error) { t.Error(err) }
	s := NewShared(vfs.NewMem(), 1<<20, func() float64 { return 0 }, slog.New(slog.DiscardHandler), failed)
	defer s.Close()
	release := make(chan struct{})
	s.compactions = newPacer(func() float64 {
		<-release
		return 0
	})
	source, err := s.Open("source", Create, failed)
	must(err)
	for range compactAt + 2 {
		must(source.Write(func(b *Batch) error { return b.Set([]byte("key"), make([]byte, 4*paceStep)) }))
	}
	must(source.Checkpoint("copy"))

	copied, err := s.Open("copy", Existing, failed)
	must(err)
	close(release)
	// The compaction that was due starts without any further write.
	<-copied.compacted
	must(copied.Close())
	must(source.Close())
}
