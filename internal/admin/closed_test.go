package admin

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAChainThatAHaltHasClosedIsNotCountedAsTakingWrites(t *testing.T) {
	s := Status{Shards: []Shard{{Available: true}, {ID: 1, Available: true}}, Rebuild: &RebuildNeed{Closed: []cluster.ShardID{1}}}
	if got := s.Summary(); !strings.Contains(got, "2 shards, 1 take writes") {
		t.Error(got)
	}
}
