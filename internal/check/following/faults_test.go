package following

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
)

func TestConsumersMissNothingThroughFailuresAndRepairs(t *testing.T) {
	testsize.Long(t)
	s := start(t, testcluster.Options{})
	s.run("feed", "--keep", "1h")
	realms := append(testcluster.PartitionsByShard("realm-", 4), testcluster.PartitionsByShard("guild-", 4)...)
	whole, shares, late := newMirror(t), []*mirror{newMirror(t), newMirror(t), newMirror(t)}, newMirror(t)
	finish := []func(){s.follow(whole, catena.FromNow(), nil)}
	for i, m := range shares {
		finish = append(finish, s.follow(m, catena.FromOldest(), &catena.FeedOptions{Share: i, Shares: len(shares)}))
	}
	market := s.trade(realms...)
	s.goesOn(market)

	head := must(s.Chain(s.ctx, 0))[0]
	head.Kill()
	finish = append(finish, s.follow(late, catena.FromSnapshot(), &catena.FeedOptions{FetchBytes: 1}))
	s.goesOn(market)
	if err := errors.Join(head.Start(), s.WaitWhole(s.ctx)); err != nil {
		t.Fatal(err)
	}
	frozen := must(s.Chain(s.ctx, 1))[0]
	frozen.Pause()
	s.goesOn(market)
	frozen.Resume()
	s.KillAll()
	if err := errors.Join(s.StartAll(), s.WaitWhole(s.ctx)); err != nil {
		t.Fatal(err)
	}
	// The new node gets its shards by snapshots, and is the head of some.
	added := must(s.AddNode())
	s.run("drain", s.Nodes()[0].Name)
	s.eventually("the new node has replicas", func() bool {
		for shard := range cluster.ShardID(4) {
			if chain, _ := s.Chain(s.ctx, shard); len(chain) == 3 && (chain[0] == added || chain[1] == added || chain[2] == added) {
				return true
			}
		}
		return false
	})
	s.goesOn(market)
	market.stop()

	joined, again := newMirror(t), newMirror(t)
	for _, f := range finish {
		f()
	}
	for _, m := range shares {
		maps.Copy(joined.values, m.values)
		maps.Copy(joined.trades, m.trades)
	}
	all, _, err := s.read(catena.FromOldest(), nil)
	if again.apply(all); err != nil {
		t.Fatal(err)
	}
	for _, m := range []*mirror{whole, joined, again} {
		if s.mustMatch(m, realms); !maps.Equal(m.trades, market.trades) {
			t.Errorf("a consumer has %d trades, of %d that were applied", len(m.trades), len(market.trades))
		}
	}
	s.mustMatch(late, realms)
	s.run("verify")
}

func TestAConsumerThatFallsBehindIsToldSo(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Shards: 1}})
	if _, _, err := s.read(catena.FromNow(), nil); !hasReason(err, catena.ReasonNoFeed) {
		t.Fatalf("a feed that is off gives %v", err)
	}
	s.run("feed", "--keep", "1s")
	_, early, _ := s.read(catena.FromNow(), nil)
	began := time.Now()
	// Its own partition is quiet, and its cursor moves on all the same.
	quiet := newMirror(t)
	finish := s.follow(quiet, catena.FromNow(), &catena.FeedOptions{Partition: "quiet"})
	s.commit(catena.NewTxn("busy").Add("gold", 1))
	s.eventually("the quiet consumer is past it", func() bool { return time.Since(began) > 3*time.Second })
	// A comparison flushes, as the shard would within a minute.
	s.run("verify")
	s.eventually("the cursor is too old", func() bool {
		_, _, err := s.read(catena.FromCursor(early), nil)
		return errors.Is(err, catena.ErrTooOld)
	})
	if code, out := s.try("changes", "--since", "1h"); code != 9 {
		t.Errorf("the command ends with %d: %s", code, out)
	}
	s.commit(catena.NewTxn("quiet").Add("gold", 1))
	finish()
	s.mustMatch(quiet, []string{"quiet"})
}

func hasReason(err error, reason catena.Reason) bool {
	e, ok := errors.AsType[*catena.Error](err)
	return ok && e.Reason == reason
}

func TestAConsumerOfALostHistoryIsToldSo(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	s.run("feed", "--keep", "1h")
	s.commit(catena.NewTxn("realm").Add("gold", 1))
	_, early, _ := s.read(catena.FromOldest(), nil)
	survivor, lost := s.Nodes()[0], s.Nodes()[1:]
	survivor.Kill()
	s.commit(catena.NewTxn("realm").Add("gold", 10))
	_, late, _ := s.read(catena.FromOldest(), nil)
	testcluster.Kill(lost...)
	for _, node := range lost {
		if err := errors.Join(os.RemoveAll(node.Dir), node.Start()); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(survivor.Start(), s.WaitUp(s.ctx)); err != nil {
		t.Fatal(err)
	}
	s.eventually("the loss is accepted", func() bool { code, _ := s.try("accept-loss", "0"); return code == 0 })
	for gold := range int64(2) {
		if _, _, err := s.read(catena.FromCursor(late), nil); !errors.Is(err, catena.ErrRewound) {
			t.Fatalf("the cursor of the lost history gives %v", err)
		}
		if rest, _, err := s.read(catena.FromCursor(early), nil); err != nil || int64(len(rest)) != gold {
			t.Fatalf("the earlier cursor gives %+v and %v", rest, err)
		}
		s.commit(catena.NewTxn("realm").Add("gold", 100))
	}
}

// assign commits a record of ownership.
func (s *site) assign(shard cluster.ShardID, rec record.Assign) {
	s.eventually("the head has taken the record", func() bool {
		url := fmt.Sprint("http://", must(s.Chain(s.ctx, shard))[0].Address, "/admin/faults/assign?shard=", shard)
		response, err := http.Post(url, "application/json", bytes.NewReader(must(json.Marshal(rec))))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func TestAConsumerFollowsARangeToAnotherShard(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Shards: 2}})
	s.run("feed", "--keep", "1h")
	wanderer, residents := testcluster.PartitionsByShard("wanderer-", 2)[0], testcluster.PartitionsByShard("resident-", 2)
	live, again, want := newMirror(t), newMirror(t), map[string]catena.Version{}
	finish := s.follow(live, catena.FromNow(), nil)
	write := func(partition string) catena.Version {
		result := s.commit(catena.NewTxn(partition).Add("gold", 1))
		want[result.ID.String()] = result.Version
		return result.Version
	}
	for i := range 5 {
		from, to := cluster.ShardID(i%2), cluster.ShardID(1-i%2)
		write(residents[to])
		write(wanderer)
		rec := record.Assign{HashRange: cluster.HashOf(wanderer).Alone(), Shard: to}
		// As in a move, the target hears of the range before the source lets it go.
		const unused = 1000
		rec.After, rec.From = wire.Version(must(s.client.Read(s.ctx, catena.NewQuery(residents[from]).Get("gold"))).Version)+unused, from
		s.assign(to, rec)
		rec.After--
		s.assign(from, rec)
	}
	write(wanderer)
	finish()
	all, _, err := s.read(catena.FromOldest(), nil)
	if again.apply(all); err != nil || !maps.Equal(live.trades, want) || !maps.Equal(again.trades, want) {
		t.Errorf("the consumers have %d and %d trades of %d: %v", len(live.trades), len(again.trades), len(want), err)
	}
}
