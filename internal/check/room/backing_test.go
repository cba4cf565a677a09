package room

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/space"
)

// Another program could take what the node gives up, and the flush of its replay would then never fit.
func TestANodeThatWaitsForItsChainKeepsItsBacking(t *testing.T) {
	// A node keeps a surplus for 15 s.
	const saves, wait = 12, 25 * time.Second
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, 0)
	r.putSaves("p", saves)
	// The backing grows after the next measurement.
	time.Sleep(time.Second)
	testcluster.Kill(r.Nodes()...)
	waiting := r.Nodes()[0]
	owned := func() int64 {
		return diskuse.Allocated(filepath.Join(waiting.Dir, space.BackingFolder)) + diskuse.Allocated(filepath.Join(waiting.Dir, "shards"))
	}
	before := owned()
	r.must(waiting.Start())
	for end := time.Now().Add(wait); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if now := owned(); now < min(before, saves*mib)/2 {
			t.Fatalf("for %d MiB of saves, the backing and the database had %d bytes, and now have %d", saves, before, now)
		}
	}
	for _, n := range r.Nodes()[1:] {
		r.must(n.Start())
	}
	r.eventually("the replay is flushed and the backing is gone", func() bool {
		r.flush()
		return diskuse.Allocated(filepath.Join(waiting.Dir, space.BackingFolder)) < saves*mib/2
	})
}
