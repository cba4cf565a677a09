package cli

import (
	"context"
	"fmt"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/cluster"
	"example.com/catena/internal/launch"
)

type waitCommand struct {
	Nodes int           `env:"-" placeholder:"N" help:"Also wait until this many nodes are up and hold replicas."`
	For   time.Duration `env:"-" default:"10m" help:"Give up after this long."`

	clusterFlags `embed:""`
}

// progressEvery is how often a wait says what it waits for.
const progressEvery = 5 * time.Second

func (c *waitCommand) Run(ctx context.Context, console *Console) error {
	if err := c.withAdmin(func(*admin.Client) error { return nil }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	for {
		round, cancel := context.WithTimeout(ctx, progressEvery)
		_, err := launch.Await(round, &c.Network, c.addresses(), c.settled)
		cancel()
		if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("gave up waiting: %w", err)
		}
		console.note("waiting: %v", err)
	}
}

// settled returns nil when any one process can be stopped safely.
func (c *waitCommand) settled(s *admin.Status) error {
	if err := launch.Whole(s, nil); err != nil {
		return err
	}
	for _, m := range s.Membership {
		if m.State != admin.ServiceUp {
			return fmt.Errorf("the member %s is %s", m.Name, m.State)
		}
	}
	serving := 0
	for _, n := range s.Nodes {
		switch {
		case n.Replicas > 0 && n.State != cluster.NodeUp:
			return fmt.Errorf("the node %s is %s", n.Name, n.State)
		case n.Replicas > 0:
			serving++
		}
	}
	if serving < c.Nodes {
		return fmt.Errorf("%d of %d nodes hold replicas", serving, c.Nodes)
	}
	return nil
}
