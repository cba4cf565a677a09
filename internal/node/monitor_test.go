package node

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestANodeHasCaughtUpOnceNoChainLacksItsCopy(t *testing.T) {
	self := cluster.Peer{Node: "self", Run: 1}
	other, full := cluster.Member{Peer: cluster.Peer{Node: "other"}, Role: cluster.Full}, cluster.Member{Peer: self, Role: cluster.Full}
	for name, c := range map[string]struct {
		members         []cluster.Member
		hasCopy, passes bool
	}{
		"a full member of a short chain":       {[]cluster.Member{full}, true, true},
		"a joiner":                             {[]cluster.Member{other, {Peer: self, Role: cluster.Joiner}}, false, false},
		"a copy that a short chain lacks":      {[]cluster.Member{other}, true, false},
		"a copy that a whole chain can spare":  {[]cluster.Member{other, other}, true, true},
		"a node with no part in a short chain": {[]cluster.Member{other}, false, true},
	} {
		m := &cluster.Map{Settings: cluster.Settings{Replicas: 2}, Shards: []*cluster.Config{{Members: c.members, Open: true}}}
		if err := checkCaughtUp(m, self, []cluster.Report{{Erased: !c.hasCopy}}); (err == nil) != c.passes {
			t.Errorf("%s: %v", name, err)
		}
	}
	if checkCaughtUp(&cluster.Map{Shards: []*cluster.Config{nil}}, self, nil) == nil {
		t.Error("a node has caught up with a shard that it knows nothing of")
	}
}
