package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/membership/state"
)

// A state that an old release has left may be below release.Lowest. The planner then changes nothing but its level.
// So no configuration names a run of this program before that level is in force, and no head writes below it.

// awayAfter is how long the raise waits for nodes that are silent. A node that still runs calls well within it.
const awayAfter = 10 * time.Second

// BelowLowest returns an error while the cluster is yet to be raised to release.Lowest.
func (p *Planner) BelowLowest() error {
	if !p.state.Placed() || p.state.Level() >= release.Lowest {
		return nil
	}
	return fmt.Errorf("the cluster is at level %d, and the service does nothing until all nodes that run have this program: %w", p.state.Level(), release.ErrTooOld)
}

// refuseOldProgram also puts the raise off, so that the members' folders can still go back to that program.
func (p *Planner) refuseOldProgram(r *cluster.Registration) error {
	if r.Knows >= release.Lowest {
		return nil
	}
	p.oldProgramAt = p.clock
	if err := p.checkProgram(r); p.state.Levels().Pinned >= release.Lowest {
		return err
	}
	return fmt.Errorf("the program of node %q knows only level %d, and the members have a later one: %w", r.Node, r.Knows, release.ErrTooOld)
}

// raiseToLowest takes the two steps of any upgrade. It does not wait for ever for a silent node, whose chains cannot change before the second.
func (p *Planner) raiseToLowest() *state.Change {
	l := p.Laggards(release.Lowest)
	if len(l.Older)+len(l.Unheard) > 0 && p.clock-max(p.ledFrom, p.oldProgramAt) < awayAfter {
		return nil
	}
	if len(l.Storing) > 0 || !slices.ContainsFunc(p.ring, func(n *node) bool { return n.session > 0 }) {
		return nil
	}
	c := &state.Change{Base: p.synced}
	if p.state.Levels().Pinned < release.Lowest {
		c.RaiseLevels(release.Levels{Pinned: release.Lowest})
	} else {
		c.RaiseLevels(p.state.Levels().Join(release.At(release.Lowest)))
	}
	return c
}
