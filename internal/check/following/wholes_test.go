package following

import (
	"context"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAPartThatComesAfterAnOutageIsNoHalf(t *testing.T) {
	stopAtCommit := withSwitches(t, fault.Switches{StopAt: "gets commit"})
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1, MinCopies: 1}, Prepare: stopAtCommit})
	realms := testcluster.PartitionsByShard("realm-", 2)
	// If one node has both shards, it may stop before it has answered.
	if err := s.client.CommitAsync(s.ctx, catena.NewTxn(realms[0]).Add("gold", -1).In(realms[1]).Add("gold", 1), func(catena.Result, error) {}); err != nil {
		t.Fatal(err)
	}
	// The command looks 3 s further back than it is told to.
	time.Sleep(3500 * time.Millisecond)
	since := time.Now().Format(time.RFC3339Nano)
	s.eventually("the guest has its part", func() bool {
		for _, node := range s.Nodes() {
			node.Resume()
		}
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		gold, err := s.client.Get(ctx, realms[1], "gold")
		return err == nil && gold.Counter == 1
	})
	s.run("half-applied", "--since", since)
}

func TestAnIDThatIsUsedAgainInMorePartitionsIsNoHalf(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Shards: 2, Replicas: 1, MinCopies: 1}})
	s.pay("order", "a", "b")
	s.run("forget-ids", "a", "--all")
	s.commit(catena.NewTxn("a").WithID(catena.NamedID("order")).Add("gold", -2).In("b").Add("gold", 1).In("c").Add("gold", 1))
	must(s.client.Read(s.ctx, catena.NewQuery("b").Get("gold").In("c").Get("gold")))
	s.run("half-applied", "--since", "1h")
}
