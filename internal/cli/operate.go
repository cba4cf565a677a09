package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/shell"
)

// nodeArgs name a node of a cluster.
type nodeArgs struct {
	Node cluster.NodeName `arg:"" help:"The node's name."`

	clusterFlags `embed:""`
}

type drainCommand struct {
	nodeArgs `embed:""`
	NoWait   bool `env:"-" help:"Return at once, instead of when no shard needs the node."`
}

func (c *drainCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error {
		if err := operator.Drain(ctx, c.Node); err != nil || c.NoWait {
			return err
		}
		for shown := ""; ; {
			progress, done, err := c.progress(ctx, operator)
			if done {
				return err
			}
			if progress != shown {
				shown = progress
				console.note("%s", progress)
			}
			if !sleep.For(ctx, 250*time.Millisecond) {
				return fmt.Errorf("stopped waiting; %s keeps draining", c.Node)
			}
		}
	})
}

func (c *drainCommand) progress(ctx context.Context, operator *admin.Client) (progress string, done bool, _ error) {
	s, err := operator.Status(ctx)
	if err != nil {
		return err.Error(), false, nil
	}
	return drainProgress(s, c.Node)
}

// drainProgress says what the drain of a node waits for, or how it has ended.
func drainProgress(s *admin.Status, name cluster.NodeName) (progress string, done bool, _ error) {
	if !s.Current || s.Rebuild != nil || len(s.Nodes) == 0 {
		return shell.Printable(s.Problem), false, nil
	}
	i := slices.IndexFunc(s.Nodes, func(n admin.Node) bool { return n.Name == name })
	if i < 0 {
		// It has been removed, which the service allows only once no shard needs it.
		return "", true, nil
	}
	n := &s.Nodes[i]
	left := max(n.Replicas, n.NeededBy)
	switch {
	case !n.Draining:
		return "", true, fmt.Errorf("%s was undrained meanwhile", name)
	case left == 0:
		return "", true, nil
	}
	progress = fmt.Sprintf("shards that still need %s: %d", name, left)
	if n.Obstacle != "" {
		progress += "; " + shell.Printable(n.Obstacle)
	}
	return progress, false, nil
}

type undrainCommand struct {
	nodeArgs `embed:""`
}

func (c *undrainCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error { return operator.Undrain(ctx, c.Node) })
}

type removeCommand struct {
	nodeArgs `embed:""`
}

func (c *removeCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error { return operator.Remove(ctx, c.Node) })
}

type destroyedCommand struct {
	nodeArgs `embed:""`
}

func (c *destroyedCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error { return operator.DeclareDestroyed(ctx, c.Node) })
}

type replaceMemberCommand struct {
	Old string `arg:"" help:"Address of the member that is gone for good."`
	New string `arg:"" help:"Address of the new member, already running with an empty folder."`

	clusterFlags `embed:""`
}

func (c *replaceMemberCommand) Run(ctx context.Context, console *Console) error {
	console.note("asking the members to replace %s with %s", c.Old, c.New)
	return c.withAdmin(func(operator *admin.Client) error { return operator.ReplaceMember(ctx, c.Old, c.New) })
}
