package ledger

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	floor    = 1000
	patience = time.Second
)

func TestSmallWorkFindsRoomBesideLargeAndEachAccountKeepsItsFloor(t *testing.T) {
	l := New(floor)
	for lease := l.Reads.Lease(); lease.Reserve(floor / 2); lease = l.Reads.Lease() {
	}
	if most := (1 + floorsInCommon) * floor; l.Reads.Reserved() > most || l.Reads.Shortages() != 1 {
		t.Fatalf("%d bytes are reserved, with %d shortages", l.Reads.Reserved(), l.Reads.Shortages())
	}
	if small := l.Reads.Lease(); !small.Fit(floor / 10) {
		t.Fatal("large leases left no room for a small one")
	}
	greedy := l.Calls.Lease()
	if greedy.Set(100 * floor); l.Replication.Free() != floor {
		t.Fatalf("another account has %d bytes left", l.Replication.Free())
	}
}

func TestWorkOfAnySizeIsDoneInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, order := New(floor), make(chan int, 10)
		var all sync.WaitGroup
		for i := range cap(order) {
			all.Go(func() {
				lease := l.Reads.Lease()
				defer lease.Release()
				if err := lease.Await(t.Context(), 100*floor); err != nil || l.Reserved() != 100*floor {
					t.Errorf("%v, with %d bytes reserved", err, l.Reserved())
				}
				order <- i
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		all.Wait()
		for want := range cap(order) {
			if got := <-order; got != want {
				t.Fatalf("%d came in place of %d", got, want)
			}
		}
	})
}

func TestEveryByteComesBack(t *testing.T) {
	l := New(floor)
	var all sync.WaitGroup
	for seed := range uint64(16) {
		all.Go(func() {
			random, account := rand.New(rand.NewPCG(seed, 0)), []*Account{&l.Reads, &l.Calls}[seed%2]
			for range 2000 {
				a, b := account.Lease(), account.Lease()
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(200))*time.Microsecond)
				_ = a.Await(ctx, random.IntN(5*floor))
				cancel()
				b.Reserve(random.IntN(5 * floor))
				if a.Set(random.IntN(floor)); random.IntN(4) == 0 {
					b.EndOverdraft()
				}
				a.Take(&b)
				a.Release()
			}
		})
	}
	if all.Wait(); l.Reserved() != 0 || l.borrowed.Load() != 0 || l.Reads.overdraft || l.Calls.overdraft {
		t.Fatalf("%d bytes are reserved, and %d borrowed", l.Reserved(), l.borrowed.Load())
	}
}

func TestAWriteIsCutOnlyIfItStandsStillWhileOthersLackMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(floor)
		holder, other := l.Reads.Lease(), l.Reads.Lease()
		holder.Reserve(100 * floor)
		from, to := io.Pipe()
		var cut atomic.Bool
		go func() {
			_, _ = l.Reads.Write(to, make([]byte, 100*Piece), patience, func() { cut.Store(from.Close() == nil) })
		}()
		if time.Sleep(time.Minute); cut.Load() {
			t.Fatal("it was cut though nobody lacked memory")
		}
		for range 20 {
			_, _ = io.CopyN(io.Discard, from, Piece)
			synctest.Wait()
			other.Reserve(100 * floor)
			time.Sleep(patience / 2)
		}
		if cut.Load() {
			t.Fatal("it was cut while it moved")
		}
		go func() { _ = other.Await(t.Context(), 100*floor) }()
		if time.Sleep(3 * patience); !cut.Load() {
			t.Fatal("it was not cut")
		}
		holder.Release()
	})
}

func TestASlowTransferIsCutOnlyWhileOthersLackMemory(t *testing.T) {
	for step, limit := range map[int]time.Duration{1: 2 * patience, Piece: longestTransfer + 2*patience} {
		for _, lacking := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				l := New(floor)
				holder, other := l.Reads.Lease(), l.Reads.Lease()
				holder.Reserve(100 * floor)
				var cut atomic.Bool
				w := l.Reads.Watch(patience, func() { cut.Store(true) })
				defer w.Stop()
				if lacking {
					go func() { _ = other.Await(t.Context(), 100*floor) }()
				}
				for began := time.Now(); time.Since(began) < limit; w.Moved(step) {
					time.Sleep(patience / 3)
				}
				if cut.Load() != lacking {
					t.Errorf("in steps of %d bytes, with memory lacking: %v, cut: %v", step, lacking, cut.Load())
				}
			})
		}
	}
}

func TestAHolderThatTakesOtherLeasesPassesTheOverdraftOn(t *testing.T) {
	l := New(floor)
	holder, first, other := l.Reads.Lease(), l.Reads.Lease(), l.Reads.Lease()
	first.Reserve(10 * floor)
	holder.Take(&first)
	next := l.Reads.Lease()
	next.Reserve(2 * floor)
	free := l.Reads.Free()
	if holder.Take(&next); l.Reads.Free() != free {
		t.Errorf("%d bytes are free, and %d were before a lease changed hands", l.Reads.Free(), free)
	}
	if holder.Set(2 * floor); !other.Reserve(10 * floor) {
		t.Error("the overdraft did not come free with the bytes that it was for")
	}
}
