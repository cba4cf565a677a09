package replica

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func TestStartNamesAShardThatCannotBeOpened(t *testing.T) {
	r := newRig(t)
	for shard := range 200 {
		r.must(os.MkdirAll(filepath.Join(r.shardDir("a"), "..", strconv.Itoa(shard), "db-1", "format-99"), 0o700))
	}
	failed := make(chan error, 1)
	go func() {
		_, err := r.tryStart("a")
		failed <- err
	}()
	r.until("Start returns", func() bool { return len(failed) > 0 })
	if err := <-failed; err == nil || !strings.Contains(err.Error(), `format "99"`) {
		t.Fatalf("got %v", err)
	}
}
