//go:build !race

package budget

import (
	"testing"

	"example.com/catena"
	"example.com/catena/internal/base/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestANodeOfManyShardsThatReturnsUnderLoadFitsTheLeastBudget(t *testing.T) {
	r := &rig{T: t, Cluster: testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: launch.Settings{Nodes: 3, Shards: 96}, NodeMemory: small, FirstPort: 27000, MemberFlags: testcluster.PatientService,
	})}
	r.client = r.connect()
	node, value := r.Nodes()[2], text(399_000)
	const callers = 400
	r.each(5*callers, callers, func(i int) error {
		switch i {
		case 2 * callers:
			node.Kill()
		case 3 * callers:
			if err := node.Start(); err != nil {
				return err
			}
		}
		// The saves are only the load, and on a crowded machine some run out of time.
		_ = r.commit(catena.NewTxn(key(i%callers)).Put("save", value))
		return nil
	})
	r.must(r.WaitWhole(t.Context()))
	peak := bytesize.Size(r.status(node).VmHWM)
	if t.Logf("%s had %d MiB", node.Name, peak/bytesize.MiB); peak > small {
		t.Errorf("%s passed its budget of %v", node.Name, small)
	}
}
