package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/record"
)

// readOnce returns where one page leads a place in the partition "p", for a consumer from the oldest.
func (r *replica) readOnce(stage changes.Stage, version wire.Version) (changes.Status, changes.Place) {
	c := consumerFrom(changes.Oldest)
	c.places[0] = changes.Place{HashRange: cluster.HashOf("p").Alone(), Stage: stage, Version: version}
	status, _ := c.step(r)
	return status, c.places[0]
}

func TestAnArrivalIsNotTakenForADroppedDeparture(t *testing.T) {
	r := feedReplica(t)
	r.commitRecords(assignTo(1, 0))
	left := r.applied.Version
	r.commitRecords(&record.Effects{Partition: []byte("neighbour")}, &record.SetFeed{}, &record.SetFeed{Settings: hourOfFeed})
	back := assignTo(0, left+100)
	back.From = 2
	r.commitRecords(back)
	if _, next := r.readOnce(changes.Starting, left); next.Stage != changes.Arriving || next.Shard == back.From {
		t.Errorf("the place becomes %+v", next)
	}
}

func TestAHandoverThatOneSideHasLostIsNotWaitedFor(t *testing.T) {
	r := feedReplica(t)
	arrival := assignTo(0, 100)
	arrival.From = 1
	r.commitRecords(arrival)
	// A source that has lost its release gives the range up again, at a later version.
	if status, _ := r.readOnce(changes.Arriving, r.applied.Version+100); status != changes.Rewound {
		t.Errorf("a place that follows is %v", status)
	}
	source := feedReplica(t)
	lost := source.write(add("gold", 1)).Version + 10
	source.commitRecords(assignTo(1, lost+100))
	if status, next := source.readOnce(changes.Starting, lost); status != changes.Rewound {
		t.Errorf("the oldest start is %v, at %+v", status, next)
	}
}

func TestTheFeedOfALostRangeBeginsWhereItWasOpened(t *testing.T) {
	r := feedReplica(t)
	r.commitRecords(&record.Move{Message: move.Message{Verb: move.Claim, HashRange: cluster.HashOf("p").Alone()}})
	if _, next := r.readOnce(changes.Starting, 0); next.Stage != changes.Reading || next.Version != r.applied.Version {
		t.Errorf("the place becomes %+v", next)
	}
}

func TestAConsumerFromTheOldestHasAHeadStart(t *testing.T) {
	r := feedReplica(t)
	for range 12 {
		r.writeTable(add("gold", 1))
		r.idleFor(20 * time.Second)
	}
	r.idleFor(58 * time.Minute)
	c := consumerFrom(changes.Oldest)
	c.step(r)
	floor := r.applied.Feed.Floors.Records
	if r.idleFor(30 * time.Second); r.applied.Feed.Floors.Records == floor {
		t.Fatal("the floor stands still")
	}
	if status := c.catchUp(r); status != changes.Served || len(c.records) != 6 {
		t.Errorf("the consumer is %v, with %d records", status, len(c.records))
	}
}

func TestTheEndsOfDecisionsAreNoTransactions(t *testing.T) {
	o := newOffice(t)
	o.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	for _, key := range []string{"a", "b", "c"} {
		o.begin("home", add(key, 1), in("p", credit(key, 1)))
	}
	o.carryAll()
	o.pass(time.Second)
	c := consumerFrom(changes.Oldest)
	if c.catchUp(o.replica); len(c.records) != 6 {
		t.Errorf("three commits of two parts leave %d transactions", len(c.records))
	}
}

func TestAStartIsRewoundIfItsRangesDepartureIsLost(t *testing.T) {
	source := feedReplica(t)
	source.idleFor(time.Second)
	starts := []int64{source.clock.Wall.UnixMilli(), changes.Oldest}
	lost := source.write(add("gold", 1)).Version + 10
	source.commitRecords(assignTo(1, lost+100))
	for _, since := range starts {
		c := consumerFrom(since)
		c.places[0] = changes.Place{HashRange: cluster.HashOf("p").Alone(), Stage: changes.Starting, Version: lost}
		if status, _ := c.step(source); status != changes.Rewound {
			t.Errorf("the start at %d is %v, at %+v", since, status, c.places)
		}
	}
}

func TestTheOldestStartAsksEachShardThatARangeHasPassed(t *testing.T) {
	r := feedReplica(t)
	first := r.write(add("gold", 1)).Version
	r.commitRecords(assignTo(1, 0))
	left := r.applied.Version
	back := assignTo(0, left+100)
	back.From = 1
	r.commitRecords(back)
	if _, next := r.readOnce(changes.Starting, 0); next.Stage != changes.Starting || next.Shard != 1 || next.Version != back.After {
		t.Errorf("the place becomes %+v, and the stay in between may be gone", next)
	}
	if _, next := r.readOnce(changes.Starting, left); next.Stage != changes.Reading || next.Version >= first {
		t.Errorf("the first stay begins at %+v", next)
	}
}

func TestASnapshotsCursorNamesNoOtherPartition(t *testing.T) {
	r := feedReplica(t)
	for i := range uint64(100) {
		w := commitAt(r.clock.Wall, i+1, add("gold", 1))
		w.Partition = fmt.Appendf(nil, "secret-%02d", i)
		r.outcome(w)
	}
	r.writeTable(add("gold", 1))
	c := consumerFrom(changes.Now)
	c.question.Partition = []byte("p")
	c.places[0] = changes.Place{HashRange: cluster.HashOf("p").Alone(), Stage: changes.Starting, Copying: true}
	c.step(r)

	c.question = changes.Question{Alone: true, Prefixes: []string{"other"}}
	if _, err := r.ReadFeed(&c.reader, &c.question, c.places[0], feed.Budget{Bytes: c.pageSize}); !errors.Is(err, changes.ErrLeftOut) {
		t.Errorf("a consumer that may not see the partition gets %v", err)
	}
	c.question.Prefixes = []string{"p"}
	for c.places[0].Copying {
		if c.step(r); strings.Contains(c.places[0].Row, "secret") {
			t.Fatalf("the cursor has %q", c.places[0].Row)
		}
	}
	if len(c.state) != 1 {
		t.Errorf("the snapshot has %v", c.state)
	}
}

func TestASnapshotTakesInNoValueThatItHasNoRoomFor(t *testing.T) {
	const size = 1 << 20
	r, c, noRoom := feedReplica(t), consumerFrom(changes.Now), errors.New("no room")
	r.writeTable(wire.Op{Code: wire.OpPut, Key: []byte("save"), Value: make([]byte, size)})
	c.places[0].Copying = true
	c.step(r)
	_, err := r.ReadFeed(&c.reader, &c.question, c.places[0], feed.Budget{Bytes: c.pageSize, Grow: func(int) error { return noRoom }})
	if !errors.Is(err, noRoom) || c.reader.Size() >= size {
		t.Errorf("the read ends with %v, and buffers of %d bytes", err, c.reader.Size())
	}
}
