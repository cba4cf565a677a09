package cli

import (
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestARecoveryFailsWhileAShardStillWaitsForItsNodes(t *testing.T) {
	absent := []cluster.NodeName{"n3"}
	for name, c := range map[string]struct {
		shard admin.Shard
		fails bool
	}{
		"sealed after the command": {admin.Shard{Sealed: true, WaitsFor: absent, RecoversWithout: absent}, true},
		"not sealed yet":           {admin.Shard{Members: []admin.Member{{Node: "n3"}}, WaitsFor: absent}, true},
		"waits for another node":   {admin.Shard{Sealed: true, WaitsFor: []cluster.NodeName{"n1"}}, false},
		"has gone on":              {admin.Shard{Members: []admin.Member{{Node: "n1"}}, WaitsFor: absent}, false},
	} {
		s := &admin.Status{Nodes: []admin.Node{{Name: "n1", Rack: "r1"}, {Name: "n3", Rack: "r3", State: cluster.NodeDown}}, Shards: []admin.Shard{c.shard}}
		for _, without := range []string{"n3", "r3"} {
			if err := (&recoverCommand{Without: []string{without}}).leftWaiting(s); (err != nil) != c.fails {
				t.Errorf("%s, without %s: %v", name, without, err)
			}
		}
	}
}

func TestAcceptLossSucceedsOnlyOnceTheShardHasOpened(t *testing.T) {
	c := &acceptLossCommand{Shard: 1}
	for want, shard := range map[string]admin.Shard{"has lapsed": {Sealed: true, Lapsed: true}, "has not opened yet": {Sealed: true}} {
		if err := c.outcome(&admin.Status{Shards: []admin.Shard{{Open: true}, shard}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("for a shard that %s, the command ends with %v", want, err)
		}
	}
	if c.outcome(nil) == nil {
		t.Error("the command succeeds without a status")
	}
	if err := c.outcome(&admin.Status{Shards: []admin.Shard{{}, {Open: true}}}); err != nil {
		t.Errorf("for an open shard, the command ends with %v", err)
	}
}
