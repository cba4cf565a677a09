package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
)

var hourOfFeed = changes.Settings{Keep: time.Hour, KeepValues: time.Minute, Size: 1 << 30}

// smallFeed has room for many records, and for no value of a megabyte.
var smallFeed = changes.Settings{Keep: time.Hour, KeepValues: time.Hour, Size: 1 << 19}

func feedReplica(t *testing.T) *replica {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 32<<20), "s")
	r.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	return r
}

// consumer follows places, and keeps what their records leave.
type consumer struct {
	question changes.Question
	places   []changes.Place
	pageSize int
	reader   feed.Reader
	records  []changes.Record
	// state has each value in words, by partition and key.
	state map[[2]string]string
}

func consumerFrom(since int64) *consumer {
	return &consumer{
		question: changes.Question{Since: since}, pageSize: 4 << 10, state: map[[2]string]string{},
		places: []changes.Place{{HashRange: cluster.AllHashes, Stage: changes.Starting}},
	}
}

func inWords(v wire.Value) string { return fmt.Sprint(v.Kind, v.Counter, string(v.Bytes)) }

// step reads a page for each place from the replica of its shard. It returns the worst status, and whether there is more.
func (c *consumer) step(shards ...*replica) (status changes.Status, more bool) {
	var next []changes.Place
	for _, p := range c.places {
		page := must(shards[p.Shard].ReadFeed(&c.reader, &c.question, p, feed.Budget{Bytes: c.pageSize, Grow: func(int) error { return nil }}))
		if status = max(status, page.Status); page.Status != changes.Served {
			next = append(next, p)
			continue
		}
		check(shards[0].t, changes.Each(bytes.Clone(page.Records), c.apply))
		next, more = append(next, page.Next...), more || page.Behind || p.Copying || p.Stage != changes.Reading
	}
	c.places = next
	return status, more
}

func (c *consumer) apply(r *changes.Record) {
	c.records = append(c.records, *r)
	c.records[len(c.records)-1].Changes = slices.Clone(r.Changes)
	for _, change := range r.Changes {
		switch key := [2]string{string(r.Partition), string(change.Key)}; {
		case change.Prefix:
			maps.DeleteFunc(c.state, func(k [2]string, _ string) bool { return k[0] == key[0] && strings.HasPrefix(k[1], key[1]) })
		case change.Value.Kind == wire.Missing:
			delete(c.state, key)
		default:
			c.state[key] = inWords(change.Value)
		}
	}
}

func (c *consumer) catchUp(shards ...*replica) changes.Status {
	for {
		if status, more := c.step(shards...); status >= changes.Off || !more {
			return status
		}
		if slices.ContainsFunc(c.places, func(p changes.Place) bool { return p.Copying }) {
			shards[0].flush()
		}
	}
}

func (c *consumer) mustMatch(r *replica) {
	r.t.Helper()
	want := map[[2]string]string{}
	capture := r.Capture()
	check(r.t, capture.Scan(engine.Selection{KeysOnly: true}, engine.Cursor{}, engine.Visitor{Interrupt: func() {}, Record: func(row *record.Row, _ engine.Cursor) error {
		if c.question.Admits(row.Partition) {
			want[[2]string{string(row.Partition), string(row.Name)}] = inWords(row.Value)
		}
		return nil
	}}))
	if check(r.t, capture.Discard()); !maps.Equal(want, c.state) {
		r.t.Fatalf("the feed gives %d keys, which are not the %d that are stored", len(c.state), len(want))
	}
}

// writeAtRandom commits a few operations of all kinds on one of some partitions.
func (r *replica) writeAtRandom(random *rand.Rand) {
	key := func() string { return fmt.Sprint("k", random.IntN(60)) }
	var ops []wire.Op
	for range 1 + random.IntN(4) {
		switch n := random.IntN(40); {
		case n == 0:
			ops = append(ops, wire.Op{Code: wire.OpDeletePrefix, Key: []byte(key())})
		case n < 3:
			ops = append(ops, wire.Op{Code: wire.OpMove, Key: []byte(key()), Value: []byte(key())})
		case n < 6:
			ops = append(ops, put(key(), bytes.Repeat([]byte(key()), packs.Least*random.IntN(4))))
		case n < 12:
			ops = append(ops, wire.Op{Code: wire.OpDelete, Key: []byte(key())})
		case n < 20:
			ops = append(ops, add("c"+key(), random.Int64N(9)-2))
		default:
			ops = append(ops, put(key(), []byte(key())))
		}
	}
	request := commitAt(r.clock.Wall, random.Uint64(), ops...)
	request.Partition = []byte([]string{"a", "b", "game-a/1", "game-a/22", "game-b/1", "game-b/22", "z\xff"}[random.IntN(7)])
	r.executeAll([]Call{callOf(request)}, func(*Call, []byte) {})
}

func TestReplayingTheFeedGivesTheStoredState(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Of(uint64(6)) {
		random, r := rand.New(rand.NewPCG(seed, 1)), feedReplica(t)
		consumers := []*consumer{consumerFrom(changes.Oldest)}
		for i := range 1200 {
			r.writeAtRandom(random)
			switch n := random.IntN(200); {
			case n < 8:
				r.flush()
			case n == 8:
				r.chill()
			case n == 9:
				r.clock.Issuer.Epoch++
			}
			if i%200 == 100 {
				c := consumerFrom(changes.Now)
				c.places[0].Copying, c.pageSize = true, 100+random.IntN(10_000)
				c.question.Prefixes = [][]string{nil, {"game-b/", "b"}}[len(consumers)%2]
				if i == 500 {
					c.question.Partition = []byte("game-a/22")
				}
				consumers = append(consumers, c)
			}
			if status, _ := consumers[random.IntN(len(consumers))].step(r); status != changes.Served {
				t.Fatalf("a read was %v", status)
			}
		}
		for _, c := range consumers {
			c.catchUp(r)
			c.mustMatch(r)
		}
		if !slices.IsSortedFunc(consumers[0].records, func(a, b changes.Record) int { return int(a.Version) - int(b.Version) - 1 }) {
			t.Fatal("versions do not rise")
		}
	}
}

func TestARecordSaysWhatTheCommitKnew(t *testing.T) {
	r := feedReplica(t)
	r.write(add("gold", 10), put("sword", []byte("sharp")), put("hat", []byte("red")))
	c := consumerFrom(changes.Now)
	c.catchUp(r)
	o := r.write(add("gold", -3), wire.Op{Code: wire.OpMove, Key: []byte("sword"), Value: []byte("sold")},
		wire.Op{Code: wire.OpValueIs, Key: []byte("hat"), Value: []byte("red")}, put("hat", []byte("blue")), put("blind", nil))
	r.write(add("gold", -100))
	raw := *c
	raw.question.Raw = true
	if c.catchUp(r); len(c.records) != 1 || c.records[0].Version != o.Version || c.records[0].Verdict != nil {
		t.Fatalf("the records are %+v", c.records)
	}
	var got []string
	for _, change := range c.records[0].Changes {
		got = append(got, fmt.Sprintf("%s %v %d %s %s", change.Key, change.HasOld, change.Old.Counter, change.Old.Bytes, change.From))
	}
	if want := []string{"gold true 10  ", "sword false 0  ", "sold true 0  sword", "hat true 0 red ", "blind false 0  "}; !slices.Equal(got, want) {
		t.Errorf("the changes are %q, want %q", got, want)
	}
	if raw.catchUp(r); len(raw.records) != 2 || raw.records[1].Cause != changes.Refused || !record.WellFormed(raw.records[1].Verdict) {
		t.Errorf("the raw records are %+v", raw.records)
	}
}

// idleFor moves the head's clocks on, and lets it log what is then due.
func (r *replica) idleFor(d time.Duration) {
	r.pass(d)
	if payload, _ := r.execute(nil, nil); payload != nil {
		r.commitPayload(payload)
	}
}

// settleFeed flushes, and waits until the tables on disk are as the test wants them.
func (r *replica) settleFeed(done func(milestones []feed.Milestone) bool) {
	r.t.Helper()
	r.flush()
	for began := time.Now(); !done(r.Database().Tail.Milestones()); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			r.t.Fatalf("the milestones stay %+v", r.Database().Tail.Milestones())
		}
	}
}

func (r *replica) writeTable(ops ...wire.Op) wire.Version {
	version := r.write(ops...).Version
	r.settleFeed(func(milestones []feed.Milestone) bool {
		return len(milestones) > 0 && milestones[len(milestones)-1].Version == version
	})
	return version
}

func TestTheFloorsRiseForAgeSizeAndRoom(t *testing.T) {
	for name, press := range map[string]func(*replica){
		"age": func(r *replica) { r.idleFor(45 * time.Minute) },
		"size": func(r *replica) {
			r.commitRecords(&record.SetFeed{Settings: changes.Settings{Keep: time.Hour, KeepValues: time.Hour, Size: r.FeedReach().Bytes - 1}})
		},
		"room": func(r *replica) { r.clock.Shortage.Room = feed.Room{Scarce: true, Bytes: 1} },
	} {
		r := feedReplica(t)
		slow, quick := consumerFrom(changes.Now), consumerFrom(changes.Now)
		slow.catchUp(r)
		first := r.writeTable(add("gold", 1))
		quick.catchUp(r)
		r.idleFor(30 * time.Minute)
		r.writeTable(add("gold", 1))
		r.idleFor(time.Minute)
		press(r)
		r.idleFor(time.Second)
		r.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 1 && milestones[0].Version > first })
		if slow.catchUp(r) != changes.TooOld || consumerFrom(startClock.Wall.UnixMilli()).catchUp(r) != changes.TooOld || quick.catchUp(r) != changes.Served || len(quick.records) != 1 {
			t.Errorf("%s: the consumers have %+v and %+v", name, slow.records, quick.records)
		}
	}
}

func TestReplacedValuesStayUntilTheirOwnFloor(t *testing.T) {
	r := feedReplica(t)
	omitted := func() (count int) {
		check(t, r.Database().Collector.Collect(t.Context()))
		c := consumerFrom(changes.Oldest)
		c.catchUp(r)
		c.mustMatch(r)
		for i, record := range c.records {
			if change := record.Changes[0]; change.Omitted == 1<<20 {
				count++
			} else if !bytes.Equal(change.Value.Bytes, bytes.Repeat([]byte{byte(i)}, 1<<20)) {
				t.Fatalf("value %d is wrong", i)
			}
		}
		return count
	}
	for i := range 3 {
		r.write(put("save", bytes.Repeat([]byte{byte(2 * i)}, 1<<20)))
		r.writeTable(put("save", bytes.Repeat([]byte{byte(2*i + 1)}, 1<<20)))
	}
	if r.reopen(); omitted() != 0 {
		t.Fatal("a value has gone early")
	}
	r.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 3 })
	r.idleFor(59 * time.Minute)
	if r.flush(); omitted() != 0 {
		t.Fatal("a value has gone for its age, before its record")
	}
	r.commitRecords(&record.SetFeed{Settings: smallFeed})
	r.idleFor(time.Second)
	if r.flush(); omitted() != 5 {
		t.Fatalf("%d values have gone, want all but the last", omitted())
	}
}

func TestAConsumerStartsAtATimeInJoinedTables(t *testing.T) {
	r := feedReplica(t)
	const tables = 40
	for i := range tables {
		r.clock.Issuer.Epoch += cluster.Epoch(i % 2)
		r.write(add("gold", 1))
		r.writeTable(add("gold", 1))
		r.idleFor(time.Second)
	}
	r.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) < tables/2 })
	for i := range tables + 1 {
		c := consumerFrom(startClock.Wall.Add(time.Duration(i) * time.Second).UnixMilli())
		if status := c.catchUp(r); status != changes.Served || len(c.records) != 2*(tables-i) {
			t.Fatalf("from second %d it is %v with %d records", i, status, len(c.records))
		}
	}
}

func TestAPlaceFromALostHistoryIsRewound(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 8<<20), "lost", "survivor")
	lost, survivor := replicas[0], replicas[1]
	lost.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	lost.write(add("gold", 1))
	survivor.catchUp(lost.log)
	early, late := consumerFrom(changes.Oldest), consumerFrom(changes.Oldest)
	early.catchUp(lost)
	lost.write(add("gold", 1))
	late.catchUp(lost)
	survivor.clock.Issuer = cluster.Issuer{Era: 1, Epoch: 2}
	for range 3 {
		if early.catchUp(survivor) != changes.Served || late.catchUp(survivor) != changes.Rewound {
			t.Fatal("the consumers were not told apart")
		}
		early.mustMatch(survivor)
		survivor.write(add("gold", 5))
		survivor.flush()
	}
}

func TestAFeedThatWasOffHasNoSilentGap(t *testing.T) {
	r := feedReplica(t)
	r.write(add("gold", 1))
	c := consumerFrom(changes.Oldest)
	c.catchUp(r)
	r.commitRecords(&record.SetFeed{})
	if r.write(add("gold", 1)); c.catchUp(r) != changes.Off {
		t.Error("a feed that is off is read")
	}
	r.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	r.writeTable(add("gold", 1))
	fresh := consumerFrom(changes.Oldest)
	if fresh.catchUp(r); c.catchUp(r) != changes.TooOld || len(fresh.records) != 1 {
		t.Errorf("the consumers have %+v and %+v", c.records, fresh.records)
	}
	r.commitRecords(&record.SetFeed{})
	r.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 0 })
}

func TestARefusalWhileTheFeedIsOffIsAGapForAnArchive(t *testing.T) {
	r := feedReplica(t)
	r.write(add("gold", 1))
	archive := consumerFrom(changes.Oldest)
	archive.question.Raw = true
	archive.catchUp(r)
	r.commitRecords(&record.SetFeed{})
	if o := r.write(wire.Op{Code: wire.OpExists, Key: []byte("sword")}); o.Status != wire.Refused {
		t.Fatalf("the outcome is %+v", o)
	}
	r.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	if status := archive.catchUp(r); status != changes.TooOld {
		t.Errorf("the archive lacks an outcome, and its page is %v", status)
	}
}

func TestConsumersFollowARangeFromShardToShard(t *testing.T) {
	e, o := newEnv(t, vfs.NewMem(), 8<<20), newOwner()
	shards := []*replica{o.open(t, e, "0"), {t: t, env: e, clock: startClock, owner: o}}
	shards[1].Shard = must(e.Open("1", 1, func() {}))
	for _, r := range shards {
		defer r.Close()
		r.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	}
	live, want := consumerFrom(changes.Now), []wire.Version(nil)
	for i := range 5 {
		from, to := cluster.ShardID(i%2), cluster.ShardID(1-i%2)
		live.catchUp(shards...)
		shards[from].commitRecords(setGold(int64(i)))
		want = append(want, shards[from].applied.Version)
		shards[to].commitRecords(&record.Move{Message: move.Message{Verb: move.Offer, HashRange: cluster.HashOf("p").Alone(), Body: hourOfFeed.Append(nil)}})
		shards[from].commitRecords(assignTo(to, 0))
		if status := live.catchUp(shards...); status != changes.Unserved {
			t.Fatalf("a range on its way is %v", status)
		}
		arrival := assignTo(to, shards[from].applied.Version)
		arrival.From, shards[to].clock.Issuer.Epoch = from, cluster.Epoch(2+i)
		shards[to].commitRecords(arrival)
		for _, r := range shards {
			r.idleFor(time.Second)
		}
	}
	for skipped := range len(want) + 1 {
		c := live
		if skipped < len(want) {
			c = consumerFrom(startClock.Wall.Add(time.Duration(skipped) * time.Second).UnixMilli())
			c.places[0].Shard = cluster.ShardID(skipped % 3 % 2)
		}
		var got []wire.Version
		for c.catchUp(shards...); len(got) < len(c.records); {
			got = append(got, c.records[len(got)].Version)
		}
		if !slices.Equal(got, want[skipped%len(want):]) || !changes.Covers(c.places, cluster.AllHashes) {
			t.Errorf("from second %d the versions are %v, of %v", skipped, got, want)
		}
	}
}

func TestReplicasAgreeOnTheFeedHoweverTheyFlush(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 32<<20), "head", "follower")
	head, follower, random := replicas[0], replicas[1], rand.New(rand.NewPCG(1, 2))
	head.commitRecords(&record.SetFeed{Settings: hourOfFeed})
	for i := range 300 {
		if head.writeAtRandom(random); i%70 == 0 {
			head.writeTable(add("gold", 1))
			head.idleFor(25 * time.Minute)
		}
	}
	head.commitRecords(new(record.ComputeChecksum))
	follower.catchUp(head.log)
	for _, r := range replicas {
		r.until(func() bool { return r.Checksum().At == r.Applied() })
	}
	if a, b := head.Checksum(), follower.Checksum(); a != b || a.Err != nil || head.applied.Feed.Floors.Records == 0 {
		t.Errorf("the checksums are %+v and %+v", a, b)
	}
}
