package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/shell"
	"example.com/catena/internal/cli/launch"
)

type rebuildCommand struct {
	Nodes     int                `required:"" env:"-" placeholder:"N" help:"How many nodes the cluster had. Each must be running with its folder, or be named below."`
	Stopped   []cluster.NodeName `env:"-" placeholder:"NODE" help:"Nodes that you know to be stopped, and that may come back with their folders."`
	Destroyed []cluster.NodeName `env:"-" placeholder:"NODE" help:"Nodes that you know to be stopped, and whose disks are gone for good."`

	clusterFlags `embed:""`
}

// reportsWithin is how long nodes that have just started may take to report.
const reportsWithin = 5 * time.Second

func (c *rebuildCommand) Validate() error {
	if c.Nodes < 1 {
		return errors.New("--nodes must be at least 1")
	}
	return nil
}

func (c *rebuildCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error {
		// If the nodes do not come, the refusal says which are missing.
		watch(ctx, operator, reportsWithin, func(s *admin.Status) bool {
			return s.Ready || s.Rebuild != nil && len(s.Rebuild.Reported)+len(c.Stopped)+len(c.Destroyed) >= c.Nodes
		})
		if err := operator.Rebuild(ctx, c.Nodes, c.Stopped, c.Destroyed); err != nil {
			return err
		}
		console.note("the membership service is rebuilt, and recovers the shards")
		s := watch(ctx, operator, c.Timeout, func(s *admin.Status) bool { return s.Ready && s.WithAccess(cluster.Surveying) == 0 })
		if s == nil {
			return errors.New("the status is not to be had; run `catena status` to see which shards have recovered")
		}
		fmt.Fprintln(console.Out, s.Summary())
		for _, shard := range s.Shards {
			if !shard.Available {
				fmt.Fprintf(console.Out, "- shard %d waits: %s\n", shard.ID, shell.Printable(shard.Problem))
			} else if shard.Whole && shard.Problem != "" {
				fmt.Fprintf(console.Out, "- shard %d has a warning: %s\n", shard.ID, shell.Printable(shard.Problem))
			}
		}
		return nil
	})
}

// watch returns the last current status, if any, once done holds or the time is up.
func watch(ctx context.Context, operator *admin.Client, limit time.Duration, done func(*admin.Status) bool) (last *admin.Status) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, _ = launch.Poll(ctx, operator, func(s *admin.Status) error {
		if s.Current {
			last = s
		}
		if !s.Current || !done(s) {
			return errors.New("not yet")
		}
		return nil
	})
	return last
}
