//go:build !race

package budget

import (
	"os"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestANodeOfManyShardsThatReturnsUnderLoadFitsTheLeastBudget(t *testing.T) {
	testcluster.Long(t)
	r := startUnwatched(t, 96)
	node := r.Nodes()[2]
	const callers = 400
	r.saveAmid(callers, 5*callers, map[int]func() error{
		2 * callers: func() error { node.Kill(); return nil },
		3 * callers: node.Start,
	})
	r.must(r.WaitWhole(t.Context()))
	r.checkPeak(node)
}

// The build with cgo takes the most.
func TestNodesOfManyShardsThatAllReturnUnderLoadFitTheLeastBudget(t *testing.T) {
	if *binary == "" {
		useTheUsualBuild(t)
	}
	r := startUnwatched(t, 100)
	nodes := r.Nodes()
	pause := func() error {
		nodes[2].Pause()
		defer nodes[2].Resume()
		time.Sleep(3 * time.Second)
		return nil
	}
	killAll := func() error {
		r.checkPeak(nodes...)
		testcluster.Kill(nodes...)
		return r.StartAll()
	}
	emptyOne := func() error {
		r.checkPeak(nodes[1])
		nodes[1].Kill()
		if err := os.RemoveAll(nodes[1].Dir); err != nil {
			return err
		}
		return nodes[1].Start()
	}
	const callers = 300
	r.saveAmid(callers, 2*callers, map[int]func() error{callers: pause})
	r.saveAmid(callers, 6*callers, map[int]func() error{2 * callers: killAll})
	r.must(r.WaitWhole(t.Context()))
	r.saveAmid(callers, 3*callers, map[int]func() error{callers: emptyOne})
	r.saveAmid(callers, 6*callers, map[int]func() error{2 * callers: killAll})
	r.must(r.WaitWhole(t.Context()))
	r.checkPeak(nodes...)
}

// startUnwatched is start for a test that kills nodes, and so checks their peaks itself.
func startUnwatched(t *testing.T, shards int) *rig {
	r := &rig{T: t, Cluster: testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: launch.Settings{Nodes: 3, Shards: shards}, NodeMemory: small, MemberFlags: testcluster.PatientService,
	})}
	r.client = r.connect()
	return r
}

// saveAmid makes so many saves of the greatest size that the least budget is meant for. A fault comes before the save with its number.
func (r *rig) saveAmid(callers, saves int, faults map[int]func() error) {
	value := text(399_000)
	r.each(saves, callers, func(i int) error {
		if fault := faults[i]; fault != nil {
			if err := fault(); err != nil {
				return err
			}
		}
		// The saves are only the load, and on a crowded machine some run out of time.
		_ = r.commit(catena.NewTxn(key(i%callers)).Put("save", value))
		return nil
	})
}

func (r *rig) checkPeak(nodes ...*testcluster.Process) {
	for _, node := range nodes {
		peak := bytesize.Size(r.status(node).VmHWM)
		if r.Logf("%s had %d MiB", node.Name, peak/bytesize.MiB); peak > small {
			r.Errorf("%s passed its budget of %v", node.Name, small)
		}
	}
}
