package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

func wholeStatus(nodes int) *admin.Status {
	s := &admin.Status{Current: true, Ready: true, Whole: true, Version: 1}
	for i := range nodes {
		s.Nodes = append(s.Nodes, admin.Node{Name: cluster.NodeName(fmt.Sprint("n", i)), State: cluster.NodeUp, Replicas: 3})
		s.Shards = append(s.Shards, admin.Shard{ID: cluster.ShardID(i), Epoch: 1, Available: true, Whole: true})
	}
	return s
}

// benchInTurn has so many nodes be slow, and others in each second.
func benchInTurn(s *admin.Status, second, nodes int) {
	s.Whole, s.Version = false, cluster.MapVersion(second+1)
	for i := range second + nodes {
		shard := &s.Shards[i]
		if shard.Epoch += cluster.Epoch(second); i >= second {
			shard.Whole, shard.Benched, shard.StopRisk = false, s.Nodes[i].Name, "a stop would leave it one full copy"
		}
	}
}

func TestWhatAWaitPutsUpWith(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, benched int
		command        waitCommand
		change         func(s *admin.Status, second int)
		ends           bool
	}{
		"a whole cluster":                      {nodes: 10, ends: true},
		"slow nodes in turn":                   {nodes: 100, benched: 2, ends: true},
		"too many of them":                     {nodes: 100, benched: 3},
		"one in a small cluster":               {nodes: 49, benched: 1},
		"one, if every shard is to be whole":   {nodes: 100, benched: 1, command: waitCommand{Whole: true}},
		"a map that keeps changing":            {nodes: 100, change: func(s *admin.Status, second int) { s.Version += cluster.MapVersion(second) }},
		"a restarted node that is catching up": {nodes: 100, benched: 1, change: func(s *admin.Status, _ int) { s.Shards[99].Whole = false }},
		"moves beside slow nodes":              {nodes: 100, benched: 1, change: func(s *admin.Status, second int) { s.Shards[99-second].Epoch++ }},
		"a chain that has not opened":          {nodes: 100, benched: 1, change: func(s *admin.Status, _ int) { s.Ready = false }},
		"a status that is not current":         {nodes: 100, benched: 1, change: func(s *admin.Status, _ int) { s.Current, s.Ready = false, false }},
		"slow nodes in turn, and a chain that is changing in every other second": {nodes: 100, benched: 1, ends: true, change: func(s *admin.Status, second int) {
			s.Shards[second].Members = []admin.Member{{StandIn: true}}
			if second%2 == 0 {
				s.Shards[second].Benched, s.Ready = "", false
			}
		}},
		"a whole shard that cannot spare a node":               {nodes: 10, change: func(s *admin.Status, _ int) { s.Shards[3].StopRisk = "a stop would leave it one full copy" }},
		"a slow node, beside which a stop would close a shard": {nodes: 100, benched: 1, change: func(s *admin.Status, second int) { s.Shards[second].StopCloses = true }},
		"a member that is down": {nodes: 100, benched: 1, change: func(s *admin.Status, _ int) {
			s.Membership = []admin.ServiceMember{{State: admin.ServiceDown}}
		}},
	} {
		g, ended := c.command.newGate(), false
		for second := range 10 {
			s := wholeStatus(c.nodes)
			if c.benched > 0 {
				benchInTurn(s, second, c.benched)
			}
			if c.change != nil {
				c.change(s, second)
			}
			if g.check(s, time.Unix(int64(second), 0)) == nil {
				if ended = true; second < 2 {
					t.Errorf("%s: it ended after %d s", name, second)
				}
			}
		}
		if ended != c.ends {
			t.Errorf("%s: ended is %v", name, ended)
		}
	}
}

func TestAWaitExcusesNoNodeUnlessItIsToldTo(t *testing.T) {
	for args, excuses := range map[string]bool{"wait": false, "wait --whole": false, "wait --no-whole": true} {
		var parsed commands
		if _, err := kong.Must(&parsed).Parse(strings.Fields(args)); err != nil {
			t.Fatal(err)
		}
		s := wholeStatus(100)
		benchInTurn(s, 0, 1)
		if err := parsed.Wait.whole(s); (err == nil) != excuses {
			t.Errorf("%s: %v", args, err)
		}
	}
}

func TestAWaitEndsAmongSlowNodesOnlyWhenAllShardsAreWhole(t *testing.T) {
	const nodes, longest = 200, 100
	for name, c := range map[string]struct {
		change func(s *admin.Status, second int)
		endsAt int
	}{
		"slow nodes in turn": {func(s *admin.Status, second int) { benchInTurn(s, second, 2) }, longest},
		"for ten seconds": {func(s *admin.Status, second int) {
			if benchInTurn(s, min(second, 10), 2*min(max(10-second, 0), 1)); second >= 10 {
				s.Whole = true
			}
		}, 10},
		"one that hangs, and then catches up": {func(s *admin.Status, second int) {
			if shard := &s.Shards[0]; 0 < second && second < 40 {
				s.Whole, shard.Whole, shard.Members = false, false, []admin.Member{{StandIn: true}}
				if second >= 35 {
					shard.Benched = s.Nodes[0].Name
				}
			}
		}, 40},
		"beside one that has been out from the start": {func(s *admin.Status, second int) {
			benchInTurn(s, second, 2)
			s.Shards[nodes-1].Whole, s.Shards[nodes-1].Benched = false, s.Nodes[nodes-1].Name
		}, longest},
	} {
		g, second := (&waitCommand{Whole: true}).newGate(), 0
		for ; second < longest; second++ {
			s := wholeStatus(nodes)
			if c.change(s, second); g.check(s, time.Unix(int64(second), 0)) == nil {
				break
			}
		}
		if second != c.endsAt {
			t.Errorf("%s: it ended after %d s, not %d", name, second, c.endsAt)
		}
	}
}
