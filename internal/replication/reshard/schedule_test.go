package reshard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

// growth adds half to five shards for each node. Neighbouring founders have one head.
func growth(nodes int) (*admin.Status, []Move) {
	founders, r, status := 5*nodes, rand.New(rand.NewPCG(1, 0)), new(admin.Status)
	for shard := range founders * 3 / 2 {
		head := shard % nodes
		if shard < founders {
			head = shard / 5
		}
		var chain admin.Shard
		for _, node := range []int{head, head + 1 + r.IntN(3), head + 4 + r.IntN(3)} {
			chain.Members = append(chain.Members, admin.Member{Node: cluster.NodeName(fmt.Sprint("node", node%nodes))})
		}
		status.Shards = append(status.Shards, chain)
	}
	w := world{cluster.Owners{Founders: founders}, founders}
	return status, Spread(len(status.Shards))(w.layout())
}

func TestALargerClusterGrowsInNoMoreRoundsAndCrowdsNoNode(t *testing.T) {
	for _, nodes := range []int{12, 120, 1200} {
		status, moves := growth(nodes)
		s, moved := newSchedule(moves), 0
		s.forNode = 5
		// The mean node takes part in 20 moves, so four rounds are the least.
		for range 7 {
			load, shards := map[cluster.NodeName]int{}, map[cluster.ShardID]bool{}
			for _, m := range append(s.start(status), s.start(status)...) {
				if shards[m.From] || shards[m.To] {
					t.Fatalf("%+v shares a shard with another move", m)
				}
				shards[m.From], shards[m.To], moved = true, true, moved+1
				for _, node := range nodesOf(status, m) {
					if load[node]++; load[node] > s.forNode {
						t.Fatalf("%s takes part in %d moves", node, load[node])
					}
				}
			}
			clear(s.running)
		}
		if moved != len(moves) {
			t.Errorf("%d nodes have made %d of %d moves", nodes, moved, len(moves))
		}
	}
}

func TestMovesToUnknownChainsDoNotAllStart(t *testing.T) {
	status, moves := growth(12)
	status.Shards = status.Shards[:60]
	if started := newSchedule(moves).start(status); len(started) != 1 {
		t.Errorf("%d moves start", len(started))
	}
}

func TestSlowerMovesRunMoreAtOnce(t *testing.T) {
	s := newSchedule(nil)
	s.running[Move{}] = true
	for _, step := range []struct {
		rate float64
		want int
	}{{2 * nodeRate, 1}, {nodeRate / 4, 4}, {0, mostForNode}, {nodeRate, 1}} {
		for range 2 * mostForNode {
			before := s.forNode
			if s.pace(step.rate); s.forNode > before+1 {
				t.Fatalf("from %d to %d at once", before, s.forNode)
			}
		}
		if s.forNode != step.want {
			t.Errorf("%d moves for a node at %v bytes a second, want %d", s.forNode, step.rate, step.want)
		}
	}
}
