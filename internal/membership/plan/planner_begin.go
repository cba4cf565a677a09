package plan

import (
	"example.com/catena/internal/membership/state"
)

// Begin returns a leader's first change, which may change nothing. To the members that follow, it shows that any restart is on record.
func (p *Planner) Begin() *state.Change {
	p.sync()
	return p.firstChange()
}

func (p *Planner) firstChange() *state.Change {
	// A change with no clock would raise the map's version.
	p.clock, p.clockDue = max(p.clock, 1), true
	return p.change()
}

// Restarted is Begin for a service whose members have all been stopped, and so may be on older folders.
func (p *Planner) Restarted() *state.Change {
	if p.sync(); p.Rebuilder.behind != "" {
		return nil
	}
	for _, s := range p.shards {
		if !s.record.Unconfirmed {
			p.edit(s, func(r *state.ShardRecord) { r.Unconfirmed = true })
		}
	}
	return p.firstChange()
}
