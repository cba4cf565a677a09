package plan

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/base/release"
)

// resumeAndHalt resumes the chain from its folders while a spare node is away, which then shows that ranges may have moved.
func (w *world) resumeAndHalt() (chain []*machine, witness *machine) {
	chain = w.chain(0)
	witness = w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return w.places(m) == 0 })]
	w.kill(w.machines...)
	w.startAll(chain...)
	w.elect()
	w.run(time.Minute)
	w.want(w.config(0).Open, "the chain is not resumed")
	w.rememberChain()
	witness.Binding, witness.Memos = w.state.Binding(), []cluster.Memo{{Shard: 1, Highest: 1, Count: 2}}
	w.haltBy(witness.Registration)
	return chain, witness
}

func TestAHaltClosesAForkedChainBelowLevel2(t *testing.T) {
	halt := func(l release.Level) error {
		w := emptyWorld(t, 1, Options{FirstNodes: 4})
		for i := range 4 {
			w.add(fmt.Sprint("rack", i)).Knows = l
		}
		w.awaitWhole(5 * time.Second)
		w.run(time.Second)
		w.want(w.state.Level() == l, "the level is %d, not %d", w.state.Level(), l)
		if chain, _ := w.resumeAndHalt(); !w.closes(chain[0]) {
			return errors.New("the resumed chain serves on")
		}
		return nil
	}
	if err := halt(release.Level2); err != nil {
		t.Fatalf("at level 2, %v", err)
	}
	knownbug.Shows(t, "below level 2, two shards can own a range", halt(release.Level1))
}
