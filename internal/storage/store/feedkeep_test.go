package store

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// hasValue flushes and collects, and reports whether the large value that a version gave the key "save" is still stored.
func (r *replica) hasValue(version wire.Version) bool {
	r.flush()
	check(r.t, r.Database().Collector.Collect(r.t.Context()))
	_, found, err := engine.FeedDatabase{Database: r.Database()}.Value(nil, rows.AppendStored(nil, rows.Data, []byte("p"), []byte("save")), version)
	check(r.t, err)
	return found
}

func TestTheValuesOfARangeThatHasLeftStayWithTheirRecords(t *testing.T) {
	for name, press := range map[string]func(*replica){
		"age":  func(r *replica) { r.pass(2 * time.Hour) },
		"room": func(r *replica) { r.clock.Shortage.Room = feed.Room{Scarce: true, Bytes: 1 << 19} },
	} {
		t.Run(name, func(t *testing.T) {
			replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 128<<20), "head", "follower")
			head, follower, save := replicas[0], replicas[1], bytes.Repeat([]byte("s"), 1<<20)
			head.commitRecords(&record.SetFeed{Settings: smallFeed})
			version := head.writeTable(put("save", save))
			if head.idleFor(time.Minute); head.applied.Feed.Floors.Values < version {
				t.Fatal("the floor of the values has not risen")
			}
			erased := record.MovedChange{Space: rows.Data, Partition: []byte("p"), Name: []byte("save")}
			head.commitRecords(assignTo(1, 0), &record.Move{Message: move.Message{Verb: move.Erase, Body: erased.Append(nil)}})
			// The follower has the value and its erasure in one flush.
			follower.catchUp(head.log)
			for _, r := range replicas {
				if !r.hasValue(version) {
					t.Fatalf("the %s has lost the value", r.dir)
				}
				r.reopen()
				r.hasValue(version)
				c := consumerFrom(changes.Oldest)
				c.places[0].HashRange = cluster.HashOf("p").Alone()
				c.step(r)
				if c.step(r); len(c.records) != 1 || !bytes.Equal(c.records[0].Changes[0].Value.Bytes, save) {
					t.Fatalf("the feed of the %s lacks the value after a restart", r.dir)
				}
			}
			head.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 2 })
			press(head)
			if head.idleFor(time.Minute); head.hasValue(version) || head.applied.Feed.Floors.Records < version {
				t.Error("the value and its record have not gone together")
			}
		})
	}
}

func TestWhatAnArchiveLacksGoesOnlyForItsAgeOrAtAnOperatorsWord(t *testing.T) {
	for name, release := range map[string]func(*replica){
		"archived": func(r *replica) { r.NoteArchived(changes.Slot{Archive: "slow", Time: r.clock.Wall.UnixMilli()}) },
		"age":      func(r *replica) { r.pass(2 * time.Hour) },
		"released": func(r *replica) { r.commitRecords(&record.SetSlot{Slot: changes.Slot{Archive: "slow"}}) },
		"off":      func(r *replica) { r.commitRecords(&record.SetFeed{}) },
	} {
		t.Run(name, func(t *testing.T) {
			replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 128<<20), "source", "target")
			source, target := replicas[0], replicas[1]
			source.commitRecords(&record.SetFeed{Settings: smallFeed})
			source.NoteArchived(changes.Slot{Archive: "slow", Time: source.clock.Wall.UnixMilli() - 1000})
			source.idleFor(time.Minute)
			// The archive's command never hears of this shard.
			target.commitRecords(&record.Move{Message: move.Message{Verb: move.Offer, HashRange: cluster.HashOf("q").Alone(), Body: record.OfferFeed(&source.applied.Feed)}})
			for _, r := range replicas {
				version := r.writeTable(put("save", bytes.Repeat([]byte("s"), 1<<20)))
				r.writeTable(put("save", nil))
				r.reopen()
				r.settleFeed(func(milestones []feed.Milestone) bool { return len(milestones) == 2 })
				r.clock.Shortage = Shortage{State: cluster.DiskFull, Node: "n1", Room: feed.Room{Scarce: true}}
				r.idleFor(time.Minute)
				r.NoteArchived(changes.Slot{Archive: "quick", Time: r.clock.Wall.UnixMilli()})
				if r.idleFor(time.Minute); !r.hasValue(version) || r.applied.Feed.Floors.Records >= version {
					t.Fatalf("the %s has dropped what the archive lacks", r.dir)
				}
				if _, err := r.ExecuteRecord(&record.Effects{Partition: []byte("p")}, r.now()); !errors.As(err, new(Shortage)) || !strings.Contains(err.Error(), "`catena feed --release slow`") {
					t.Errorf("a write to the full %s ends with %v", r.dir, err)
				}
				release(r)
				if r.idleFor(time.Minute); r.hasValue(version) {
					t.Errorf("the %s keeps what no archive needs", r.dir)
				}
			}
		})
	}
}

func TestALateOrRepeatedChangeOfTheFeedDoesNothing(t *testing.T) {
	r := feedReplica(t)
	prepare := func(to changes.Settings) *ChangeFeed {
		r.commitRecords(nil)
		return &ChangeFeed{record.SetFeed{Settings: to}, r.Applied()}
	}
	refuse := func(why string, change *ChangeFeed) {
		if _, err := r.ExecuteRecord(change, r.now()); !errors.Is(err, errFeedChanged) {
			t.Fatalf("a change %s gives %v", why, err)
		}
	}
	late, off := prepare(changes.Settings{}), prepare(changes.Settings{})
	r.commitRecords(off)
	r.commitRecords(prepare(hourOfFeed))
	refuse("that is late", late)
	refuse("that is repeated", off)
	r.chill()
	refuse("from before a restart", late)
	foreign := prepare(changes.Settings{})
	foreign.After.Epoch++
	refuse("that another head has prepared", foreign)
	if r.applied.Feed.Settings != hourOfFeed {
		t.Errorf("the settings are %+v", r.applied.Feed.Settings)
	}
}

func TestAShardTellsOfABacklogOnlyOnceItKnowsItsRanges(t *testing.T) {
	r := feedReplica(t)
	r.NoteArchived(changes.Slot{Archive: "slow", Time: r.clock.Wall.UnixMilli() - 1000})
	r.idleFor(time.Minute)
	r.write(put("k", nil))
	if archive, behind := r.Backlog(); !behind || archive != "slow" {
		t.Errorf("the backlog is for %v (%v)", archive, behind)
	}
	r.env.shards.Store(0)
	if _, behind := r.Backlog(); behind {
		t.Error("it tells of one without a map")
	}
}
