package restore_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAFreezeAndAThawThatBothSucceedLeaveAllShardsAlike(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 16})
	freezer, thawer := s.heads(), s.heads()
	for range 20 {
		var (
			both          sync.WaitGroup
			froze, thawed error
		)
		both.Go(func() { froze = freezer.Freeze(t.Context()) })
		both.Go(func() { thawed = thawer.Thaw(t.Context(), control.Thawing{}) })
		both.Wait()
		if access := must(freezer.Probe(t.Context())); froze == nil && thawed == nil && len(slices.Compact(slices.Clone(access))) > 1 {
			t.Fatalf("both succeeded, and the shards are %q", access)
		}
	}
}

func TestANodeThatHasConsentedToARetirementThawsNothing(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s.run("freeze")
	ask := func() bool {
		code, _ := postTo(s.Nodes()[0], "/admin/retire/ask", fmt.Sprintf(`{"cluster": %q, "servers": [{"node": "node1"}]}`, s.heads().ID))
		return code == http.StatusOK
	}
	eventually(t, "the node consents", ask)
	// The promise would run out on a slow machine.
	stop := keepRunning(t, 1, func(int, int) error { ask(); time.Sleep(100 * time.Millisecond); return nil })
	if notes, code := s.impatiently("thaw"); code == 0 || !strings.Contains(notes, "is being retired") {
		t.Errorf("a thaw ended with %d: %s", code, notes)
	}
	stop()
	s.run("thaw")
}
