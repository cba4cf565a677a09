package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

func TestAHaltClosesOnlyTheChainsThatWereResumedWithoutItsWitness(t *testing.T) {
	moves := cluster.Memo{Shard: 1, Highest: 1, Count: 2}
	for name, c := range map[string]struct {
		knows                                            cluster.Memo
		ranOn, witnessWasBack, witnessHasMap, wantClosed bool
	}{
		"ranges may have moved":            {knows: moves, wantClosed: true},
		"the shard has another chain":      {knows: cluster.Memo{Highest: 10 * epochScatter}, wantClosed: true},
		"only another shard has changed":   {knows: cluster.Memo{Shard: 1, Highest: 1}},
		"the chain has kept running":       {knows: moves, ranOn: true},
		"the witness has registered since": {knows: moves, witnessWasBack: true},
		"the witness's map has the chain":  {knows: moves, witnessHasMap: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 4, 1, Options{})
			chain := w.chain(0)
			spare := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return w.places(m) == 0 })]
			if w.kill(spare); !c.ranOn {
				w.kill(chain...)
				w.startAll(chain...)
			}
			w.elect()
			if w.run(time.Minute); c.witnessWasBack {
				w.start(spare)
				w.run(time.Second)
			}
			w.elect()

			witness, member := spare.Registration, chain[0].Registration
			witness.Binding, witness.Memos = w.state.Binding(), []cluster.Memo{c.knows}
			if c.witnessHasMap {
				witness.Since, witness.Recalled = w.state.Version()+9, []cluster.Recollection{{Opened: w.config(0).Epoch}}
				witness.Firsthand = &cluster.Firsthand{Version: witness.Since, Opened: []cluster.Epoch{w.config(0).Epoch}}
			}
			memo, _ := cluster.Memo{}.After(w.config(0))
			member.Binding, member.Memos = w.state.Binding(), []cluster.Memo{memo}
			closed := func(r cluster.Registration) bool {
				err := w.planner.Register(w.now, r)
				w.want(errors.Is(err, state.ErrBehind), "%s is told %v", r.Node, err)
				fork, _ := errors.AsType[Fork](err)
				return slices.Contains(fork.Shards, 0)
			}
			w.want(!closed(witness) && !closed(member), "a shard is closed before the halt has committed")
			w.want(w.state.Apply(w.planner.Plan(w.now)) == nil, "the service does not halt")
			w.want(closed(member) == c.wantClosed, "the shard is closed: %v", !c.wantClosed)
			w.want(!closed(witness), "the later history is closed")
		})
	}
}
