package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/cli/launch"
)

type waitCommand struct {
	Nodes int           `env:"-" placeholder:"N" help:"Also wait until this many nodes are up and hold replicas."`
	For   time.Duration `env:"-" default:"10m" help:"Give up after this long."`

	clusterFlags `embed:""`
}

const (
	// progressEvery is how often a wait says what it waits for.
	progressEvery = 5 * time.Second
	// A cluster is also whole for a moment between two moves. A chain that is then
	// changing would stall if the membership leader stopped, so the map must rest this long.
	quietFor = 2 * time.Second
)

func (c *waitCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error { return c.wait(ctx, console, operator) })
}

func (c *waitCommand) wait(ctx context.Context, console *Console, operator *admin.Client) error {
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	var version cluster.MapVersion
	var since time.Time
	check := func(s *admin.Status) error {
		err := c.safeToStop(s)
		if err != nil || s.Version != version {
			version, since = s.Version, time.Now()
		}
		if err == nil && time.Since(since) < quietFor {
			return errors.New("the chains are still changing")
		}
		return err
	}
	for {
		round, cancel := context.WithTimeout(ctx, progressEvery)
		_, err := launch.Poll(round, operator, check)
		final := round.Err() == nil
		cancel()
		if err == nil || final {
			return err
		} else if ctx.Err() != nil {
			return fmt.Errorf("gave up waiting: %w", err)
		}
		console.note("waiting: %v", err)
	}
}

// safeToStop returns nil when any one process can be stopped safely.
func (c *waitCommand) safeToStop(s *admin.Status) error {
	if err := launch.Whole(s, nil); err != nil {
		return err
	}
	for _, m := range s.Membership {
		if m.State != admin.ServiceUp {
			return fmt.Errorf("the member %s is %s", m.Name, m.State)
		}
	}
	serving, idle := 0, ""
	for _, n := range s.Nodes {
		switch why := cmp.Or(n.Obstacle, n.Problem); {
		case n.Replicas > 0 && !n.State.Works():
			return fmt.Errorf("the node %s is %s", n.Name, n.State)
		case n.Replicas > 0:
			serving++
		case why != "":
			idle = fmt.Sprintf("; %s has none: %s", n.Name, why)
		}
	}
	if serving < c.Nodes {
		return fmt.Errorf("%d of %d nodes hold replicas%s", serving, c.Nodes, idle)
	}
	return nil
}
