package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// forcedWithout returns a shard that has gone on from half of its history, and the absent node that has the rest.
func forcedWithout(t *testing.T) (*world, *machine) {
	w := newWorld(t, 3, 3, 1, Options{})
	chain := w.chain(0)
	w.kill(chain...)
	w.committed[0] /= 2
	for _, m := range chain[:2] {
		m.copies[0].prefix = w.committed[0]
		w.start(m)
	}
	w.wantWaiting(20*time.Second, "may be only on", chain[2])
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWrites(10 * time.Second)
	return w, chain[2]
}

func TestAFileThatWasNotOrderedHasAnAlarmIfItsWriteWasLeftOut(t *testing.T) {
	for _, leftOut := range []bool{false, true} {
		w, m := forcedWithout(t)
		write := m.copies[0].at(1)
		if leftOut {
			write = m.copies[0].at(m.copies[0].prefix)
		}
		name := cluster.AsideFile{Epoch: w.config(0).Epoch, Run: m.Run, Write: write}.Name()
		file, ok := cluster.ParseAsideFile(name)
		m.wipe()
		m.AsideFiles = []cluster.AsideFile{file}
		w.start(m)
		w.awaitWhole(time.Minute)
		e := w.planner.Status.Explain(0)
		w.want(ok && slices.Contains(e.KeptBy, m.Node) == leftOut, "with %s: %+v", name, e)
	}
}

func TestACopyThatCannotBeReadAtAllIsKeptUntilItIsSeen(t *testing.T) {
	for _, leftOut := range []bool{false, true} {
		w, m := forcedWithout(t)
		kept, runs := m.copies[0], m.Runs
		m.wipe()
		m.Unread, m.copies[0] = true, &replica{damaged: true}
		w.start(m)
		w.run(30 * time.Second)
		w.want(w.state.Shard(0).Alarmed(m.Node) && w.config(0).Index(m.Peer) < 0, "the unseen copy has no alarm")

		w.kill(m)
		runs = append(runs, m.Run)
		m.wipe()
		m.Unread = false
		w.start(m)
		w.run(5 * time.Second)
		w.want(w.state.Shard(0).Alarmed(m.Node), "another volume has ended the alarm")

		w.kill(m)
		if m.Runs, m.copies[0] = runs, kept; !leftOut {
			kept.prefix = 1
		}
		w.start(m)
		w.run(5 * time.Second)
		w.want(w.state.Shard(0).Alarmed(m.Node) == leftOut, "leftOut is %v, and the alarms are %v", leftOut, w.state.Shard(0).Alarms)
	}
}

// Each log has a whole entry behind a torn one, which only a start that can read it all knows to be torn.
func TestWhatAPartlyReadLogHasShownIsNotHeldAgainstIt(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	chain, last := w.chain(0), w.committed[0]
	w.kill(chain...)
	runs := map[*machine][]cluster.RunID{}
	for _, m := range chain {
		runs[m], m.Runs, m.Unread = m.Runs, nil, true
		m.copies[0].log = []cluster.Span{{First: last + 2, Last: last + 2}}
		w.start(m)
	}
	w.run(10 * time.Second)
	w.kill(chain...)
	for _, m := range chain {
		m.Runs, m.Unread, m.copies[0].log, m.copies[0].lastReport = runs[m], false, nil, nil
		w.start(m)
	}
	w.awaitWhole(time.Minute)
}

func TestADiscardDoesNotCoverAFileThatIsMadeLater(t *testing.T) {
	w, m := forcedWithout(t)
	write := m.copies[0].at(m.copies[0].prefix)
	m.wipe()
	m.AsideFiles = []cluster.AsideFile{{Epoch: w.config(0).Epoch}}
	w.start(m)
	w.awaitWhole(time.Minute)
	later := cluster.AsideFile{Epoch: w.config(0).Epoch + 1, Write: write}
	w.kill(m)
	w.run(time.Minute)
	w.commit(w.planner.Commands.Discard(m.Node, nil))
	m.AsideFiles = append(m.AsideFiles, later)
	w.start(m)
	w.awaitWhole(time.Minute)
	w.want(slices.Contains(w.planner.Status.Explain(0).KeptBy, m.Node), "the later file has no alarm")
}

func TestNoFileIsDismissedUnseen(t *testing.T) {
	w, m := forcedWithout(t)
	m.wipe()
	m.AsideFiles = []cluster.AsideFile{{Epoch: w.config(0).Epoch}}
	w.start(m)
	w.awaitWhole(time.Minute)
	w.kill(m)
	w.elect()
	w.run(time.Minute)
	_, err := w.planner.Commands.Discard(m.Node, nil)
	w.want(err != nil && strings.Contains(err.Error(), "has not shown its files"), "the discard ends with %v", err)
}
