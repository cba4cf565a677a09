package catena

import (
	"fmt"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// MaxTTL is the longest lifetime of a key: 100 years.
const MaxTTL = wire.MaxLifetime * time.Millisecond

// PutFor is a Put of a key that expires after ttl, which counts from the commit, on the cluster's clocks. Adds
// and moves keep a key's deadline, and Put and SetCounter clear it. Under a millisecond, the request is invalid.
func (t *Txn) PutFor(key string, value []byte, ttl time.Duration) *Txn {
	return t.add(&wire.Op{Code: wire.OpPutFor, Key: view(key), Value: value, N: wholeMillis(ttl)})
}

// Renew makes a key expire after ttl, whether or not it had a deadline. It is refused if the key is missing.
// Like any write it gives the key a new version.
func (t *Txn) Renew(key string, ttl time.Duration) *Txn {
	return t.add(&wire.Op{Code: wire.OpRenew, Key: view(key), N: wholeMillis(ttl)})
}

// ExpireAt is Renew with a deadline, which may have passed. One before the year 2001 makes the request invalid.
func (t *Txn) ExpireAt(key string, deadline time.Time) *Txn {
	at := deadline.UnixMilli()
	if wire.Deadline(at) < wire.MinDeadline {
		t.root().flaw = fmt.Sprintf("the deadline %s is too long ago to be meant", deadline.UTC().Format(time.RFC3339))
	}
	return t.add(&wire.Op{Code: wire.OpExpireAt, Key: view(key), N: at})
}

// Persist is Renew with no deadline.
func (t *Txn) Persist(key string) *Txn { return t.add(&wire.Op{Code: wire.OpExpireAt, Key: view(key)}) }

// wholeMillis rounds up, but for a bare number that has become nanoseconds.
func wholeMillis(ttl time.Duration) int64 {
	if ttl > time.Millisecond && ttl%time.Millisecond != 0 {
		return ttl.Milliseconds() + 1
	}
	return ttl.Milliseconds()
}

// PutFor is Txn.PutFor.
func (r *Run) PutFor(key string, value []byte, ttl time.Duration) { r.txn.PutFor(key, value, ttl) }

// Renew is Txn.Renew.
func (r *Run) Renew(key string, ttl time.Duration) { r.txn.Renew(key, ttl) }

// ExpireAt is Txn.ExpireAt.
func (r *Run) ExpireAt(key string, deadline time.Time) { r.txn.ExpireAt(key, deadline) }

// Persist is Txn.Persist.
func (r *Run) Persist(key string) { r.txn.Persist(key) }
