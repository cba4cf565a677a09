package space

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/sleep"
)

// ErrRefused says that a claim does not fit.
var ErrRefused = errors.New("no room")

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
		available, granted := a.grant(c)
		if granted {
			return c, nil
		}
		if !sleep.For(ctx, measureEvery) {
			return nil, fmt.Errorf("%w: the copy needs %s, and the disk has room for %s",
				ErrRefused, humanize.IBytes(uint64(bytes)), humanize.IBytes(uint64(available)))
		}
	}
}

// grant enters c if it fits, and returns the most that would have.
func (a *Account) grant(c *Claim) (available int64, granted bool) {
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
	return d.Claimable, granted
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
