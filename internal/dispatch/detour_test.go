package dispatch

import (
	"fmt"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestEachDetourTriesARackOnNeitherSideOfACut(t *testing.T) {
	nodes := map[cluster.NodeName]cluster.Node{}
	for _, rack := range []string{"a", "b", "c"} {
		for i := range 4 {
			name := fmt.Sprint(rack, i)
			nodes[cluster.NodeName(name)] = cluster.Node{Address: name, Rack: rack, State: cluster.NodeUp}
		}
	}
	for range 100 {
		drawn := carriers(nodes, "b0", []string{"a0"})
		third := slices.ContainsFunc(drawn, func(address string) bool { return address[0] == 'c' })
		if !third || slices.Contains(drawn, "a0") || slices.Contains(drawn, "b0") {
			t.Fatalf("a0 tries to reach b0 through %v", drawn)
		}
	}
}
