package serve

import (
	"crypto/rand"
	"crypto/sha256"
	"runtime"
	"testing"

	"example.com/catena/internal/backup/format"
)

func TestAPackerCountsAllThatItHolds(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	rows, all := make([]byte, format.BlockSize), make([]*packer, 16)
	_, _ = rand.Read(rows)
	before, counted := live(), 0
	for i := range all {
		p := packers.New().(*packer)
		p.sum, p.block = sha256.New(), append(p.block, rows...)
		p.endBlock(true)
		all[i], counted = p, counted+p.memory()
	}
	if held := live() - before; held > counted {
		t.Errorf("they hold %d bytes, and count %d", held, counted)
	}
	runtime.KeepAlive(all)
}
