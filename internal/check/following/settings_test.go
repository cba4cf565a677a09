package following

import (
	"context"
	"encoding/json"
	"regexp"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func (s *site) mustKeep(shards int, keep time.Duration, size int64) {
	s.t.Helper()
	var reaches []changes.Reach
	if err := json.Unmarshal([]byte(s.run("feed", "--json")), &reaches); err != nil || len(reaches) != shards {
		s.t.Fatalf("the feed is %+v: %v", reaches, err)
	}
	for shard, r := range reaches {
		if r.Settings != (changes.Settings{Keep: keep, KeepValues: keep, Size: size}) {
			s.t.Fatalf("shard %d keeps %+v", shard, r.Settings)
		}
	}
}

func TestOneSettingOfTheFeedLeavesTheOtherAlone(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 2}})
	if code, out := s.try("feed", "--size", "1GiB"); code == 0 {
		t.Errorf("a feed that is off takes a size: %s", out)
	}
	s.run("feed", "--keep", "4h")
	s.mustKeep(2, 4*time.Hour, 8<<30)
	s.run("feed", "--size", "64GiB")
	s.mustKeep(2, 4*time.Hour, 64<<30)
	said := s.run("feed", "--keep", "8h")
	s.mustKeep(2, 8*time.Hour, 64<<30)
	s.run("changes", "--since", regexp.MustCompile(`since (\S+),`).FindStringSubmatch(said)[1])
}

func (s *site) addShards(total int) {
	operator := s.Admin()
	s.eventually("the shards are added", func() bool {
		_ = operator.Call(s.ctx, admin.AddShardsPath, admin.Request{Shards: total})
		status, err := s.Status(s.ctx)
		return err == nil && len(status.Shards) == total
	})
}

func TestShardsWithoutRangesCountAsHavingTheFeed(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 2}})
	s.run("feed", "--keep", "4h")
	s.addShards(3)
	s.mustKeep(3, 4*time.Hour, 8<<30)
}

func TestAChangeOfTheFeedReachesAShardThatWasAddedMeanwhile(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 2}})
	command := must(control.Connect(s.ctx, new(transport.Network), s.Admin(), patience))
	s.addShards(3)
	if reaches := must(command.Feed(s.ctx, &changes.Settings{Keep: time.Hour})); len(reaches) != 3 || reaches[2].Keep != time.Hour {
		t.Errorf("the shards have %+v", reaches)
	}
}

func TestAShardThatIsDownKeepsNoOtherFromNewSettings(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	must(s.Chain(s.ctx, 1))[0].Kill()
	ctx, interrupt := context.WithCancel(s.ctx)
	var command sync.WaitGroup
	defer command.Wait()
	defer interrupt()
	command.Go(func() {
		if code, out := runAlone(ctx, append([]string{"feed", "--off"}, s.flags...)...); code == 0 {
			t.Errorf("it succeeds without a shard: %s", out)
		}
	})
	s.eventually("the sound shard's feed is off", func() bool {
		_, _, err := s.read(catena.FromOldest(), &catena.FeedOptions{Partition: testcluster.PartitionsByShard("realm-", 2)[0]})
		return hasReason(err, catena.ReasonNoFeed)
	})
}
