package consume

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestAPageWaitsOnlyForShardsThatMayStillAnswer(t *testing.T) {
	chainOf := func(node cluster.NodeName) *cluster.Config {
		return &cluster.Config{Members: []cluster.Member{{Peer: cluster.Peer{Node: node}, Role: cluster.Full}}}
	}
	for name, test := range map[string]struct {
		state          cluster.NodeState
		failed, behind bool
		waited         time.Duration
		ends           bool
	}{
		"slow":                         {state: cluster.NodeUp},
		"silent":                       {state: cluster.NodeUp, waited: pageWait, ends: true},
		"refusing":                     {state: cluster.NodeUp, failed: true, ends: true},
		"down":                         {state: cluster.NodeDown, ends: true},
		"down, while another has more": {state: cluster.NodeDown, behind: true},
	} {
		c := Consumer[int]{
			chart: &cluster.Map{
				Nodes:  map[cluster.NodeName]cluster.Node{"a": {Address: "a", State: cluster.NodeUp}, "b": {Address: "b", State: test.state}},
				Shards: []*cluster.Config{chainOf("a"), chainOf("b")},
			},
			parts:   []*part{{confirmed: true, behind: test.behind}, {Place: changes.Place{Shard: 1}}},
			resting: map[route]rest{},
			gaveAt:  time.Now(),
		}
		if test.failed {
			c.resting[c.routeOf(c.parts[1])] = rest{}
		}
		if err := c.endOfPage(c.gaveAt.Add(test.waited)); (err != nil) != test.ends {
			t.Errorf("beside a shard that is %s, the page's end is %v", name, err)
		}
	}
}
