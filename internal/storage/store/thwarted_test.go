package store

import (
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// longCommit checks all numbered keys. So that no memory of a digest spares it, each has other ranges.
func (s slowly) longCommit(n int) *wire.Request {
	var guards []wire.Op
	for i := range 20 {
		guards = append(guards, s.guardOf(keyNumber(n+i*longKeys/20), keyNumber(n+(i+1)*longKeys/20)))
	}
	long := commitAt(s.clock.Wall, 1<<50+uint64(n), put("total", nil))
	long.Guards = encodeOps(guards)
	return long
}

func (s slowly) longCommits() (queue []*wire.Request) {
	for n := range 12 {
		queue = append(queue, s.longCommit(n))
	}
	return queue
}

// moveIntoRanges stores a large value, and returns the commit that moves it among the last numbered keys.
func (s slowly) moveIntoRanges() *wire.Request {
	s.write(put("save", make([]byte, 1<<20)))
	return s.commit(wire.Op{Code: wire.OpMove, Key: []byte("save"), Value: append(keyNumber(longKeys-1), 'x')})
}

// inTurns lets a test choose which parked call runs next.
type inTurns struct {
	slowly
	ready *[]Call
}

// runOnly runs a parked call once, as soon as it is ready.
func (s inTurns) runOnly(request *wire.Request) {
	isIt := func(c Call) bool { return c.Origin == request }
	s.until(func() bool {
		*s.ready = append(*s.ready, s.Warmed()...)
		return slices.ContainsFunc(*s.ready, isIt)
	})
	i := slices.IndexFunc(*s.ready, isIt)
	call := (*s.ready)[i]
	*s.ready = slices.Delete(*s.ready, i, i+1)
	s.run(call)
}

// end runs a long commit to its end, and no other call.
func (s inTurns) end(long *wire.Request) {
	for s.replies[long] == nil {
		s.runOnly(long)
	}
}

// takeTurn sends a long commit, and runs it until it or another call has the partition's turn.
func (s inTurns) takeTurn(long *wire.Request) {
	for s.run(callOf(long)); s.latches.on(long.Partition) == nil; {
		s.runOnly(long)
	}
}

// runAsFarAsItGoes reports whether a parked commit was applied. Otherwise it waits for a latch.
func (s inTurns) runAsFarAsItGoes(request *wire.Request) bool {
	for s.replies[request] == nil {
		if s.runOnly(request); slices.ContainsFunc(s.latches.waiting, func(w waiter) bool { return w.Origin == request }) {
			return false
		}
	}
	if o, _ := s.finish(request); o.Status != wire.Applied {
		s.t.Fatalf("the commit got %+v", o)
	}
	return true
}

// Memory and the partition are never free together: others take each whenever the move waits for the other.
func TestACallKeepsNoMemoryWhileItWaitsForALatchAndStillEnds(t *testing.T) {
	s := inTurns{newSlowly(t), new([]Call)}
	move, queue := s.moveIntoRanges(), s.longCommits()
	overdraft, rest := s.env.Ledger.Reads.Lease(), s.env.Ledger.Reads.Lease()
	defer rest.Release()
	defer overdraft.Release()
	rest.Set(s.env.Ledger.Reads.Free())
	overdraft.Reserve(1 << 40)
	for s.run(callOf(move)); s.env.Ledger.Reads.Shortages() == 0; {
		s.runOnly(move)
	}
	for _, long := range queue {
		s.takeTurn(long)
		overdraft.Release()
		if s.runAsFarAsItGoes(move) {
			s.end(long)
			return
		}
		shortages := s.env.Ledger.Reads.Shortages()
		if !overdraft.Reserve(1 << 40) {
			t.Fatal("the move waits for the latch, and has the overdraft")
		}
		s.end(long)
		for s.runOnly(move); s.env.Ledger.Reads.Shortages() == shortages; {
			s.runOnly(move)
		}
	}
	t.Fatalf("%d long commits have passed the move", len(queue))
}

// That an ID is new is never cached, so the write must ask the disk again after each wait.
func TestAWriteThatNeedsTheDiskGetsItsTurnAmongLongCommits(t *testing.T) {
	s := inTurns{newSlowly(t), new([]Call)}
	queue, write := s.longCommits(), s.commit(put(string(keyNumber(longKeys-1))+"x", nil))
	write.Name, write.Expiring = []byte("trade"), wire.UUID{}
	s.chill()
	s.run(callOf(write))
	for _, long := range queue {
		s.takeTurn(long)
		if s.runAsFarAsItGoes(write) {
			s.end(long)
			return
		}
		s.end(long)
		s.runOnly(write)
	}
	t.Fatalf("%d long commits have passed the write", len(queue))
}
