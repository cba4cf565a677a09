package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/text/shell"
	"example.com/catena/internal/cli/launch"
)

type upgradeCommand struct {
	For time.Duration `env:"-" default:"30s" help:"Give up after this long."`

	clusterFlags `embed:""`
}

func (c *upgradeCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error {
		ctx, cancel := context.WithTimeout(ctx, c.For)
		defer cancel()
		u := upgrade{to: release.Highest, pin: func(level release.Level) error { return operator.Upgrade(ctx, level) }}
		s, err := launch.Poll(ctx, operator, func(s *admin.Status) error {
			err := u.step(s)
			if u.hopeless {
				return nil
			}
			return err
		})
		if err := u.outcome(err); err != nil {
			return err
		}
		if absent := downNodes(s); len(absent) > 0 {
			console.note("these nodes are down, and can return only with a program that knows level %d: %s", s.Level, shell.Printable(admin.Some(absent)))
		}
		console.confirm("The cluster is at level %d.", s.Level)
		return nil
	})
}

func downNodes(s *admin.Status) (names []cluster.NodeName) {
	for _, n := range s.Nodes {
		if n.State == cluster.NodeDown {
			names = append(names, n.Name)
		}
	}
	return names
}

// upgrade takes a cluster to the highest level that this program or any of the cluster's knows.
type upgrade struct {
	to  release.Level
	pin func(release.Level) error

	// obstacle is what the last current status showed to be in the way, and hopeless says that no wait would remove it.
	obstacle error
	hopeless bool
	// mayBePinned is set unless it is certain that the cluster can still go back.
	mayBePinned bool
}

// step returns nil once the level is in force on every node that works.
func (u *upgrade) step(s *admin.Status) error {
	if !s.Current {
		return errors.New(shell.Printable(s.Problem))
	}
	u.to = max(u.to, s.HighestKnown())
	switch way := s.Upgrade; {
	case s.Rebuild != nil:
		u.obstacle, u.hopeless = errors.New(shell.Printable(s.Problem)), true
	case s.Level >= u.to:
		u.obstacle, u.mayBePinned = untold(s), true
	case way == nil:
		u.obstacle, u.hopeless = fmt.Errorf("the upgrade to level %d waits for the new program on every node and member", u.to), true
	case way.Pinned:
		u.obstacle, u.mayBePinned = errors.New(shell.Printable(way.String())), true
	case len(way.WaitsFor) > 0:
		u.obstacle, u.hopeless = errors.New(shell.Printable(way.String())), len(way.Awaited(admin.OlderProgram)) > 0
	default:
		u.obstacle = u.pin(way.To)
		if u.mayBePinned = u.mayBePinned || !transport.Refused(u.obstacle); u.obstacle == nil {
			u.obstacle = fmt.Errorf("level %d is pinned, and not in force yet", way.To)
		}
	}
	return u.obstacle
}

// untold names a running process that has not stored the level in force.
func untold(s *admin.Status) error {
	for _, n := range s.Nodes {
		if n.State.Works() && n.Replicas > 0 && n.Level < s.Level {
			return fmt.Errorf("level %d is in force, but node %s has not stored that yet", s.Level, shell.Printable(string(n.Name)))
		}
	}
	for _, m := range s.Membership {
		if m.State == admin.ServiceUp && m.Level < s.Level {
			return fmt.Errorf("level %d is in force, but member %s has not stored that yet", s.Level, shell.Printable(m.Name))
		}
	}
	return nil
}

// outcome gives the error with which the wait ended an exit code that says whether there is a way back.
func (u *upgrade) outcome(err error) error {
	if u.hopeless {
		err = u.obstacle
	}
	switch {
	case err == nil || u.obstacle == nil:
		return err
	case u.mayBePinned:
		return codedError{fmt.Errorf("%w. The upgrade may end by itself, so go back to no older program; run this again to see", err), exitUnknown}
	}
	return codedError{fmt.Errorf("%w. Nothing has changed", err), exitRefused}
}
