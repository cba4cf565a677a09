package packs

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
)

// collectWithin spreads the collection that a flush causes over about the time until the next.
const collectWithin = 8 * time.Second

// packMemory is about what Pebble and the lookups keep for each table.
const packMemory = 2 << 10

// Shared is what the collectors of one node share.
type Shared struct {
	class  *background.Class
	memory *ledger.Account
	// mostPacks take a floor of the ledger together.
	mostPacks int64
	// live is the bytes of live values, debt the waste beyond what is allowed, and copying what it takes to free that.
	live, debt, copying atomic.Int64
	// kept is the bytes of the packs that are above their feeds' floors.
	kept atomic.Int64
	// latestRoom is the memory that no database's Latest has taken.
	latestRoom atomic.Int64
	brake      brake
}

// NewShared makes collection a class of the scheduler. The databases' Latest may take as much as a quarter of a floor.
// That is a cache and no work in progress, so it is on no account.
func NewShared(scheduler *background.Scheduler, memory *ledger.Ledger) *Shared {
	s := &Shared{memory: &memory.Collection, mostPacks: int64(memory.Floor()/packMemory) + 1}
	s.latestRoom.Store(int64(memory.Floor() / 4))
	s.class = scheduler.NewClass(s.need)
	return s
}

// wantedPack is the size at which the live and the kept values need no more packs than the node has memory for. A small node's flushes make
// small ones. The size stays well below a full pack's, since what no merger can remove would use up the waste that is allowed.
func (s *Shared) wantedPack() int64 {
	return min((s.live.Load()+s.kept.Load())/s.mostPacks, FullPack/4)
}

// mostMemory is what a piece of a collection may hold: the lists of a few packs, or a value in its block and in its new pack.
const mostMemory = 2 * wire.MaxValue

// withMemory runs such a piece.
func (s *Shared) withMemory(ctx context.Context, bytes int, work func() error) error {
	lease := s.memory.Lease()
	if err := lease.Await(ctx, bytes); err != nil {
		return err
	}
	defer lease.Release()
	return work()
}

// Debt returns about how many bytes are due for collection.
func (s *Shared) Debt() int64 { return s.debt.Load() }

// need has the full pressure when the waste is twice what is allowed.
func (s *Shared) need() background.Need {
	return background.Need{PerSecond: float64(s.copying.Load()) / collectWithin.Seconds(), Pressure: float64(s.Debt()) / float64(s.live.Load()/wasteInLive+1)}
}
