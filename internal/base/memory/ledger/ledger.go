// Package ledger counts the memory that a node holds for work in progress. Whoever
// is about to hold bytes reserves them first, on the account for that kind of work.
//
// Three rules share the memory out (journal/ledger.md):
//
//   - Each account has a floor that no other can take, and all share a common part.
//   - A lease may hold no more than it leaves free. So small work finds room beside
//     large work, and a holder that is stuck cannot take all.
//   - One lease of each account may overdraw, by any amount. So work of every
//     size gets done, in the order in which it began to wait.
//
// Work that holds a lease may wait only for accounts that are declared later. Nothing
// can then deadlock: the overdraft of the last account that anyone waits for comes free.
package ledger

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// Ledger is a node's accounts. It is safe for concurrent use.
type Ledger struct {
	// Gateway has the first bytes of each gRPC or JSON request, and GatewayLarge the rest.
	Gateway, GatewayLarge Account
	// Forwarded has the large replies that other nodes send to the gateway.
	Forwarded Account
	// Calls has the frames of clients until they are answered, and LargeWrites those of large writes.
	Calls, LargeWrites Account
	// Votes has the large replies that the home of a read has asked its guests for.
	Votes Account
	// Reads has what is fetched from the disk for calls, and replies until they have been sent.
	Reads Account
	// Replication has the entries that are not applied yet, and what joiners fetch.
	Replication Account
	// Each kind of background work has its own, since a checksum may take an hour and a merge must not wait for it.
	Merges, Collection, Checksums Account
	// Copies has the buffers of the snapshots that a node sends and receives, and Backups what backups and exports read.
	Copies, Backups Account
	// Batches has the entries that a node sends to joiners. A quick return must not wait for a snapshot's memory.
	Batches Account
	// Feed has the answers to consumers of the change feed, and what the gateway fetches for its own.
	Feed Account

	floor int64
	// borrowed is what the accounts have of the common part, and withheld what none may have.
	borrowed, withheld atomic.Int64
}

// floorsInCommon is the size of the common part.
const floorsInCommon = 4

// New returns a ledger whose accounts each have this floor.
func New(floor int64) *Ledger {
	l := &Ledger{floor: floor}
	for _, a := range l.Accounts() {
		a.ledger = l
	}
	return l
}

// Floor is the bytes that each account can always have.
func (l *Ledger) Floor() int { return int(l.floor) }

// Withhold sets how much of the common part is taken by memory that is no work in progress. One floor of it always remains.
// It returns the bytes that it has taken.
func (l *Ledger) Withhold(bytes int64) int64 {
	bytes = min(max(bytes, 0), (floorsInCommon-1)*l.floor)
	l.withheld.Store(bytes)
	return bytes
}

// Common is the bytes of the common part that are not withheld.
func (l *Ledger) Common() int { return int(floorsInCommon*l.floor - l.withheld.Load()) }

// Accounts yields each account with its name.
func (l *Ledger) Accounts() iter.Seq2[string, *Account] {
	return func(yield func(string, *Account) bool) {
		_ = yield("gateway", &l.Gateway) && yield("gateway_large", &l.GatewayLarge) &&
			yield("forwarded", &l.Forwarded) && yield("calls", &l.Calls) &&
			yield("large_writes", &l.LargeWrites) && yield("votes", &l.Votes) && yield("reads", &l.Reads) && yield("replication", &l.Replication) &&
			yield("merges", &l.Merges) && yield("collection", &l.Collection) && yield("checksums", &l.Checksums) &&
			yield("copies", &l.Copies) && yield("backups", &l.Backups) && yield("batches", &l.Batches) && yield("feed", &l.Feed)
	}
}

// Reserved is the bytes of all accounts.
func (l *Ledger) Reserved() (bytes int) {
	for _, a := range l.Accounts() {
		bytes += a.Reserved()
	}
	return bytes
}

// Account is the memory of one kind of work.
type Account struct {
	ledger *Ledger
	// used leaves out the bytes that overdraw, which are in overdrawn. They take no room from others.
	used, overdrawn atomic.Int64
	// waiting is the length of line, and shortages counts the reservations that found no room.
	waiting, shortages atomic.Int64

	mu        sync.Mutex
	overdraft bool
	// line is empty unless the overdraft is taken.
	line []*waiter
}

type waiter struct {
	lease   *Lease
	total   int
	granted chan struct{}
}

// Reserved is the bytes that the account's leases hold.
func (a *Account) Reserved() int { return int(a.used.Load() + a.overdrawn.Load()) }

// Awaited reports whether any lease waits.
func (a *Account) Awaited() bool { return a.waiting.Load() > 0 }

// Shortages counts the reservations that had to wait or were refused.
func (a *Account) Shortages() int64 { return a.shortages.Load() }

// Free is the bytes that are left of the account's floor and of the common part.
func (a *Account) Free() int {
	l := a.ledger
	return int(max(l.floor-a.used.Load(), 0) + max(int64(l.Common())-l.borrowed.Load(), 0))
}

func (a *Account) add(bytes int) {
	l, after := a.ledger, a.used.Add(int64(bytes))
	if change := max(after-l.floor, 0) - max(after-int64(bytes)-l.floor, 0); change != 0 {
		l.borrowed.Add(change)
	}
}

// grantLocked serves those in the line that fit, and the oldest of the others if the overdraft is free.
func (a *Account) grantLocked() {
	a.line = slices.DeleteFunc(a.line, func(w *waiter) bool {
		granted := w.lease.Fit(w.total) || w.lease.overdrawLocked(w.total)
		if granted {
			close(w.granted)
		}
		return granted
	})
	a.waiting.Store(int64(len(a.line)))
}
