package store

import (
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/storage/store/feed"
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

// HeldParts returns those that the feed may yet get. Only the owner may call it.
func (s *Shard) HeldParts() (parts []record.HeldPart) {
	for _, h := range s.pending.Table().Holds() {
		if h.Changes() && !h.IsLock() {
			parts = append(parts, record.PartOf(h))
		}
	}
	return parts
}

// FeedTime returns the time by which the feed judges the age of its records. Any goroutine may call it.
func (s *Shard) FeedTime() int64 { return s.Database().Tail.View().Time }
