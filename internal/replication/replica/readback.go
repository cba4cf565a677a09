package replica

import (
	"sync"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/replication/chain"
)

// After a restart or a pause all of a node's replicas read their logs at once, and each read brings at least
// one entry, of any size. So a read waits for a place on a shelf, where its entries stay until they are applied.
// Applying needs no further read, and a replica that cannot apply gives its place up, so every read gets its turn.

const (
	// placesOnShelf is how many reads may be under way. Entries that have been read
	// count with their size, up to one place, so it takes as many replicas to fill a shelf.
	placesOnShelf = 4
	// shelfPatience is the ticks for which entries that are not being applied may keep others' reads waiting.
	shelfPatience = 10
)

// shelves keep the more urgent reads from waiting for the less urgent.
type shelves struct {
	// resends is for entries that a successor lacks. They wait for no database, and a failover may need them.
	resends shelf
	// members is for the replays of full members, and joiners for the others, which wait for those.
	members, joiners shelf
}

// shelf bounds the bytes that replicas have read back, but for the entries that are larger than a place.
type shelf struct {
	// place is in bytes.
	place int

	mu   sync.Mutex
	used int
	line ring.Queue[func()]
}

// init gives each shelf about a floor of the ledger.
func (s *shelves) init(floor, mostShare int) {
	place := max(min(floor/placesOnShelf, mostShare), 1)
	s.resends.place, s.members.place, s.joiners.place = place, place, place
}

// take calls start, which must not wait, once the read has a place.
func (s *shelf) take(start func()) {
	s.mu.Lock()
	s.line.PushBack(start)
	s.mu.Unlock()
	s.add(0)
}

// add changes the bytes on the shelf, and starts the reads that then have a place.
func (s *shelf) add(bytes int) {
	var starts []func()
	s.mu.Lock()
	for s.used += bytes; s.line.Len() > 0 && s.used+s.place <= placesOnShelf*s.place; s.used += s.place {
		starts = append(starts, s.line.PopFront())
	}
	s.mu.Unlock()
	for _, start := range starts {
		start()
	}
}

func (s *shelf) awaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.line.Len() > 0
}

// readBack is a replica's part of a shelf.
type readBack struct {
	// shelf is nil while bytes is zero.
	shelf *shelf
	bytes int
	// idleTicks counts the ticks in which it has had entries and applied none.
	idleTicks int
}

func (r *replica) replayShelf() *shelf {
	if r.serving() {
		return &r.set.shelves.members
	}
	return &r.set.shelves.joiners
}

func (r *replica) readOwnLog(job chain.JobID, span cluster.Span) {
	asker, shelf := r.chain, r.replayShelf()
	if span.First > asker.Progress().Commit {
		shelf = &r.set.shelves.resends
	}
	read := func() {
		entries, err := r.fetchEntries(r.set.Self, span)
		lease := r.set.Ledger.Replication.Lease()
		lease.Set(sizeOf(entries))
		r.finish(asker, func() { asker.Fetched(job, entries, err) })
		r.inbox.do(func() {
			r.readBack.count(r)
			shelf.add(-shelf.place)
			lease.Release()
		})
	}
	shelf.take(func() { r.set.Scheduler.Go(read) })
}

// count sets the replica's part from what its chain has, and returns those bytes.
func (b *readBack) count(r *replica) (held int) {
	if r.chain != nil {
		held = r.chain.ReadBack()
	}
	had, has := *b, readBack{}
	if held > 0 {
		has = readBack{shelf: r.replayShelf(), idleTicks: had.idleTicks}
		has.bytes = min(held, has.shelf.place)
	}
	if *b = has; has == had {
		return held
	}
	if has.shelf != nil {
		has.shelf.add(has.bytes)
	}
	if had.shelf != nil {
		had.shelf.add(-had.bytes)
	}
	return held
}

// yieldShelf follows each tick. It keeps shards whose flushes are stuck from stopping the others' replays.
func (b *readBack) yieldShelf(r *replica) {
	if b.shelf == nil {
		return
	}
	if b.idleTicks++; b.idleTicks > shelfPatience && b.shelf.awaited() {
		r.chain.ForgetReadBack()
	}
}
