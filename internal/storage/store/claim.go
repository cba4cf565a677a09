package store

import (
	"errors"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/wire"
)

// A call reserves memory for what it fetches and for its reply, as they grow. One that finds none
// gives up all that it has, waits for a few times as much, and starts again. So no call waits while it
// holds memory, keys or a memtable, and those that start again do little work twice.
const (
	// A fetched value is in its block and in its page, and a reply is made in one buffer and sent from another.
	copiesInCall = 2
	growthOnWait = 4
)

var errNoMemory = errors.New("the call must wait for memory")

// claim is a call's memory in the ledger. A call that is not large has none.
type claim struct {
	ledger.Lease
	// lacking is the total that it could not reserve, and awaited what it last waited for.
	lacking, awaited int
}

// Lease returns the memory that the call holds, or nil. Whoever sends its reply may take that over.
func (c *Call) Lease() *ledger.Lease {
	if c.claim == nil {
		return nil
	}
	return &c.claim.Lease
}

// reserve is for a call that is about to have so many bytes.
func (c *Call) reserve(account *ledger.Account, bytes int) error {
	if bytes < wire.Large {
		return nil
	}
	if c.claim == nil {
		c.claim = &claim{Lease: account.Lease()}
	}
	// Rounding up spares the ledger a visit for each row.
	total := copiesInCall * (bytes | (wire.Large - 1))
	if !c.claim.Reserve(total) {
		c.claim.lacking = total
		return errNoMemory
	}
	return nil
}

func (c *Call) lacksMemory() bool { return c.claim != nil && c.claim.lacking > 0 }

// reserveForVotes is for the replies that a home is about to ask its guests for. The call keeps that memory while it waits for them.
func (c *Call) reserveForVotes(account *ledger.Account, bytes int) error {
	if bytes == 0 {
		return nil
	}
	if c.votes == nil {
		c.votes = &claim{Lease: account.Lease()}
	}
	if total := copiesInCall * bytes; !c.votes.Reserve(total) {
		c.votes.lacking = total
		return errNoMemory
	}
	return nil
}

func (c *Call) releaseVotes() {
	if c.votes != nil {
		c.votes.Release()
		c.votes = nil
	}
}

// awaitMemory parks a call until it has more memory than it lacked, or the room for its votes.
func (q *parking) awaitMemory(call *Call, r *request) {
	if call.long != nil {
		if q.shard.latches.end(call.long); call.thwarted && call.lacksMemory() {
			q.shard.latches.keepTurn(call.long, r)
		}
	}
	c, growth, d := call.claim, growthOnWait, q.shard.Database()
	if !call.lacksMemory() {
		call.Lease().Release()
		c, growth = call.votes, 1
	}
	c.Release()
	c.awaited, c.lacking = growth*c.lacking, 0
	parked := []Call{q.keep(call, r, newFetch(nil, 0))}
	if !d.Enter() {
		q.handBack(parked, false)
		return
	}
	go func() {
		defer d.Leave()
		q.handBack(parked, c.Await(d.Context(), c.awaited) == nil)
	}()
}
