package space

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// NoRoom says that a claim does not fit.
type NoRoom struct {
	Bytes, Claimable int64
	// Lacking is how much would have to be freed. Some of that would first make the slack and the reserve up.
	Lacking int64
}

func (e *NoRoom) Error() string {
	return fmt.Sprintf("no room: the copy needs %s, and the disk has room for %s", humanize.IBytes(uint64(e.Bytes)), humanize.IBytes(uint64(e.Claimable)))
}

// Claim is space that is set aside for a new copy of a shard.
type Claim struct {
	account *Account
	shard   cluster.ShardID
	bytes   int64
	written atomic.Int64
}

// refusal is a claim that has failed.
type refusal struct {
	bytes int64
	at    time.Time
}

func (r refusal) stands(d *cluster.Disk) bool {
	return time.Since(r.at) <= failureLasts || d.KeepsRefusing(r.bytes)
}

// Claim sets space aside, and waits for that until ctx ends. A claim may take
// the node past its room, since a missing copy is worse than a refused write.
// The membership service makes no move by choice that would.
func (a *Account) Claim(ctx context.Context, shard cluster.ShardID, bytes int64) (*Claim, error) {
	c := &Claim{account: a, shard: shard, bytes: bytes}
	for {
		noRoom, granted := a.grant(c)
		if granted {
			return c, nil
		}
		if !sleep.For(ctx, measureEvery) {
			return nil, &noRoom
		}
	}
}

// grant enters c if it fits, and otherwise says why not.
func (a *Account) grant(c *Claim) (_ NoRoom, granted bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// The last balance may count a claim that has ended since.
	a.balanceLocked()
	d := a.Disk()
	if granted = d.Takes(c.bytes); granted {
		a.claims[c] = struct{}{}
		delete(a.refused, c.shard)
	} else {
		a.refused[c.shard] = refusal{c.bytes, time.Now()}
	}
	a.balanceLocked()
	held, wanted := a.reserve.sizes()
	return NoRoom{c.bytes, d.Claimable, c.bytes - (a.unpromisedLocked() - d.Slack/2) - (held - reserveKept(wanted))}, granted
}

// Write counts bytes of the copy as written, so that they do not count twice.
func (c *Claim) Write(p []byte) (int, error) {
	c.written.Add(int64(len(p)))
	return len(p), nil
}

func (c *Claim) unwritten() int64 { return max(c.bytes-c.written.Load(), 0) }

// Release ends the claim, once the copy has been installed or deleted. It may be repeated.
func (c *Claim) Release() {
	a := c.account
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.claims, c)
}
