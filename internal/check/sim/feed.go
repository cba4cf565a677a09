package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn/plain"
)

// consumer follows one founder's range from a snapshot, wherever its parts move. It asks any copy that has a database, in
// or out of the chain and of any history. Whenever it has all that the copy has of a part, it must hold just the model's keys.
type consumer struct {
	places     []changes.Place
	partitions map[string]plain.Partition
	// applied counts the requests that it has seen applied, and those before, in each partition in which it has caught up.
	applied map[string]int
}

// drawFeed returns settings under which the floors seldom rise, or often.
func (w *world) drawFeed() *record.SetFeed {
	keep := pick(w.random, time.Second, forever, forever)
	return &record.SetFeed{Settings: changes.Settings{Keep: keep, KeepValues: keep, Size: pick[int64](w.random, 500, 5000, 1<<30)}}
}

// consume has a consumer read on. It turns the feed on, and now and then off, and gives archives their slots.
func (w *world) consume(s *shard, head *node) {
	switch {
	case !w.nemesis.active:
		// An operator who never waited for an answer would keep a slow chain from settling.
	case !s.newest().feed:
		w.operator.sendRecord(s, head, w.drawFeed())
	case w.chance(0.005):
		w.operator.sendRecord(s, head, pick(w.random, w.drawFeed(), new(record.SetFeed)))
	case s.newest().level >= release.Level3 && w.chance(0.02):
		slot := changes.Slot{Archive: pick[changes.ArchiveID](w.random, "one", "other", ""), Time: pick(w.random, 0, int64(s.newest().time))}
		w.operator.sendRecord(s, head, &record.SetSlot{Slot: slot})
	}
	founder := w.shards[int(s.id)%w.cluster.Shards]
	if founder.consumer == nil {
		all := cluster.Owners{Founders: w.cluster.Shards}.RangesOf(founder.id, cluster.AllHashes)[0]
		start := changes.Place{HashRange: all, Shard: founder.id, Stage: changes.Starting, Copying: true}
		founder.consumer = &consumer{[]changes.Place{start}, map[string]plain.Partition{}, map[string]int{}}
	}
	w.readOn(founder, w.anyNode)
}

func (w *world) anyNode(*shard) *node { return pick(w.random, w.nodes...) }

// readOn reports whether a founder's consumer has caught up, or was told that it cannot.
func (w *world) readOn(founder *shard, at func(*shard) *node) (done bool) {
	c := founder.consumer
	if c == nil {
		return true
	}
	c.places, done = w.readPages(c.places, new(changes.Question), at, func(d *database, place changes.Place, page *changes.Page) { d.take(c, place, page) })
	if c.places == nil {
		founder.consumer = nil
	}
	return done
}

// readPages reads one at each place, and returns the next places, or nil if one cannot go on. done says that there is no more to get.
func (w *world) readPages(places []changes.Place, q *changes.Question, at func(*shard) *node, take func(*database, changes.Place, *changes.Page)) (next []changes.Place, done bool) {
	done = true
	for _, place := range places {
		page := changes.Page{Status: changes.Unserved}
		r := at(w.shards[place.Shard]).latest.replica(place.Shard)
		if r != nil && r.hasSoundDatabase() {
			page = r.readPage(q, place)
		}
		switch page.Status {
		case changes.Served:
			take(r.db, place, &page)
			next, done = append(next, page.Next...), done && isLast(&page)
		case changes.TooOld, changes.Rewound:
			return nil, true
		default:
			next, done = append(next, place), done && page.Status == changes.Off
		}
	}
	return next, done
}

func isLast(page *changes.Page) bool {
	next := page.Next[0]
	return len(page.Next) == 1 && next.Stage == changes.Reading && !next.Copying && next.Version >= page.Newest
}

// caughtUpIn returns the partitions of which a page leaves its reader with all that the copy has.
func (d *database) caughtUpIn(page *changes.Page) (names [][]byte) {
	if !isLast(page) {
		return nil
	}
	candidates := d.shard.partitions
	if d.moveGap > 0 {
		candidates = d.moves.partitions
	}
	for _, name := range candidates {
		if h := cluster.HashOfBytes(name); page.Next[0].Has(h) {
			if names = append(names, name); !d.owns(d.shard, d.shard.stateAt(d.applied), h) {
				d.failf("the feed of shard %d at %v keeps a reader of %s, which has left", d.shard.id, d.peer, name)
			}
		}
	}
	return names
}

// checkConsumers follows the recovery from all faults. No consumer may be stuck between two shards.
func (w *world) checkConsumers() {
	if w.moveGap == 0 || !w.consuming || w.unsettled() != nil {
		return
	}
	for _, founder := range w.shards[:w.cluster.Shards] {
		for deadline := w.now + patience; !w.readOn(founder, func(s *shard) *node { return s.heads[len(s.heads)-1] }); w.runFor(tick / 5) {
			if w.now > deadline {
				w.failf("a consumer does not catch up from %+v", founder.consumer.places)
			}
		}
	}
}

func (r *replica) readPage(q *changes.Question, place changes.Place) changes.Page {
	w, s := r.world, r.shard
	page, err := r.db.ReadFeed(&w.feedReader, q, place, feed.Budget{Bytes: pick(w.random, 1, 300, 1<<20, 1<<20), Grow: func(int) error { return nil }})
	r.db.mustSucceed(err)
	switch behind := page.Newest < place.Version || place.Stage == changes.Arriving; {
	case r.db.Damaged():
		w.failf("reading the feed of shard %d has damaged it at %v", s.id, r.peer)
	case page.Status == changes.TooOld && q.Parts && q.Since < page.Time:
	case page.Status == changes.TooOld && place.Version < page.Newest:
		w.counts[ConsumersBehind]++
	case page.Status == changes.Served, page.Status == changes.Off, page.Status == changes.Unserved:
	case page.Status == changes.Rewound && behind && r.applied.Seq < s.committed():
		// A server confirms its state before it says so.
		page.Status = changes.Unserved
	case page.Status == changes.Rewound && slices.ContainsFunc(s.readBy, func(s *shard) bool { return s.cutAt > 0 }):
	default:
		w.failf("%v calls the place %+v %v, at version %d", r.peer, place, page.Status, page.Newest)
	}
	return page
}

func (d *database) take(c *consumer, place changes.Place, page *changes.Page) {
	if place.Stage == changes.Arriving {
		d.counts[ConsumersMoved]++
	}
	want, last := d.shard.stateAt(d.applied), place.Version
	d.mustSucceed(changes.Each(bytes.Clone(page.Records), func(r *changes.Record) {
		if r.Version < last || r.Version == last && r.Cause != changes.Snapshot {
			d.failf("the feed of shard %d at %v has version %d after %d", d.shard.id, d.peer, r.Version, last)
		}
		if joint := r.Joint.Partitions; len(r.ID) > 0 && (len(joint) == 0 || bytes.Equal(joint[0], r.Partition)) {
			// Its partition may have left since.
			if !want.hasApplied(r) && !d.shard.firstWith(r.Version, d.applied).hasApplied(r) {
				d.failf("the feed of shard %d at %v has request %d at version %d, and the model has not", d.shard.id, d.peer, requestIDOf(r.ID), r.Version)
			}
			if n, counting := c.applied[string(r.Partition)]; counting {
				c.applied[string(r.Partition)] = n + 1
			}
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
	for _, name := range d.caughtUpIn(page) {
		if got, want := c.partitions[string(name)], want.partitions[string(name)]; !maps.EqualFunc(got, want, fedEqual) {
			d.failf("the feed of %v leaves %.2000s in %s at %v, and the model has %.2000s", d.peer, fmt.Sprint(got), name, d.applied, fmt.Sprint(want))
		}
		if n, counting := c.applied[string(name)]; counting && n != want.applied[string(name)] {
			d.failf("the feed of %v has had %d requests of %s by %v, of %d", d.peer, n, name, d.applied, want.applied[string(name)])
		}
		c.applied[string(name)] = want.applied[string(name)]
	}
}

func (s *modelState) hasApplied(r *changes.Record) bool {
	v := s.lastUse(requestIDOf(r.ID))
	for v != nil && v.outcome.Version != r.Version && v.outcome.Status != wire.TooOld {
		v = v.earlier
	}
	return v != nil
}

// firstWith returns the first state that has come to a version, in the history that leads to a position.
func (s *shard) firstWith(version wire.Version, at cluster.Position) *modelState {
	for s.everCommitted[at].before.version >= version {
		at = s.everCommitted[at].follows
	}
	return s.stateAt(at)
}

// fedEqual lets a large value lack its bytes. A copy that was further on has then found it replaced.
func fedEqual(fed, want wire.Value) bool {
	if len(fed.Bytes) == 0 && len(want.Bytes) >= packs.Least {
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
