package sim

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/storage/store/record"
)

// storeLevels does what an agent does before it acts on a map.
func (p *process) storeLevels(l release.Levels) {
	l.Pinned, l.InForce = min(l.Pinned, p.knows), min(l.InForce, p.knows)
	if d := &p.node.disk; !d.levels.Covers(l) {
		d.levels, p.nextHeartbeat = d.levels.Join(l), 0
		p.logf("%v stores the levels %+v", p.peer, d.levels)
	}
}

// noticeLevels stands for the notices of all members, which need no session and may overtake the leader's maps.
func (p *process) noticeLevels() {
	state, n := p.service.state, p.node
	if n.disk.levels != state.Levels() && n.disk.binding == state.Binding() && !n.deaf.covers(p.now) {
		p.storeLevels(state.Levels())
	}
}

// observeLevels follows a change to a state that had these levels before it.
func (au *auditor) observeLevels(before release.Levels, change *state.Change) {
	now := au.service.state.Levels()
	if !now.Covers(before) || now.InForce > now.Pinned {
		au.failf("the service goes from the levels %+v to %+v", before, now)
	}
	if change.Format > state.Format+int(now.Pinned) {
		au.failf("a change has format %d, at which a member of level %d would stop", change.Format, now.Pinned)
	}
	if now != before {
		au.logf("the service has the levels %+v", now)
		for _, n := range au.nodes {
			if s := n.latest.session; s != nil {
				s.levelsDue = true
			}
		}
	}
	if now.InForce > before.InForce && before.Pinned == now.Pinned {
		au.counts[Upgrades]++
	}
	au.everLevels = au.everLevels.Join(now)
}

// checkLevelInUse sees that a head uses the level that it has been given, and none that was never in force.
func (d *database) checkLevelInUse(at cluster.Position, level release.Level) {
	if level < d.levelTaken || level > d.auditor.everLevels.InForce {
		d.failf("%v makes %v of shard %d at level %d, with the levels %+v", d.peer, at, d.shard.id, level, d.node.disk.levels)
	}
}

// checkReaches is for what comes from another node.
func (p *process) checkReaches(level release.Level, what string) {
	if level > p.knows {
		p.failf("%s of level %d reaches %v, which knows only level %d", what, level, p.peer, p.knows)
	}
}

// checkStores is for what goes into the folder, which a program of its pinned level may open.
func (p *process) checkStores(level release.Level, what string) {
	if pinned := p.node.disk.levels.Pinned; level > pinned {
		p.failf("%v puts %s of level %d into a folder of level %d", p.peer, what, level, pinned)
	}
}

// checkPayloads spares the runs that have only one level the decoding.
func (p *process) checkPayloads(check func(*process, release.Level, string), payloads ...[]byte) {
	if p.node.disk.levels.Pinned == release.Highest {
		return
	}
	for _, payload := range payloads {
		entry, err := record.Describe(payload)
		if err != nil {
			p.failf("%v gets an entry that cannot be read: %v", p.peer, err)
		}
		check(p, entry.Level, "an entry")
	}
}
