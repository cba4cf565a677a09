package plan

import (
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// outlivedByClone has a clone turned away. Then the original ends, the leader changes, and the clone starts again.
func outlivedByClone(t *testing.T) (w *world, original *machine, clone cluster.Registration) {
	w = newWorld(t, 3, 3, 1, Options{})
	original = w.machines[0]
	clone = cloneOf(original, "elsewhere:1")
	w.planner.Registrar.Knocked(original.Peer, cluster.Answering)
	w.want(w.planner.Register(w.now, clone) != nil, "a clone has put its original out")
	w.step()
	w.kill(original)
	w.elect()
	w.run(3 * time.Second)
	return w, original, cloneOf(&machine{Registration: clone}, clone.Address)
}

func TestAKnownCloneLeavesTheNameToItsOriginalsFolder(t *testing.T) {
	w, original, clone := outlivedByClone(t)
	w.planner.Registrar.Knocked(original.Peer, cluster.Ended)
	w.want(w.planner.Register(w.now, clone) != nil, "a folder that is known to be a copy has taken the name")
	w.start(original)
	w.awaitWhole(5 * time.Second)
}

func TestAKnownCloneOfADestroyedDiskVouchesForNothing(t *testing.T) {
	w, original, clone := outlivedByClone(t)
	w.commit(w.planner.Commands.DeclareDestroyed(original.Node))
	w.step()
	for range 2 {
		w.commit(nil, w.planner.Register(w.now, clone))
		w.want(!w.planner.node(clone.Node).hasDisk(original.Run), "the copy counts as the original's disk")
	}
}

func TestACloneIsToldThatItsOriginalRuns(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	original := w.machines[0]
	clone := cloneOf(original, "elsewhere:1")
	clone.Binding = w.state.Binding()
	for range 2 {
		w.planner.Registrar.Knocked(original.Peer, cluster.Answering)
		err := w.planner.Register(w.now, clone)
		w.want(err != nil && strings.Contains(err.Error(), "has not been seen to end"), "the clone gets the error %v", err)
	}
}

// With no node to take its place, the original stays a member, and would never obey an order to erase its copy.
func TestADiscardEndsAClonesAlarmOnceTheMemberIsBack(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	p, original := w.planner, w.chain(0)[2]
	s := p.shards[0]
	p.edit(s, func(r *state.ShardRecord) {
		r.RaiseAlarm(state.Alarm{Peer: cluster.Peer{Node: original.Node, Run: original.Run + 100}, Unwanted: true})
	})
	w.report(original, cluster.Report{Epoch: w.config(0).Epoch, Holdings: &cluster.Holdings{}})
	p.keeper.noteAlarms(s)
	w.want(len(s.record.Alarms) == 0 && len(s.record.Config.Discard) == 0, "the alarms are %+v", s.record.Alarms)
}
