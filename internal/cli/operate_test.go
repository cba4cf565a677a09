package cli

import (
	"testing"

	"example.com/catena/internal/admin"
)

func TestADrainSucceedsOnlyOnceNoShardNeedsTheNode(t *testing.T) {
	with := func(n admin.Node) admin.Status {
		n.Name = "a"
		return admin.Status{Current: true, Nodes: []admin.Node{n}}
	}
	lastKnown := with(admin.Node{Draining: true})
	lastKnown.Rebuild = &admin.RebuildNeed{}
	for name, c := range map[string]struct {
		status   admin.Status
		succeeds bool
	}{
		"drained":                  {with(admin.Node{Draining: true}), true},
		"in a chain":               {with(admin.Node{Draining: true, Replicas: 1, NeededBy: 1}), false},
		"needed by a sealed shard": {with(admin.Node{Draining: true, NeededBy: 1}), false},
		"undrained":                {with(admin.Node{}), false},
		"no nodes listed":          {admin.Status{Current: true}, false},
		"waiting for a rebuild":    {lastKnown, false},
	} {
		if _, done, err := drainProgress(&c.status, "a"); (done && err == nil) != c.succeeds {
			t.Errorf("%s: done is %v, with the error %v", name, done, err)
		}
	}
}
