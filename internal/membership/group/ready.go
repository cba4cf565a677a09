package group

import (
	"context"
	"errors"
	"slices"
)

// Ready says why the member is not a full part of a group that has a leader. An operator may take the next member's disk once it is.
func (g *Group) Ready(ctx context.Context) error {
	members := g.Survey(ctx)
	self := slices.IndexFunc(members, func(m Sighting) bool { return m.Address == g.options.Address })
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case self < 0:
		return errors.New("this process is not a member of the group")
	case members[self].Waiting != "":
		return errors.New(members[self].Waiting)
	case !slices.ContainsFunc(members, func(m Sighting) bool { return m.Leading }):
		return errors.New("this member reaches no leader")
	case g.belowFloorLocked():
		return errors.New("this member is catching up with the others")
	}
	return nil
}
