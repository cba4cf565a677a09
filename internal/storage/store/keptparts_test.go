package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/record"
)

func wantParts(r *replica, since int64, status changes.Status, parts int) {
	r.t.Helper()
	c := consumerFrom(since)
	c.question.Parts = true
	if got := c.catchUp(r); got != status || len(c.records) != parts {
		r.t.Fatalf("%d parts are %v, not %d %v", len(c.records), got, parts, status)
	}
}

// payAmongTrades leaves two parts.
func (o *office) payAmongTrades() {
	o.begin("p", add("gold", 1))
	tag := o.begin("home", add("gold", 1), in("p", credit("gold", 1)), in("p", put("save", make([]byte, 10_000))))
	o.carryAll()
	o.want(tag, wire.Applied, 0)
	o.begin("home", add("gold", 1))
}

func TestWithNoFeedOnlyPartsAreKept(t *testing.T) {
	o := newOffice(t)
	if o.begin("p", add("gold", 1)); o.applied.Feed.Used() {
		t.Error("a trade in one partition has left a record")
	}
	wantParts(o.replica, 1, changes.Served, 0)
	o.payAmongTrades()
	o.chill()
	o.clock.Wall = o.clock.Wall.Add(time.Minute)
	second := o.clock.Wall.UnixMilli()
	o.payAmongTrades()
	wantParts(o.replica, changes.Oldest, changes.Served, 4)
	wantParts(o.replica, second, changes.Served, 2)
	if status := consumerFrom(changes.Oldest).catchUp(o.replica); status != changes.Off {
		t.Errorf("the feed is %v", status)
	}

	other := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "other")
	other.install(bytes.NewReader(o.snapshot()))
	if wantParts(other, 1, changes.Served, 4); other.checksum() != o.checksum() {
		t.Error("the copy differs")
	}

	o.pass(time.Second)
	o.commitRecords(&record.SetFeed{Settings: hourOfFeed}, &record.SetFeed{})
	o.payAmongTrades()
	wantParts(o.replica, second, changes.TooOld, 0)
	wantParts(o.replica, changes.Oldest, changes.Served, 2)
}

// officeWithEarlyParts has two parts in a table, and a feed that was turned on two hours later.
func officeWithEarlyParts(t *testing.T) *office {
	o := newOffice(t)
	o.payAmongTrades()
	o.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 1 })
	o.idleFor(2 * time.Hour)
	o.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	return o
}

func TestTurningTheFeedOnKeepsTheParts(t *testing.T) {
	o := officeWithEarlyParts(t)
	o.idleFor(2 * time.Hour)
	wantParts(o.replica, 1, changes.Served, 2)
	o.payAmongTrades()
	o.chill()
	o.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) > 1 })
	o.idleFor(hourOfFeed.Keep)
	wantParts(o.replica, 1, changes.Served, 4)
	c := consumerFrom(changes.Oldest)
	if status := c.catchUp(o.replica); status != changes.Served || len(c.records) != 4 || consumerFrom(1).catchUp(o.replica) != changes.TooOld {
		t.Errorf("the feed does not begin where it was turned on: it is %v, with %d records", status, len(c.records))
	}
	o.idleFor(73 * time.Hour)
	wantParts(o.replica, 1, changes.TooOld, 0)
}

func TestEarlyPartsDoNotKeepLaterRecordsPastTheirTime(t *testing.T) {
	o := officeWithEarlyParts(t)
	o.pass(time.Second)
	since := o.clock.Wall.UnixMilli()
	o.begin("home", put("address", []byte("7 Secret Street")))
	o.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) > 1 })
	o.idleFor(hourOfFeed.Keep + 2*time.Minute)
	if status := consumerFrom(since).catchUp(o.replica); status != changes.TooOld {
		t.Errorf("a record that is past its time is %v", status)
	}
	o.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 0 })
	o.payAmongTrades()
	wantParts(o.replica, changes.Oldest, changes.Served, 2)
}

func TestKeptPartsGiveWayToTimeAndToAFullDisk(t *testing.T) {
	for _, press := range []func(*Now){
		func(now *Now) { now.Wall = now.Wall.Add(73 * time.Hour) },
		func(now *Now) { now.Shortage.Room = feed.Room{Scarce: true} },
	} {
		o := newOffice(t)
		o.payAmongTrades()
		o.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) > 0 })
		o.pass(2 * tendFeedEvery)
		wantParts(o.replica, 1, changes.Served, 2)
		press(&o.clock)
		o.pass(2 * tendFeedEvery)
		wantParts(o.replica, 1, changes.TooOld, 0)
		o.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 0 })
	}
}

func TestWithNoFeedPartsHaveNoNewValuesAndCanBeDropped(t *testing.T) {
	o := newOffice(t)
	const address = "alice@example.com"
	tag := o.begin("home", put("email", []byte(address)), in("p", put("email", []byte(address))))
	o.carryAll()
	o.want(tag, wire.Applied, 0)
	c := consumerFrom(changes.Oldest)
	c.question.Parts = true
	if c.catchUp(o.replica); len(c.records) != 2 {
		t.Fatalf("there are %d parts", len(c.records))
	}
	for _, r := range c.records {
		if change := r.Changes[0]; change.Omitted != len(address) || len(change.Value.Bytes) > 0 {
			t.Errorf("a part has %+v", change)
		}
	}
	o.commitRecords(&record.SetFeed{})
	wantParts(o.replica, changes.Oldest, changes.Served, 0)
	o.payAmongTrades()
	wantParts(o.replica, changes.Oldest, changes.Served, 2)
}
