package mesh

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// Only the end that hears nothing knows of a cut. If the service does not hear that node, the cut would stop
// its chain unnoticed. So such a node lists its cuts in its echoes, and its other neighbours pass them on.

// HearsayTicks is how long a neighbour must have been silent for that. By then a new stream has been tried.
const HearsayTicks = redialTicks

// heardEcho is a peer's echo, and the cuts that came with it.
type heardEcho struct {
	echo
	cut []cluster.RunID
}

// SetUnheard says whether the node's own reports fail to reach the service. Call it before each Tick.
func (m *Mesh) SetUnheard(unheard bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.untold = m.untold[:0]; !unheard {
		return
	}
	for p, l := range *m.links.Load() {
		if l.neighbour && l.silent && l.quiet >= HearsayTicks {
			m.untold = append(m.untold, p.Run)
		}
	}
}

// Hearsay returns, by name, the cuts that neighbours have lately told of.
func (m *Mesh) Hearsay() (all []cluster.Hearsay) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p, l := range *m.links.Load() {
		if l.neighbour && len(l.way.said.cut) > 0 && l.way.echoAge < redialTicks {
			all = append(all, cluster.Hearsay{From: p, Cut: l.way.said.cut})
		}
	}
	slices.SortFunc(all, func(a, b cluster.Hearsay) int { return byName(a.From, b.From) })
	return all
}

func appendRuns(b []byte, runs []cluster.RunID) []byte {
	for _, run := range runs {
		b = binary.LittleEndian.AppendUint64(b, uint64(run))
	}
	return b
}

func decodeRuns(b []byte) (runs []cluster.RunID) {
	for ; len(b) >= 8; b = b[8:] {
		runs = append(runs, cluster.RunID(binary.LittleEndian.Uint64(b)))
	}
	return runs
}
