package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// The tail has every acknowledged write. The others have two more, and have both lost the first of those.
func TestTwoScarredLogsWithUncommittedWritesLeaveTheShardTakingWrites(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	chain, last := w.chain(0), w.committed[0]
	w.kill(chain...)
	for _, m := range chain[:2] {
		m.Runs, m.copies[0].prefix, m.copies[0].log = nil, 0, []cluster.Span{{First: 1, Last: last}, {First: last + 2, Last: last + 2}}
	}
	for _, m := range chain {
		w.start(m)
	}
	w.run(time.Minute)
	e := w.planner.Status.Explain(0)
	w.want(e.Available && e.Whole && len(e.KeptBy) == 2, "after a minute: %+v", e)

	w.commit(w.planner.Commands.Discard(chain[0].Node, nil))
	w.run(time.Second)
	e = w.planner.Status.Explain(0)
	w.want(e.Whole && len(e.KeptBy) == 1 && len(w.config(0).Discard) == 0, "after a discard: %+v", e)
	w.kill(chain[1])
	w.run(time.Minute)
	w.commit(w.planner.Commands.DeclareDestroyed(chain[1].Node))
	w.run(time.Second)
	w.want(len(w.planner.Status.Explain(0).KeptBy) == 0, "the alarm outlasts its disk")
}

func TestOnlyLoggedWritesBehindAHoleAreStranded(t *testing.T) {
	rifts := state.Rifts{{End: entry(1, 3), Until: 2}, {End: entry(2, 10), Until: 5}}
	for name, c := range map[string]struct {
		change   func(*cluster.Holdings)
		stranded bool
	}{
		"a hole":              {func(*cluster.Holdings) {}, true},
		"no hole":             {func(h *cluster.Holdings) { h.Log[0].First = 11 }, false},
		"a later hole":        {func(h *cluster.Holdings) { h.Log = []cluster.Span{{First: 6, Last: 11}, {First: 13, Last: 14}} }, false},
		"a later database":    {func(h *cluster.Holdings) { h.Database = entry(2, 11) }, false},
		"a left-out database": {func(h *cluster.Holdings) { h.Database = entry(1, 5) }, false},
		"a commit":            {func(h *cluster.Holdings) { h.Committed = entry(2, 11) }, false},
		"an earlier fork":     {func(h *cluster.Holdings) { h.Table, h.Last = h.Table.Branch(entry(3, 9)), entry(3, 14) }, false},
		"nothing left out":    {func(h *cluster.Holdings) { h.Log, h.Last = nil, h.Database }, false},
	} {
		h := cluster.Holdings{
			Table: cluster.EpochTable{entry(1, 1), entry(2, 4)}, Database: entry(2, 5), Log: []cluster.Span{{First: 12, Last: 14}}, Last: entry(2, 14),
		}
		c.change(&h)
		if end, stranded := strands(rifts, &h); stranded != c.stranded || stranded && end != 10 {
			t.Errorf("with %s, stranded is %v after entry %d", name, stranded, end)
		}
	}
}

func TestAFileOfWritesThatWereSetAsideHasAnAlarmUntilItIsDiscarded(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	m := w.machines[0]
	restartWithFile := func() {
		w.kill(m)
		m.AsideFiles = append(m.AsideFiles, cluster.AsideFile{Epoch: w.config(0).Epoch}, cluster.AsideFile{Shard: 9})
		w.start(m)
	}
	wantAlarm := func(want bool, after string) {
		w.awaitWhole(time.Minute)
		w.elect()
		w.run(time.Second)
		e := w.planner.Status.Explain(0)
		w.want(slices.Contains(e.KeptBy, m.Node) == want, "after %s: %+v", after, e)
	}
	restartWithFile()
	wantAlarm(true, "a start with a file that the service knows nothing of")

	w.kill(m)
	w.run(time.Minute)
	w.commit(w.planner.Commands.DeclareDestroyed(m.Node))
	w.run(time.Second)
	w.want(len(w.planner.Status.Explain(0).KeptBy) == 0, "the alarm outlasts its disk")
	w.start(m)
	wantAlarm(true, "the return of a disk that was declared destroyed")

	w.commit(w.planner.Commands.Discard(m.Node, nil))
	w.changeEpoch(m)
	wantAlarm(false, "a discard")
	restartWithFile()
	wantAlarm(true, "a start with a later file")
}
