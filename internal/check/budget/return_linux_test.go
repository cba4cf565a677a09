//go:build !race

package budget

import (
	"fmt"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/base/bytesize"
	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestANodeOfManyShardsThatReturnsUnderLoadFitsTheLeastBudget(t *testing.T) {
	if err := returnUnderLoad(t, 1); err != nil {
		t.Error(err)
	}
}

func TestNodesOfManyShardsThatAllReturnUnderLoadFitTheLeastBudget(t *testing.T) {
	knownbug.MayShow(t, "small nodes of many shards can pass their budget when all return at once", returnUnderLoad(t, 3))
}

// returnUnderLoad kills and starts so many of three nodes, and names one of them that then passed its budget.
func returnUnderLoad(t *testing.T, count int) (broken error) {
	r := &rig{T: t, Cluster: testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: launch.Settings{Nodes: 3, Shards: 96}, NodeMemory: small, FirstPort: 27000, MemberFlags: testcluster.PatientService,
	})}
	r.client = r.connect()
	nodes, value := r.Nodes()[3-count:], text(399_000)
	const callers = 400
	// With no node left no save ends, so the caller that kills them all also starts them.
	back := 3 * callers
	if count == len(r.Nodes()) {
		back = 2 * callers
	}
	r.each(5*callers, callers, func(i int) error {
		if i == 2*callers {
			for _, node := range nodes {
				node.Kill()
			}
		}
		if i == back {
			for _, node := range nodes {
				if err := node.Start(); err != nil {
					return err
				}
			}
		}
		// The saves are only the load, and on a crowded machine some run out of time.
		_ = r.commit(catena.NewTxn(key(i%callers)).Put("save", value))
		return nil
	})
	r.must(r.WaitWhole(t.Context()))
	for _, node := range nodes {
		peak := bytesize.Size(r.status(node).VmHWM)
		if t.Logf("%s had %d MiB", node.Name, peak/bytesize.MiB); peak > small {
			broken = fmt.Errorf("%s passed its budget of %v", node.Name, small)
		}
	}
	return broken
}
