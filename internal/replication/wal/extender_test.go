package wal

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/packs"
)

// draftCounter counts the drafts that are open for writing.
type draftCounter struct {
	vfs.FS
	open atomic.Int64
}

type countedDraft struct {
	vfs.File
	open *atomic.Int64
}

func (c *draftCounter) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, ".draft") {
		return f, err
	}
	c.open.Add(1)
	return countedDraft{f, &c.open}, nil
}

func (f countedDraft) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestAQuietShardClosesItsDraftAndGoesOnInItLater(t *testing.T) {
	t.Parallel()
	fs := &draftCounter{FS: vfs.NewMem()}
	o := Options{FS: fs, Dir: testDir, SizeCap: 64 << 20, FlushAfter: 32 << 20}
	l := mustOpen(t, o)
	s := l.Shard(0)
	extending := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return s.extender != nil
	}
	var entries []cluster.Entry
	// The first entries find no draft yet.
	draft := func() {
		for drafted := false; !drafted; {
			e := sized(cluster.Seq(len(entries)+1), 5000)
			s.AppendDrafting(e, []packs.Value{{Name: []byte("name"), End: 5000}})
			entries, drafted = append(entries, e), extending()
			must(t, l.awaitAll())
		}
	}
	draft()
	for deadline := time.Now().Add(time.Minute); extending() || fs.open.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the draft stays open")
		}
	}
	draft()
	if must(t, l.Close()); fs.open.Load() != 0 {
		t.Errorf("%d drafts are open after Close", fs.open.Load())
	}
	l = mustOpen(t, o)
	requireEntries(t, l, 0, entries)
	must(t, l.Close())
}
