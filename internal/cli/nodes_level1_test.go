package cli

import (
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

func TestOnlyARunningNodeOfTheLastReleaseBarsACommand(t *testing.T) {
	for state, bars := range map[cluster.NodeState]bool{cluster.NodeUp: true, cluster.NodeStalled: true, cluster.NodeDown: false} {
		s := wholeStatus(2)
		s.Level, s.Nodes[0].Knows, s.Nodes[1].Knows, s.Nodes[1].State = release.Level1, release.Level2, release.Level1, state
		if err := checkNewNodes(s, "are wrong"); (err != nil) != bars {
			t.Errorf("an old node that is %s gives %v", state, err)
		}
	}
}
