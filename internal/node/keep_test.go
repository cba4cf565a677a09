package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/text/bytesize"
)

type fittedTables struct{ limit, room int64 }

func (f *fittedTables) OffHeap() int64     { return f.limit }
func (*fittedTables) Resident() int64      { return 0 }
func (f *fittedTables) FitInto(room int64) { f.room = room }

func TestOnlyASmallNodesTablesGiveWayToTheSameHeap(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the resident size")
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer buffer.SetCeiling(0)
	work := make([]byte, 80*bytesize.MiB)
	defer runtime.KeepAlive(work)
	runtime.GC()
	ended, end := context.WithCancel(t.Context())
	end()
	for memory, givesWay := range map[bytesize.Size]bool{MinMemory: true, 16 * bytesize.GiB: false} {
		b := divide(memory)
		stores := &fittedTables{limit: b.stores / 8 * 5, room: b.total}
		if b.keep(ended, stores, ledger.New(b.floor)); stores.room < stores.limit != givesWay {
			t.Errorf("with %v, the tables may have %d of their %d bytes", memory, stores.room, stores.limit)
		}
	}
}

func TestTheHeapProfileStopsGrowing(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 512 << 10
	b := divide(MinMemory)
	if b.boundProfile(heapUse{profile: 2 << 20}); runtime.MemProfileRate == 0 {
		t.Error("a new profile has stopped")
	}
	if b.boundProfile(heapUse{profile: b.total / 16}); runtime.MemProfileRate != 0 {
		t.Error("a profile goes on with a sixteenth of the budget")
	}
}
