package sim

import (
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// A process of an older program is this build, which says and stores nothing of the levels above its own.
// It could read their forms, so the checks in levels.go stand for the damage that the real one would find.

// olderProgram returns the level that it knows: the cluster's first, and at most the last but one.
func (w *world) olderProgram() release.Level {
	return min(w.settings.planner.FirstLevel, release.Highest-1)
}

// startUpgrade has an operator replace programs, forward and back, and try to raise the level at any moment.
// That goes on whenever there are faults.
func (w *world) startUpgrade() {
	wanted := release.Highest
	var loop func()
	loop = func() {
		if w.after(w.upTo(2*w.upgradeGap), loop); !w.faulty {
			return
		}
		if w.chance(0.15) {
			wanted = pick(w.random, release.Highest, release.Highest, w.olderProgram())
		}
		if w.chance(0.5) {
			w.orderUpgrade()
		}
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.destroyed || n.program == wanted })
		if len(others) == 0 {
			return
		}
		first, byRack := pick(w.random, others...), w.chance(0.3)
		for _, n := range others {
			if n == first || byRack && n.rack == first.rack {
				w.replaceProgram(n, wanted)
			}
		}
	}
	w.after(w.upTo(w.faultTime/2), loop)
}

func (w *world) orderUpgrade() {
	w.order(func(p *plan.Planner) (*state.Change, error) {
		return unlessRefused(p.Upgrader.Upgrade(release.Highest)), nil
	})
}

// replaceProgram also restarts the node, unless the operator cannot reach it.
func (w *world) replaceProgram(n *node, knows release.Level) {
	w.logf("%s gets the program of level %d", n.name, knows)
	if knows < n.program {
		w.counts[Downgrades]++
	}
	switch n.program = knows; {
	case n.latest.dead || w.outOfTouch(n):
	case w.chance(0.5):
		w.leave(n, w.upTo(tick))
	default:
		w.outage(n, false, w.upTo(tick))
	}
}

// finishUpgrade does what status asks of an operator once a level is pinned, and returns a reason while anything is left.
func (w *world) finishUpgrade() error {
	wanted := w.everLevels.Pinned
	if w.upgradesInTheEnd {
		wanted = release.Highest
	}
	var err error
	for _, n := range w.nodes {
		if n.program = max(n.program, wanted); !n.latest.dead && n.latest.knows < wanted {
			w.outage(n, false, tick)
			err = errors.New("a node runs too old a program")
		}
	}
	if w.upgradesInTheEnd && w.service.state.Level() < wanted {
		w.orderUpgrade()
		return errors.New("the upgrade does not end")
	}
	levels := w.service.state.Levels()
	if levels.InForce < levels.Pinned {
		return fmt.Errorf("level %d is not put in force", levels.Pinned)
	}
	for _, n := range w.running() {
		if n.disk.levels.InForce > levels.InForce {
			return fmt.Errorf("the level has fallen: %s has %+v, and the service %+v", n.name, n.disk.levels, levels)
		}
	}
	return err
}
