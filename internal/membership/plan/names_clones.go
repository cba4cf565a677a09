package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A folder that lists a run which is still at work is a copy, and lacks what that run writes from then on.
// That stays true once the run has ended, so it is recorded. The folder never counts as that run's disk.

// maxClones bounds a record while a machine is made from an image again and again.
const maxClones = 64

// knownClones returns what NodeRecord.Clones should be.
func (n *node) knownClones() []cluster.RunID {
	if n.clones != nil {
		return n.clones
	}
	return n.record.Clones
}

// unmaskClone reports whether r's folder is known to be a copy, and then takes the original's runs off r's list.
func (j *Registrar) unmaskClone(n *node, r *cluster.Registration) bool {
	known := n.knownClones()
	first := -1
	for i, run := range r.Runs {
		if slices.Contains(known, run) {
			first = i
		}
	}
	r.Runs = r.Runs[max(first, 0):]
	// A run that is stopping leaves the service before it unlocks its folder, and closes its port last.
	if r.Run != n.Run && slices.Contains(r.Runs, n.Run) && n.presence == cluster.Answering && n.health.Connected() {
		n.clones = append(slices.Clone(known[max(len(known)+1-maxClones, 0):]), r.Run)
		r.Runs = []cluster.RunID{r.Run}
		j.save(n)
		return true
	}
	return first >= 0
}
