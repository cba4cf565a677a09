package handles

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	open atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return countedFile{f, c}, nil
}

func (f countedFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func TestManyTablesAreReadThroughFewFiles(t *testing.T) {
	const room, readers = 5, 4
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := &countingFS{FS: vfs.NewMem()}
	fs := New(disk, func(string) bool { return true })
	fs.room = func() int { return room }
	tables := make([]vfs.File, 100)
	for i := range tables {
		f, err := fs.Create(fmt.Sprint(i), vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write([]byte{0, byte(i)})
		must(err)
		must(f.Close())
		tables[i], err = fs.Open(fmt.Sprint(i))
		must(err)
		_, err = tables[i].Read(make([]byte, 1))
		must(err)
	}
	var reading sync.WaitGroup
	for seed := range uint64(readers) {
		reading.Go(func() {
			random, b := rand.New(rand.NewPCG(seed, 0)), make([]byte, 1)
			for range 5000 {
				i := random.IntN(1 + random.IntN(len(tables)))
				if _, err := tables[i].ReadAt(b, 1); err != nil || b[0] != byte(i) || disk.open.Load() > room+2*readers {
					t.Errorf("table %d gave %d and %v, with %d files open", i, b[0], err, disk.open.Load())
					return
				}
			}
		})
	}
	reading.Wait()
	for i, table := range tables {
		if rest, err := io.ReadAll(table); err != nil || len(rest) != 1 || rest[0] != byte(i) {
			t.Errorf("table %d continues with %v and %v", i, rest, err)
		}
		must(table.Close())
	}
	if _, err := tables[0].Stat(); err == nil || disk.open.Load() != 0 {
		t.Errorf("a closed table gave %v, and %d files are open", err, disk.open.Load())
	}
}
