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

func TestAMapGrowsAndLocatesByTheHighestSince(t *testing.T) {
	var m *Map
	step := func(version MapVersion, shards int, want ShardID, changed ...*Config) {
		t.Helper()
		m = m.With(&Delta{Version: version, Settings: Settings{Shards: 1}, Shards: changed})
		if got := m.Locate("realm"); got != want || len(m.Shards) != shards || m.Locate("another") != 0 {
			t.Fatalf("version %d has %d shards, the realm in %d and another in %d", version, len(m.Shards), got, m.Locate("another"))
		}
	}
	says := func(speaker, owner ShardID, since uint64) *Config {
		return &Config{Shard: speaker, Ranges: RangeTable{{HashRange{HashOf("realm"), HashOf("realm")}, owner, since}}}
	}
	step(1, 1, 0)
	step(2, 3, 0, &Config{Shard: 2}, &Config{Shard: MaxShards})
	step(3, 3, 2, says(2, 2, 8))
	step(4, 3, 2, says(0, 1, 5))
	step(5, 3, 2, &Config{Shard: 1, Epoch: 2})
	step(6, 5, 4, says(2, 4, 9))
	step(7, 5, 1, &Config{Shard: 2})
	step(Generation(1).FirstVersion(), 5, 0)
}
