package store

import (
	"bytes"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// ReadFeed returns the committed records that follow a place. It waits for the disk, and any goroutine but
// the owner may call it. The only errors are that of the budget and changes.ErrLeftOut: a failing disk is the database's affair.
//
// A place at the Version of a Capture has all that the capture lacks.
func (s *Shard) ReadFeed(r *feed.Reader, q *changes.Question, p changes.Place, budget feed.Budget) (changes.Page, error) {
	source := feed.Source{Shard: s.ID, Founders: int(s.env.shards.Load()), AwaitsRestore: s.accessIn(new(record.Meta)).LacksRestore()}
	return s.Database().ReadFeed(r, source, q, p, budget)
}

// HeldPart is a guest's part of a commit, which its home may have acknowledged already.
type HeldPart struct {
	Partition []byte
	// Version is that of its hold.
	Version wire.Version
	// arrived is when its call reached the home.
	home    []byte
	arrived ids.Millis
}

// MayBeLost reports whether it is of a commit that one of these homes may have lost. homes may be nil.
func (p *HeldPart) MayBeLost(homes *changes.Homes) bool {
	return homes != nil && int64(p.arrived) <= homes.Before && homes.Has(p.home)
}

// HeldParts returns those that the feed may yet get. Only the owner may call it.
func (s *Shard) HeldParts() (parts []HeldPart) {
	for _, h := range s.pending.Table().Holds() {
		if h.Changes() && !h.IsLock() {
			parts = append(parts, HeldPart{bytes.Clone(h.Partition), h.Voucher, bytes.Clone(h.Label.Home()), record.ClockAt(time.Unix(0, int64(h.Age)))})
		}
	}
	return parts
}

// FeedTime returns the time by which the feed judges the age of its records. Any goroutine may call it.
func (s *Shard) FeedTime() int64 { return s.Database().Tail.View().Time }
