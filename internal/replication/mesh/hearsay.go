package mesh

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node alone knows that it hears nothing of a neighbour, or that it has some other trouble. If the service does
// not hear it, its chain would suffer unnoticed. So such a node says these things in its echoes, and its neighbours pass them on.

// HearsayTicks is how long a neighbour must have been silent for that. By then a new stream has been tried.
const HearsayTicks = redialTicks

// heardEcho is a peer's echo, and the cuts that came with it.
type heardEcho struct {
	echo
	cut []cluster.RunID
}

// SetUnheard says whether the node's own reports fail to reach the service, and what ails it. Call it before each Tick.
func (m *Mesh) SetUnheard(unheard bool, trouble cluster.Trouble) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.untold, m.trouble = m.untold[:0], cluster.Trouble{}
	if !unheard {
		return
	}
	m.trouble = trouble
	for p, l := range *m.links.Load() {
		if l.neighbour && l.silent && l.quiet >= HearsayTicks {
			m.untold = append(m.untold, p.Run)
		}
	}
}

// Hearsay returns, by name, what neighbours have lately told of.
func (m *Mesh) Hearsay() (all []cluster.Hearsay) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p, l := range *m.links.Load() {
		if said := l.way.said; l.neighbour && (len(said.cut) > 0 || said.Trouble != cluster.Trouble{}) && l.way.echoAge < redialTicks {
			all = append(all, cluster.Hearsay{From: p, Cut: said.cut, Trouble: said.Trouble})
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
