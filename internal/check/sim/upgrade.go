package sim

import (
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/release"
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
func (op *operator) startUpgrade() {
	wanted := release.Highest
	var loop func()
	loop = func() {
		if op.after(op.upTo(2*op.upgradeGap), loop); !op.nemesis.active {
			return
		}
		if op.chance(0.15) {
			wanted = pick(op.random, release.Highest, release.Highest, op.olderProgram())
		}
		if op.chance(0.5) {
			op.orderUpgrade()
		}
		others := slices.DeleteFunc(slices.Clone(op.nodes), func(n *node) bool { return n.destroyed || n.program == wanted })
		if len(others) == 0 {
			return
		}
		first, byRack := pick(op.random, others...), op.chance(0.3)
		for _, n := range others {
			if n == first || byRack && n.rack == first.rack {
				op.replaceProgram(n, wanted)
			}
		}
	}
	op.after(op.upTo(op.faultTime/2), loop)
}

func (op *operator) orderUpgrade() {
	op.service.order(func(p *plan.Planner) (*state.Change, error) {
		return unlessRefused(p.Upgrader.Upgrade(release.Highest)), nil
	})
}

// replaceProgram also restarts the node, unless the operator cannot reach it.
func (op *operator) replaceProgram(n *node, knows release.Level) {
	op.logf("%s gets the program of level %d", n.name, knows)
	if knows < n.program {
		op.counts[Downgrades]++
	}
	switch n.program = knows; {
	case n.latest.dead || op.outOfTouch(n):
	case op.chance(0.5):
		op.nemesis.leave(n, op.upTo(tick))
	default:
		op.nemesis.outage(n, false, op.upTo(tick))
	}
}

// finishUpgrade does what status asks of an operator once a level is pinned, and returns a reason while anything is left.
func (op *operator) finishUpgrade() error {
	wanted := op.auditor.everLevels.Pinned
	if op.upgradesInTheEnd {
		wanted = release.Highest
	}
	var err error
	for _, n := range op.nodes {
		if n.program = max(n.program, wanted); !n.latest.dead && n.latest.knows < wanted {
			op.nemesis.outage(n, false, tick)
			err = errors.New("a node runs too old a program")
		}
	}
	if op.upgradesInTheEnd && op.service.state.Level() < wanted {
		op.orderUpgrade()
		return errors.New("the upgrade does not end")
	}
	levels := op.service.state.Levels()
	if levels.InForce < levels.Pinned {
		return fmt.Errorf("level %d is not put in force", levels.Pinned)
	}
	for _, n := range op.running() {
		if n.disk.levels.InForce > levels.InForce {
			return fmt.Errorf("the level has fallen: %s has %+v, and the service %+v", n.name, n.disk.levels, levels)
		}
	}
	return err
}
