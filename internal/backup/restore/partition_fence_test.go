package restore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestACopiedRemnantLeavesTheFenceOfItsCopiedID(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	payment := func(keep time.Duration) string {
		return fmt.Sprintf(`{"partition": "realm", "id": "daily", "began_at_ms": %d, "keep_id_ms": %d, "ops": [{"key": "gold", "add": 100}]}`, time.Now().UnixMilli(), keep.Milliseconds())
	}
	const keep = 2 * time.Second
	for range 2 {
		eventually(t, "a new payment is applied", func() bool {
			_, answer := postTo(old.Nodes()[0], "/v1/commit", payment(keep))
			return strings.Contains(answer, "APPLIED") && !strings.Contains(answer, "replay")
		})
	}
	old.run("freeze")
	// The repeat begins after the ID's deadline, and before the shard's time.
	time.Sleep(keep + keep/4)
	repeat := payment(time.Hour)
	time.Sleep(keep / 4)
	if _, answer := postTo(old.Nodes()[0], "/v1/commit", repeat); !strings.Contains(answer, "APPLIED") {
		t.Skipf("the ID has ended before the freeze: %s", answer)
	}
	s.run("restore", old.backup(), "--partition", "realm", "--as", "realm")
	paid := old.gold("realm")
	if _, answer := postTo(s.Nodes()[0], "/v1/commit", repeat); s.gold("realm") != paid {
		t.Errorf("its retry gets %s, and makes %d gold of %d", answer, s.gold("realm"), paid)
	}
}
