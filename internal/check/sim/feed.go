package sim

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/txn/plain"
)

// consumer follows one shard's feed from a snapshot. It asks any copy that has a database, in or out of the
// chain and of any history. Whenever it has all that the copy has, it must hold just the model's keys.
type consumer struct {
	place      changes.Place
	partitions map[string]plain.Partition
	// applied counts the requests that it has seen applied, and those before it first caught up.
	applied  uint32
	counting bool
}

// drawFeed returns settings under which the floors seldom rise, or often.
func (w *world) drawFeed() *store.SetFeed {
	keep := pick(w.random, time.Second, forever, forever)
	return &store.SetFeed{Settings: changes.Settings{Keep: keep, KeepValues: keep, Size: pick[int64](w.random, 500, 5000, 1<<30)}}
}

// consume has a shard's consumer read one page. It turns the feed on, and now and then off.
func (w *world) consume(s *shard, head *node) {
	switch {
	case !w.faulty:
		// An operator who never waited for an answer would keep a slow chain from settling.
	case !s.newest().feed:
		w.sendRecord(s, head, w.drawFeed())
	case w.chance(0.005):
		w.sendRecord(s, head, pick(w.random, w.drawFeed(), new(store.SetFeed)))
	}
	r := pick(w.random, w.nodes...).latest.replica(s.id)
	if r == nil || !r.hasSoundDatabase() {
		return
	}
	if s.consumer == nil {
		all := cluster.Owners{Founders: len(w.shards)}.RangesOf(s.id, cluster.AllHashes)[0]
		s.consumer = &consumer{place: changes.Place{HashRange: all, Shard: s.id, Stage: changes.Starting, Copying: true}, partitions: map[string]plain.Partition{}}
	}
	c := s.consumer
	page, err := r.db.ReadFeed(&w.feedReader, new(changes.Question), c.place, feed.Budget{Bytes: pick(w.random, 1, 300, 1<<20, 1<<20), Grow: func(int) error { return nil }})
	r.db.mustSucceed(err)
	switch behind := page.Newest < c.place.Version; {
	case r.db.Damaged():
		w.failf("reading the feed of shard %d has damaged it at %v", s.id, r.peer)
	case page.Status == changes.Served:
		r.db.take(c, &page)
	case page.Status == changes.TooOld && c.place.Version < page.Newest:
		s.consumer = nil
		w.counts[ConsumersBehind]++
	case page.Status == changes.Off, page.Status == changes.Unserved:
	case page.Status == changes.Rewound && behind && (s.cutAt == 0 || r.applied.Seq < s.committed()):
		// A server confirms its state before it says so.
	case page.Status == changes.Rewound && s.cutAt > 0:
		s.consumer = nil
	default:
		w.failf("%v calls the place %+v %v, at version %d", r.peer, c.place, page.Status, page.Newest)
	}
}

func (d *database) take(c *consumer, page *changes.Page) {
	want, last := d.shard.stateAt(d.applied), c.place.Version
	d.mustSucceed(changes.Each(bytes.Clone(page.Records), func(r *changes.Record) {
		if r.Version < last || r.Version == last && r.Cause != changes.Snapshot {
			d.failf("the feed of shard %d at %v has version %d after %d", d.shard.id, d.peer, r.Version, last)
		}
		if joint := r.Joint.Partitions; len(r.ID) > 0 && (len(joint) == 0 || bytes.Equal(joint[0], r.Partition)) {
			v := want.lastUse(requestIDOf(r.ID))
			for v != nil && v.outcome.Version != r.Version && v.outcome.Status != wire.TooOld {
				v = v.earlier
			}
			if v == nil {
				d.failf("the feed of shard %d at %v has request %d at version %d, and the model has not", d.shard.id, d.peer, requestIDOf(r.ID), r.Version)
			}
			c.applied++
		}
		for _, change := range r.Changes {
			if now := want.partitions[string(r.Partition)][string(change.Key)]; change.Omitted > 0 && now.Version == r.Version && len(now.Bytes) == change.Omitted {
				d.failf("the feed of shard %d at %v omits the value that %s has had since version %d", d.shard.id, d.peer, change.Key, r.Version)
			}
		}
		last = r.Version
		d.replay(c, r)
		d.counts[FeedRecords]++
	}))
	if c.place = page.Next[0]; c.place.Copying || c.place.Version < page.Newest {
		return
	}
	for _, name := range d.shard.partitions {
		if got, want := c.partitions[string(name)], want.partitions[string(name)]; !maps.EqualFunc(got, want, fedEqual) {
			d.failf("the feed of %v leaves %.2000s in %s at %v, and the model has %.2000s", d.peer, fmt.Sprint(got), name, d.applied, fmt.Sprint(want))
		}
	}
	if c.counting && c.applied != want.applied {
		d.failf("the feed of shard %d at %v has had %d requests by %v, of %d", d.shard.id, d.peer, c.applied, d.applied, want.applied)
	}
	c.applied, c.counting = want.applied, true
}

// fedEqual lets a large value lack its bytes. A copy that was further on has then found it replaced.
func fedEqual(fed, want wire.Value) bool {
	if fed.Bytes == nil && len(want.Bytes) >= packs.Least {
		want.Bytes = nil
	}
	return equalValues(fed, want)
}

func (d *database) replay(c *consumer, r *changes.Record) {
	p := c.partitions[string(r.Partition)]
	if p == nil {
		p = plain.Partition{}
		c.partitions[string(r.Partition)] = p
	}
	for _, change := range r.Changes {
		// A value that was left out has no bytes here.
		if old := p[string(change.Key)]; change.HasOld && r.Cause != changes.Snapshot && !r.Changes[0].Prefix && (old.Kind != wire.Bytes || old.Bytes != nil) {
			if old.Version = 0; !equalValues(old, change.Old) {
				d.failf("the feed of %v says that %s was %+v before version %d, and it was %+v", d.peer, change.Key, change.Old, r.Version, old)
			}
		}
		switch key := string(change.Key); {
		case change.Prefix:
			maps.DeleteFunc(p, func(k string, _ wire.Value) bool { return strings.HasPrefix(k, key) })
		case change.Value.Kind == wire.Missing:
			delete(p, key)
		default:
			if change.Value.Version == 0 {
				change.Value.Version = r.Version
			}
			if change.Omitted > 0 {
				change.Value.Bytes = nil
			}
			p[key] = change.Value
		}
	}
}
