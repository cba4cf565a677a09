package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// A level rises in two changes. The first pins it, and from then on no program that does not know it has a session.
// Such a program may still be in a chain, since chains run without the service. So the second change, which puts the
// level in force, waits until every chain's members have the pin on disk. Any later member stores it before it acts on a map.

// Upgrader raises the cluster's level, and keeps out the programs that do not know it.
type Upgrader struct {
	*view

	// provenLevel is the highest level in force that a node has shown, where that was above the pinned one.
	provenLevel release.Level
	// oldProgramAt is the service's clock when a program that does not know release.Lowest last called.
	oldProgramAt time.Duration
}

// Laggards lists, sorted, the nodes that keep a level from being pinned or put in force.
type Laggards struct {
	// Older run a program that does not know it.
	Older []cluster.NodeName
	// Unheard may be running, and have not told this leader what they know.
	Unheard []cluster.NodeName
	// Storing are in a chain, and do not have its pin on disk yet.
	Storing []cluster.NodeName
}

func (l Laggards) none() bool { return len(l.Older)+len(l.Unheard)+len(l.Storing) == 0 }

// Laggards goes by registrations. A node that is down and in no chain holds nothing up.
func (j *Upgrader) Laggards(level release.Level) (l Laggards) {
	for _, n := range j.ring {
		listed := n.session > 0 || j.listed(n.Node) != nil
		switch inChain := n.load.members > 0; {
		case !inChain && (!listed || n.gone() || n.health.State.Down()):
		case n.outdated || n.session > 0 && n.Knows < level:
			l.Older = append(l.Older, n.Node)
		case n.session == 0:
			l.Unheard = append(l.Unheard, n.Node)
		case inChain && n.Levels.Pinned < min(level, j.state.Levels().Pinned):
			l.Storing = append(l.Storing, n.Node)
		}
	}
	slices.Sort(l.Older)
	slices.Sort(l.Unheard)
	slices.Sort(l.Storing)
	return l
}

// Upgrade pins a level, which Plan then puts in force. The caller has seen that all members of the service know it.
func (j *Upgrader) Upgrade(level release.Level) (*state.Change, error) {
	j.sync()
	switch l := j.Laggards(level); {
	case level <= j.state.Levels().Pinned:
		return nil, nil
	case len(l.Older) > 0:
		return nil, fmt.Errorf("these nodes run a program that does not know level %d: %s", level, joinNames(l.Older))
	case len(l.Unheard) > 0:
		return nil, fmt.Errorf("the service has not heard which program these nodes run: %s", joinNames(l.Unheard))
	}
	c := &state.Change{Base: j.synced}
	c.RaiseLevels(release.Levels{Pinned: level})
	return c, nil
}

// dueLevels returns the levels that the state should have after the next change.
func (j *Upgrader) dueLevels() release.Levels {
	switch l := j.state.Levels(); {
	case !j.state.Placed() && len(j.shards[0].home) > 0:
		return l.Join(release.At(j.firstLevel()))
	case l.Pinned < j.provenLevel:
		return l.Join(release.Levels{Pinned: j.provenLevel})
	case l.InForce < l.Pinned && j.Laggards(l.Pinned).none():
		return release.At(l.Pinned)
	default:
		return l
	}
}

// firstLevel is the highest that all processes of a new cluster know. It is set only with the first
// placement, since until then a rebuild may give the service a cluster of a lower level.
func (j *Upgrader) firstLevel() release.Level {
	level := max(j.options.FirstLevel, release.Lowest)
	for _, n := range j.ring {
		if n.session > 0 {
			level = min(level, n.Knows)
		}
	}
	return level
}

// checkProgram refuses a run that does not know the pinned level.
func (j *Upgrader) checkProgram(r *cluster.Registration) error {
	pinned := max(j.state.Levels().Pinned, j.provenLevel, release.Lowest)
	// Another process that merely claims the name says nothing about a node that is in contact.
	if n := j.nodes[r.Node]; n != nil && (n.Run == r.Run || !n.inContact()) {
		n.outdated = r.Knows < pinned
	}
	if r.Knows >= pinned {
		return nil
	}
	return fmt.Errorf("the cluster has been upgraded to level %d, and the program of node %q knows only level %d: %s", pinned, r.Node, r.Knows, replaceProgram)
}

const replaceProgram = "start it with the cluster's release, and with the folder that it has"

// checkFolderLevel deals with a folder that has had a higher level in force than the service knows of, as after
// the members' folders have gone back. Its node would use that level, so the service pins it again.
func (j *Upgrader) checkFolderLevel(r *cluster.Registration) error {
	level := r.Levels.InForce
	if level <= max(j.state.Levels().Pinned, j.provenLevel) {
		return nil
	}
	for _, name := range j.Laggards(level).Older {
		if name != r.Node && j.nodes[name].inContact() {
			return fmt.Errorf("the folder of node %q is at level %d, which the program of node %q does not know: stop that node, and %s", r.Node, level, name, replaceProgram)
		}
	}
	j.provenLevel = level
	return nil
}
