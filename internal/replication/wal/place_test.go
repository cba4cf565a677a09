package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestALogWhoseFolderIsGoneConfirmsNothingAndStops(t *testing.T) {
	replace := func(dir string) error {
		return errors.Join(os.Rename(dir, dir+"-old"), os.CopyFS(dir, os.DirFS(dir+"-old")))
	}
	for name, harm := range map[string]func(string) error{"removed": os.RemoveAll, "replaced": replace} {
		for _, idle := range []bool{false, true} {
			dir, fatal := t.TempDir()+"/node", make(chan error, 1)
			l := mustOpen(t, Options{FS: vfs.Default, Dir: dir + "/log", SizeCap: 64 << 20, FlushAfter: 32 << 20, Fatal: func(err error) { fatal <- err }})
			must(t, harm(dir))
			if !idle {
				ticket := l.Shard(0).Append(sized(1, 10))
				if l.Await(ticket); l.Synced() >= ticket {
					t.Fatalf("%s: an entry counts as synced", name)
				}
			}
			select {
			case err := <-fatal:
				if !strings.Contains(err.Error(), "removed, moved or replaced") {
					t.Errorf("%s: the log stops with %v", name, err)
				}
			case <-time.After(time.Minute):
				t.Fatalf("%s: the log goes on", name)
			}
			_ = l.Close()
		}
	}
}

// turnOver logs and absorbs several times what the log holds, and returns the next sequence number.
func turnOver(t *testing.T, l *Log, seq cluster.Seq) cluster.Seq {
	for range 4 * testCap / 1000 {
		l.Shard(0).Append(sized(seq, 1000))
		must(t, l.awaitAll())
		l.Shard(0).Absorbed(seq)
		seq++
	}
	return seq
}

func TestADeadSegmentIsRecycledOnlyIfItIsAsTheLogLeftIt(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"linked":  func(path string) error { return os.Link(path, path+"-link") },
		"removed": os.Remove,
		"cut":     func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			o := testOptions(vfs.Default, nil)
			o.Dir = t.TempDir() + "/log"
			l := mustOpen(t, o)
			seq := turnOver(t, l, 1)
			// The keeper waits for the lock, and has no segment of these in hand.
			l.mu.Lock()
			before := map[string][]byte{}
			for _, f := range l.segments[:len(l.segments)-2] {
				content, err := os.ReadFile(l.path(f))
				must(t, errors.Join(err, harm(l.path(f))))
				before[l.path(f)+"-link"] = content
			}
			l.mu.Unlock()
			turnOver(t, l, seq)
			links, err := filepath.Glob(o.Dir + "/*-link")
			must(t, errors.Join(err, l.Close()))
			for _, link := range links {
				if content, _ := os.ReadFile(link); !bytes.Equal(content, before[link]) {
					t.Errorf("%s was written over", link)
				}
			}
			if l = mustOpen(t, o); l.Damaged() || len(before) == 0 {
				t.Errorf("after harm to %d segments, damaged is %v", len(before), l.Damaged())
			}
			must(t, l.Close())
		})
	}
}
