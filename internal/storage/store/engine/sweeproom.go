package engine

import (
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/rows"
)

const (
	// An item that is being swept takes itemMemory beside its row's name, of which its page, its call, the fetch and the expiry have copies.
	itemMemory, copiesOfName = 512, 5
	// leastPage is the memory of a page when the ledger has none left. A sweep never waits, since due keys hold up calls.
	leastPage = 16 << 10
	// usualName is the guess for a sweep that has met no row yet.
	usualName = 64
)

func memoryToSweep(nameSize int) int { return itemMemory + copiesOfName*nameSize }

// pageLimit is what is left for a page. Its last item may pass the memory.
type pageLimit struct{ items, memory int }

func (l *pageLimit) spend(row []byte) {
	l.items, l.memory = l.items-1, l.memory-memoryToSweep(len(row))
}
func (l *pageLimit) reached() bool { return l.items <= 0 || l.memory <= 0 }

// SweepRoom is the memory of one head's sweep of deadlines. All heads of a node may sweep
// at once, so each page ends with what the ledger can spare. Only the shard's owner uses it.
type SweepRoom struct {
	account *ledger.Account
	lease   ledger.Lease
	// longest is the longest name among the last items.
	longest int
}

// NewSweepRoom returns one that holds nothing yet.
func (e *Env) NewSweepRoom() SweepRoom {
	return SweepRoom{account: &e.Ledger.Collection, lease: e.Ledger.Collection.Lease(), longest: usualName}
}

// Release is for the end of the sweep.
func (r *SweepRoom) Release() { r.lease.Release() }

func (r *SweepRoom) reserve(most int) pageLimit {
	memory := max(min(most*memoryToSweep(r.longest), r.account.Free()/2), leastPage)
	r.lease.Set(r.lease.Held() + memory)
	return pageLimit{most, memory}
}

// ReadPage has a worker read at most so many items before due, from one on. The owner is woken when the page is done.
func (r *SweepRoom) ReadPage(d *Database, from IndexItem, due wire.Deadline, most int) *IndexPage {
	p := &IndexPage{limit: r.reserve(most)}
	d.workForOwner(Fetches, &p.Done, func() error {
		return d.backing.read(func(index Reader) (err error) {
			p.Items, p.Next, err = readDeadlines(index, from, due, p.limit)
			return err
		})
	})
	return p
}

// Gather adds a page of the table's due rows to some items, and returns their earliest deadline too.
// The room is then for these and the page ahead, which may be nil, so all earlier items must have been dealt with.
func (r *SweepRoom) Gather(items []IndexItem, ahead *IndexPage, t *rows.Table, due wire.Deadline, most int) (_ []IndexItem, first wire.Deadline) {
	if t.NextDeadline().Before(due) {
		r.holdOnly(items, ahead)
		limit := r.reserve(most)
		t.TakeDue(due, most, func(row []byte, at wire.Deadline) bool {
			items = append(items, IndexItem{at, row})
			limit.spend(row)
			return !limit.reached()
		})
	}
	r.holdOnly(items, ahead)
	for _, item := range items {
		first = first.Earlier(item.At)
	}
	return items, first
}

func (r *SweepRoom) holdOnly(items []IndexItem, ahead *IndexPage) {
	memory := 0
	if ahead != nil {
		memory = ahead.limit.memory
	}
	if len(items) > 0 {
		r.longest = 0
	}
	for _, item := range items {
		memory, r.longest = memory+memoryToSweep(len(item.Row)), max(r.longest, len(item.Row))
	}
	r.lease.Set(memory)
}
