package plan

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// followed returns a cluster with a standby for each of the archives.
func followed(t *testing.T, archives ...string) *world {
	w := newWorld(t, 3, 3, 2, Options{})
	for _, archive := range archives {
		w.commit(w.planner.Commands.NoteStandby(archive))
	}
	return w
}

func (w *world) demandWaitFor(archives ...string) {
	w.t.Helper()
	w.run(20 * time.Second)
	w.want(slices.Equal(w.planner.Status.AwaitedArchives(), archives), "it waits for %v, want %v", w.planner.Status.AwaitedArchives(), archives)
	for id := range cluster.ShardID(2) {
		e := w.planner.Status.Explain(id)
		w.want(w.config(id).Open == (len(archives) == 0), "shard %d is open: %v", id, w.config(id).Open)
		w.want(strings.Contains(e.Problem, "--without-archiver") == (len(archives) > 0), "the status says %q", e.Problem)
	}
}

func TestARestartedClusterWaitsForEachArchiveWithAStandby(t *testing.T) {
	w := followed(t, "b", "a", "b")
	before := w.state.Version()
	w.planner.Commands.NoteOpen("a", before)
	w.cutPower(w.machines...)
	w.demandWaitFor("a", "b")

	w.planner.Commands.NoteOpen("a", before)
	w.planner.Commands.NoteOpen("a", w.state.Version()+1)
	w.planner.Commands.NoteOpen("b", w.state.Version())
	w.planner.Commands.NoteOpen("c", w.state.Version())
	w.demandWaitFor("a")

	// A word that was on its way says nothing of a further stop.
	before = w.state.Version()
	w.cutPower(w.machines...)
	w.planner.Commands.NoteOpen("a", before)
	w.demandWaitFor("a", "b")

	w.planner.Commands.NoteOpen("a", w.state.Version())
	w.planner.Commands.NoteOpen("b", w.state.Version())
	w.demandWaitFor()

	// The service has stayed up, and still has the last words.
	w.kill(w.machines...)
	w.run(time.Second)
	w.startAll(w.machines...)
	w.demandWaitFor("a", "b")
}

func TestOnlyAChainThatHasStoppedWhollyWaitsForAnArchiver(t *testing.T) {
	w := followed(t, "a")
	for _, stopped := range [][]*machine{w.machines[:1], w.machines[1:]} {
		w.kill(stopped...)
		w.run(time.Second)
		w.startAll(stopped...)
		w.awaitWhole(time.Minute)
	}
	w.elect()
	w.commit(w.planner.Restarted(), nil)
	w.demandWaitFor()
}

func TestAnOperatorOrACessionEndsTheWaitForAnArchiver(t *testing.T) {
	w := followed(t, "a", "b", "c")
	w.cutPower(w.machines...)
	w.commit(w.planner.Commands.ForgetStandbys("b"), nil)
	w.demandWaitFor("a", "c")
	w.commit(w.planner.Commands.ForgetStandbys(""), nil)
	w.demandWaitFor()
	w.cutPower(w.machines...)
	w.demandWaitFor()

	w.commit(w.planner.Commands.NoteStandby("a"))
	w.cutPower(w.machines...)
	w.commit(w.planner.Commands.Cede("heir/1"))
	w.demandWaitFor()
	w.want(w.config(0).Cessions.Ceded() && w.config(1).Cessions.Ceded(), "a shard has opened without the cession")
}

func TestTheStandbysOutlastASnapshotAndTheLastIsForgottenByAllMembers(t *testing.T) {
	w := followed(t, "a")
	var (
		follower state.State
		change   state.Change
	)
	for from, to := range map[any]any{w.state: &follower, w.planner.Commands.ForgetStandbys("a"): &change} {
		data, err := json.Marshal(from)
		w.want(err == nil && json.Unmarshal(data, to) == nil, "%T does not survive its encoding", from)
	}
	w.want(slices.Equal(follower.Standbys(), []string{"a"}), "the snapshot has %v", follower.Standbys())
	w.want(follower.Apply(&change) == nil && len(follower.Standbys()) == 0, "a follower keeps %v", follower.Standbys())
}
