package cluster

import (
	"fmt"
	"testing"
)

func TestHeraldsDoNotGrowWithTheCluster(t *testing.T) {
	for _, nodes := range []int{1, 120, Heralds, 1000, 10_000} {
		m := &Map{Nodes: map[NodeName]Node{}}
		for i := range nodes {
			m.Nodes[NodeName(fmt.Sprint("db", i))] = Node{}
		}
		heralds := 0
		for name := range m.Nodes {
			if m.IsHerald(name) {
				heralds++
			}
		}
		if nodes <= Heralds && heralds != nodes || nodes > Heralds && (heralds < Heralds/2 || heralds > Heralds*3/2) {
			t.Errorf("%d of %d nodes are heralds", heralds, nodes)
		}
	}
}
