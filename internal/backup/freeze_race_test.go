package backup_test

import (
	"slices"
	"sync"
	"testing"

	"example.com/catena/internal/cli/launch"
)

func TestAFreezeAndAThawThatBothSucceedLeaveAllShardsAlike(t *testing.T) {
	t.Parallel()
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 16})
	freezer, thawer := s.heads(), s.heads()
	for range 20 {
		var (
			both          sync.WaitGroup
			froze, thawed error
		)
		both.Go(func() { froze = freezer.Freeze(t.Context()) })
		both.Go(func() { thawed = thawer.Thaw(t.Context(), false) })
		both.Wait()
		if access := must(freezer.Probe(t.Context())); froze == nil && thawed == nil && len(slices.Compact(slices.Clone(access))) > 1 {
			t.Fatalf("both succeeded, and the shards are %q", access)
		}
	}
}
