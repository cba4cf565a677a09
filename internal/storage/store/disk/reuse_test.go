package disk

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// volatileFS knows what each table held at its last sync, and calls cut before and after every sync.
type volatileFS struct {
	vfs.FS
	mu     sync.Mutex
	synced map[uint64][]byte
	cut    func()
}

type volatileFile struct {
	vfs.File
	fs   *volatileFS
	path string
}

func (v *volatileFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := v.FS.Create(path, c)
	return volatileFile{f, v, path}, err
}

func (v *volatileFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := v.FS.OpenReadWrite(path, c, o...)
	return volatileFile{f, v, path}, err
}

func (f volatileFile) SyncData() error { return f.Sync() }

func (f volatileFile) Sync() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.cut()
	info, err := f.Stat()
	if err == nil && isTable(f.path) {
		f.fs.synced[inodeOf(info)], err = os.ReadFile(f.path)
	}
	f.fs.cut()
	return err
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func isTable(path string) bool { return HoldsData(path) || IsBatch(path) }

// image copies a database as a loss of power leaves it: each table as it was last synced.
func (v *volatileFS) image(t *testing.T, dir string) vfs.FS {
	mem := vfs.NewMem()
	must(t, mem.MkdirAll("db", 0o700))
	entries, err := os.ReadDir(dir)
	must(t, err)
	for _, e := range entries {
		info, statErr := e.Info()
		content, err := os.ReadFile(filepath.Join(dir, e.Name()))
		if statErr != nil || err != nil {
			continue // Pebble has just removed it
		}
		if isTable(e.Name()) {
			content = v.synced[inodeOf(info)]
		}
		f, err := mem.Create("db/"+e.Name(), vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(content)
		must(t, err)
	}
	return mem
}

// Each pack replaces the one before, is shorter, and has the same keys. So it is
// written over a sound table whose index and values would pass for its own.
func TestStaleTablesNeverPassAsDataAfterAPowerCut(t *testing.T) {
	const rounds, valueSize = 12, 32 << 10
	root := t.TempDir()
	dir, volatile := filepath.Join(root, "db"), &volatileFS{FS: vfs.Default, synced: map[uint64][]byte{}, cut: func() {}}
	pool := spares.New(spares.Options{FS: volatile, Dir: root, Scheduler: background.NewScheduler(), KindOf: func(path string) spares.Kind {
		if isTable(path) {
			return spares.Table
		}
		return spares.Other
	}})
	pool.Limit(spares.Limits{Most: 1 << 30})
	failed := func(err error) { t.Error(err) }
	s := newTestShared(pool.Files(), Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, failed)
	defer s.Close()
	s.Reuse(pool)
	d, err := s.Open(dir, Create, failed)
	must(t, err)
	defer func() { must(t, d.Close()) }()

	count := func(round int) int { return 2*rounds - round }
	key := func(i int) []byte { return fmt.Appendf([]byte{Apart}, "%03d", i) }
	value := func(round int) []byte { return bytes.Repeat([]byte{byte(round)}, valueSize) }
	var images []vfs.FS
	volatile.cut = func() { images = append(images, volatile.image(t, dir)) }
	reused := 0
	for round := range rounds {
		fill := func(f *ApartFile) error {
			for i := round % 2; i < count(round); i++ {
				must(t, f.Set(key(i), value(round)))
			}
			return nil
		}
		d.db.TestOnlyWaitForCleaning()
		if pool.Bytes() > 0 {
			reused++
		}
		must(t, d.Replace(context.Background(), []byte{Apart}, []byte{Apart + 1}, unhurried(), func(b *Batch) error {
			if round%2 == 0 {
				return b.WriteApart(int64(count(round)*valueSize), fill)
			}
			// The log has written the first value over a spare.
			draft, first := filepath.Join(root, fmt.Sprint(round, ".sst")), blocks.NewFrame(key(0), value(round))
			pool.Take(draft, int64(count(round)*valueSize))
			f, err := volatile.OpenReadWrite(draft, vfs.WriteCategoryUnspecified)
			must(t, err)
			defer f.Close()
			_, err = f.Write(bytes.Join([][]byte{first.Before, first.Value, first.After}, nil))
			must(t, err)
			must(t, f.Sync())
			defer os.Remove(draft)
			return b.ContinueApart(draft, uint32(first.Size()), func(f *ApartFile) error {
				f.Keep(key(0), blocks.Place{Size: uint32(first.Size())})
				return fill(f)
			})
		}))
		volatile.cut()
		for i, image := range images {
			var values [][]byte
			must(t, openTestDB(t, image, Existing, 1<<20).Read(func(r *Reader) error {
				return r.Scan([]byte{Apart}, []byte{Apart + 1}, func(_, v []byte) (bool, error) {
					values = append(values, bytes.Clone(v))
					return true, nil
				})
			}))
			is := func(round int) bool {
				return round < 0 && values == nil || bytes.Equal(bytes.Join(values, nil), bytes.Repeat(value(round), count(round)))
			}
			if acknowledged := i == len(images)-1; !is(round) && (acknowledged || !is(round-1)) {
				t.Fatalf("cut %d of round %d left %d values, which are not those of the right round", i, round, len(values))
			}
		}
		images = nil
	}
	if reused < rounds/2 {
		t.Errorf("only %d of %d tables had a spare", reused, rounds)
	}
}
