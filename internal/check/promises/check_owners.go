package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	promiseOnlyNamed = "a commit changes the keys that it names, and no others"
	promiseFeedMade  = "the change feed has no change but those of commits and deadlines"
)

// flatKey puts the keys of several partitions in one state, so that the model of a partition runs a commit over several.
func flatKey(partition, key string) string { return partition + "|" + key }

func flatState(pages []look) (s state) {
	for _, page := range pages {
		for _, it := range page.Items {
			it.Key = flatKey(page.Partition, it.Key)
			s = append(s, it)
		}
	}
	slices.SortStableFunc(s, func(a, b item) int { return cmp.Compare(a.Key, b.Key) })
	return s
}

// flat takes a page to be of its whole partition.
func (o op) flat() op {
	if o.Key = flatKey(o.Partition, o.Key); o.To != "" {
		o.To = flatKey(cmp.Or(o.ToPartition, o.Partition), o.To)
	}
	if o.Page != nil {
		o.Page = &look{Start: o.Key, End: o.Key + "\xff", Items: flatState([]look{*o.Page})}
	}
	return o
}

func flatOps(ops []op) (flat []op) {
	for _, o := range ops {
		flat = append(flat, o.flat())
	}
	return flat
}

// earliestEnd returns the deadline, or the least that a lifetime can give to a write that was sent then.
func (it *item) earliestEnd(sent int64) int64 {
	if it.Deadline < 0 {
		return sent - it.Deadline
	}
	return it.Deadline
}

// A deed is an owner's write, with all that can have come of it.
type deed struct {
	call   *call
	before state
	// start is on the history's clock. The others are in ms since 1970, and the cluster's clocks may be off by doubt.
	start, sent, ended, doubt int64

	settled bool
	// after has the states that fit its answer.
	after []state
}

func (d *deed) String() string {
	return fmt.Sprintf("%v\n  sent at %d\n  of %s\n  on %s", d.call, d.sent, show(d.call.Bodies[0]), show(d.before))
}

func (d *deed) mayBeGone(it item, now int64) bool {
	return it.Deadline != 0 && it.earliestEnd(d.sent) <= now+d.doubt
}

// settle runs the write with and without each of its keys that was due by then.
func (d *deed) settle(now int64) {
	d.settled, d.ended = true, now
	got, sent := d.call.Reply, d.call.Bodies[0]
	if got.Outcome == retryable || got.Outcome == tooOld || got.Reason == cancelled {
		if d.after = []state{d.before}; got.Outcome != tooOld {
			return
		}
	}
	b, starts := &body{Guards: flatOps(sent.Guards), Ops: flatOps(sent.Ops)}, []state{d.before}
	for _, it := range d.before {
		if d.mayBeGone(it, now) && slices.ContainsFunc(slices.Concat(b.Guards, b.Ops), func(o op) bool { return o.covers(it.Key) }) {
			for _, with := range starts {
				without := slices.Clone(with)
				without.remove(it.Key)
				starts = append(starts, without)
			}
		}
	}
	for _, start := range starts {
		if next, want := start.run(b, unborn); got.Outcome == tooOld || d.deserves(want, b) {
			d.after = append(d.after, next)
		}
	}
}

func (d *deed) inHome(key string) bool { return strings.HasPrefix(key, flatKey(d.call.Partition, "")) }

func (d *deed) deserves(want reply, b *body) bool {
	got := d.call.Reply
	if got.Outcome != want.Outcome || got.Reason != want.Reason || got.Op != want.Op || !slices.Equal(got.Counters, want.Counters) {
		return false
	}
	gets := slices.DeleteFunc(slices.Clone(b.Ops), func(o op) bool { return o.Kind != "get" })
	for i := range want.Got {
		// A guest gives its part a version only later.
		if it := &want.Got[i]; it.Version == unborn && d.inHome(gets[i].Key) {
			it.Version = got.Version
		} else if it.Version == unborn {
			it.Version = 0
		}
	}
	return slices.EqualFunc(want.Got, got.Got, d.matches)
}

// matches allows for the version and the deadline that only the cluster knows.
func (d *deed) matches(want, got item) bool {
	if want.Version == unborn && got.Version > d.before.get(got.Key).Version {
		if want.Version = got.Version; d.inHome(got.Key) {
			want.Version = cmp.Or(d.call.Reply.Version, got.Version)
		}
	}
	// A message about the time may have waited for as long as patience.
	if want.Deadline < 0 && got.Deadline >= want.earliestEnd(d.sent)-d.doubt && got.Deadline <= want.earliestEnd(d.ended)+patience.Milliseconds() {
		want.Deadline = got.Deadline
	}
	return want == got
}

// leaves reports whether a read that ended now can have found that state.
func (d *deed) leaves(found state, now int64) bool {
	return slices.ContainsFunc(d.after, func(after state) bool {
		left := slices.DeleteFunc(slices.Clone(after), func(it item) bool { return d.mayBeGone(it, now) && found.get(it.Key).Kind == "" })
		return slices.EqualFunc(left, found, d.matches)
	})
}

// made reports whether the write has a change of the feed.
func (d *deed) made(partition string, change fedChange) bool {
	got := change.item
	if got.Key = flatKey(partition, got.Key); got.Kind == "" {
		got = item{Key: got.Key}
	}
	names := func(o op) bool {
		changes := slices.Index(operations, o.Kind) < slices.Index(operations, "exists") && o.Kind != "get"
		return changes && (o.Kind == "delete_prefix") == change.prefix && (o.Key == got.Key || o.To == got.Key)
	}
	leaves := func(after state) bool { return d.matches(after.get(got.Key), got) }
	return slices.ContainsFunc(flatOps(d.call.Bodies[0].Ops), names) && (change.prefix || got.Kind == omittedKind || slices.ContainsFunc(d.after, leaves))
}

// writesIn reports whether the write is sure to have left a key in the partition.
func (d *deed) writesIn(partition string) bool {
	written := func(it item) bool { return it.Version == unborn && strings.HasPrefix(it.Key, flatKey(partition, "")) }
	return len(d.after) > 0 && !slices.ContainsFunc(d.after, func(after state) bool { return !slices.ContainsFunc(after, written) })
}

// checkOwned compares what a consumer has had of the owners' partitions with their writes.
func (l *workload) checkOwned(c *consumer) {
	for _, t := range c.owned {
		d := l.ownerOf(t.partition).deeds[t.id]
		if i := slices.IndexFunc(t.changes, func(change fedChange) bool { return d == nil || !d.made(t.partition, change) }); i >= 0 {
			c.violate(promiseFeedMade, t.partition, "version %d with the ID %q has %+v, and that ID's write is %v", t.version, t.id, t.changes[i].item, d)
		}
	}
	for _, o := range l.owners {
		for _, partition := range o.partitions {
			for id, d := range o.deeds {
				if _, seen := c.mirrorOf(partition).transactions[id]; !seen && c.wholeSince > 0 && d.start > c.wholeSince && d.writesIn(partition) {
					c.violate(promiseFeedOrder, partition, "the feed lacks %v", d)
				}
			}
		}
	}
}

// checkExpiry demands that the deletions for a deadline are of keys that were due. Before it has caught up, a consumer lacks keys.
func (c *consumer) checkExpiry(t *fed, m *mirror) {
	for _, change := range t.changes {
		was := m.items[change.Key]
		if due := was.Deadline != 0 && time.Until(was.expiresAt()) < clockSlack; c.wholeSince > 0 && (!due || change.prefix || change.Kind != "") {
			c.violate(promiseFeedMade, t.partition, "at version %d the key %q expires, and the feed had left it as %+v", t.version, change.Key, was)
		}
	}
}
