package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// A state that an old release has left may be below release.Lowest. The planner then changes nothing but its level.
// So no configuration names a run of this program before that level is in force, and no head writes below it.

// awayAfter is how long the raise waits for nodes that are silent. A node that still runs calls well within it.
const awayAfter = 10 * time.Second

// BelowLowest returns an error while the cluster is yet to be raised to release.Lowest.
func (j *Upgrader) BelowLowest() error {
	if !j.state.Placed() || j.state.Level() >= release.Lowest {
		return nil
	}
	return fmt.Errorf("the cluster is at level %d, and the service does nothing until all nodes that run have this program: %w", j.state.Level(), release.ErrTooOld)
}

// refuseOldProgram also puts the raise off, so that the members' folders can still go back to that program.
func (j *Upgrader) refuseOldProgram(r *cluster.Registration) error {
	if r.Knows >= release.Lowest {
		return nil
	}
	j.oldProgramAt = j.clock
	if err := j.checkProgram(r); j.state.Levels().Pinned >= release.Lowest {
		return err
	}
	return fmt.Errorf("the program of node %q knows only level %d, and the members have a later one: %w", r.Node, r.Knows, release.ErrTooOld)
}

// raiseToLowest takes the two steps of any upgrade. It does not wait for ever for a silent node, whose chains cannot change before the second.
func (j *Upgrader) raiseToLowest() *state.Change {
	l := j.Laggards(release.Lowest)
	if len(l.Older)+len(l.Unheard) > 0 && j.clock-max(j.ledFrom, j.oldProgramAt) < awayAfter {
		return nil
	}
	if len(l.Storing) > 0 || !slices.ContainsFunc(j.ring, func(n *node) bool { return n.session > 0 }) {
		return nil
	}
	c := &state.Change{Base: j.synced}
	if j.state.Levels().Pinned < release.Lowest {
		c.RaiseLevels(release.Levels{Pinned: release.Lowest})
	} else {
		c.RaiseLevels(j.state.Levels().Join(release.At(release.Lowest)))
	}
	return c
}
