package membership

import (
	"context"
	"fmt"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// upgrade pins a level. A member that goes back to an older program after the survey stops when it meets the pin.
func (s *service) upgrade(ctx context.Context, level release.Level) error {
	members := admin.Upgrade{To: level}
	members.AwaitMembers(describeMembers(s.group.Survey(ctx)))
	return s.commit(ctx, func(p *plan.Planner) (*state.Change, error) {
		if err := p.Rebuilder.Halted(); err != nil {
			return nil, err
		}
		if len(members.WaitsFor) > 0 && level > s.state.Levels().Pinned {
			return nil, fmt.Errorf("%v", &members)
		}
		return p.Upgrader.Upgrade(level)
	})
}

// describeUpgrade returns nil unless one is under way, or some process knows a level above the one in force.
func describeUpgrade(p *plan.Planner, levels release.Levels, status *admin.Status) *admin.Upgrade {
	u := &admin.Upgrade{To: levels.Pinned, Pinned: levels.Pinned > levels.InForce}
	if !u.Pinned {
		u.To = status.HighestKnown()
		u.AwaitMembers(status.Membership)
	}
	if u.To <= levels.InForce {
		return nil
	}
	await := func(reason admin.WaitReason, names []cluster.NodeName) {
		for _, name := range names {
			u.WaitsFor = append(u.WaitsFor, admin.UpgradeWait{Node: name, Reason: reason})
		}
	}
	nodes := p.Upgrader.Laggards(u.To)
	await(admin.OlderProgram, nodes.Older)
	await(admin.Unheard, nodes.Unheard)
	await(admin.Storing, nodes.Storing)
	return u
}
