package plan

import (
	"slices"
	"testing"
	"time"
)

func TestANodeIsDrainedOnlyOnceItCanBeRemoved(t *testing.T) {
	for name, leaveChain := range map[string]func(w *world, chain []*machine){
		"the shard is sealed": func(w *world, chain []*machine) {
			w.kill(chain...)
			w.start(chain[0])
		},
		"a stand-in has its place": func(w *world, chain []*machine) {
			w.kill(chain[0])
			w.run(time.Second)
			w.commit(w.planner.Commands.Drain(chain[0].Node))
			w.start(chain[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 6, 1, Options{})
			w.copyTime = time.Hour
			m := w.chain(0)[0]
			leaveChain(w, w.chain(0))
			w.commit(w.planner.Commands.Drain(m.Node))
			w.run(10 * time.Second)
			nodes := w.planner.Status.Nodes()
			info := nodes[slices.IndexFunc(nodes, func(n NodeInfo) bool { return n.Name == m.Node })]
			_, err := w.planner.Commands.Remove(m.Node)
			w.want(err != nil && info.Replicas == 0, "the node is in %d chains, and removing it gives %v", info.Replicas, err)
			w.want(info.NeededBy == 1 && info.Why == "it is being drained", "it is described as %+v", info)
		})
	}
}
