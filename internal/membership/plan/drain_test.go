package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func (w *world) expectObstacle(m *machine, want string) {
	w.t.Helper()
	if got := w.planner.Status.obstacle(w.planner.nodes[m.Node]); !strings.Contains(got, want) {
		w.t.Errorf("the obstacle of %s is %q, without %q", m.Node, got, want)
	}
}

// drainBehindACopy drains a node while the only other one fills its one slot with a copy that never ends.
func drainBehindACopy(t *testing.T) (w *world, drained, target *machine, copied *shard) {
	w = newWorld(t, 3, 3, 2, Options{Rebuilds: 1})
	w.copyTime = time.Hour
	drained, target = w.machines[0], w.add("rack3")
	w.await(10*time.Second, "a copy", func() bool {
		n := w.planner.nodes[target.Node]
		return n != nil && n.load.copying == 1
	})
	w.commit(w.planner.Commands.Drain(drained.Node))
	w.run(5 * time.Second)
	return w, drained, target, w.planner.shards[w.planner.nodes[target.Node].shards[0]]
}

func TestARefusedCopyHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, 3, 3, 2, Options{Rebuilds: 1, StandInGrace: time.Second})
	w.copyTime = time.Hour
	w.kill(w.machines[0])
	spare := w.add("rack3")
	w.run(10 * time.Second)
	n := w.planner.nodes[spare.Node]
	copies := func() (ids []cluster.ShardID) {
		for _, s := range w.planner.shards {
			if i := s.record.Config.Index(spare.Peer); i >= 0 && s.record.Config.Members[i].Role == cluster.Joiner {
				ids = append(ids, s.id)
			}
		}
		return ids
	}
	first := copies()
	w.want(len(first) == 1, "with one slot, the spare copies %v", first)
	disk := cluster.Disk{Size: 1 << 20, Room: 1 << 19, Claimable: 1 << 19, Refused: first}
	w.planner.ReportDisk(w.now, spare.Peer, disk)
	w.run(10 * time.Second)
	w.want(len(copies()) == 2, "having refused %v, the spare copies %v", first, copies())
	disk.Refused = nil
	w.planner.ReportDisk(w.now, spare.Peer, disk)
	w.want(n.load.copying == 2, "with room again, %d copies count", n.load.copying)
}

func TestADrainingStandInIsFilledIfNoOtherNodeCanBe(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{StandInGrace: time.Second})
	spare, s := w.add("rack3"), w.planner.shards[0]
	w.run(5 * time.Second)
	w.commit(w.planner.Commands.Drain(spare.Node))
	w.kill(w.machines[0])
	w.await(time.Minute, "three full copies", func() bool { return w.chainsOf(spare) == 1 && w.planner.whole(s) })
	w.add("rack4")
	w.await(time.Minute, "the end of the drain", func() bool { return w.chainsOf(spare) == 0 && w.planner.whole(s) })
}

func TestADrainNamesTheCopyThatItWaitsBehind(t *testing.T) {
	w, drained, target, copied := drainBehindACopy(t)
	other := 1 - copied.id
	w.expectObstacle(drained, fmt.Sprintf("its drain waits to move shard %d to %s, behind the copy of shard %d to %[2]s", other, target.Node, copied.id))
}

func TestADrainNamesTheSuccessorThatHasNotJoined(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	drained, successor := w.machines[0], w.add("rack3")
	w.run(5 * time.Second)
	s := w.planner.shards[0]
	w.want(w.chainsOf(successor) == 0, "the new node was given the only shard")
	w.commit(w.planner.Commands.Drain(drained.Node))
	from := w.planner.nodes[drained.Node]
	from.record.Draining = true
	w.planner.setHome(s, append(without(s.home, from), w.planner.nodes[successor.Node]))
	w.expectObstacle(drained, "its drain waits for shard 0: "+string(successor.Node)+" has yet to join")
}
