package cli

import (
	"context"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/launch"
	"example.com/catena/internal/membership"
	"example.com/catena/internal/node"
)

type upCommand struct {
	launch.Options `embed:""`
}

func (c *upCommand) Validate(command *kong.Context) error {
	return refuseZero(command, "nodes", "shards", "replicas", "min-copies", "racks", "id-window", "port")
}

func (c *upCommand) Run(ctx context.Context, console *Console) error {
	c.DefaultMemory, c.LeastMemory = node.DefaultMemory(), node.MinMemory
	return launch.Up(ctx, c.Options, console.Out)
}

type nodeCommand struct {
	node.Options `embed:""`
}

func (c *nodeCommand) Run(ctx context.Context) error { return node.Run(ctx, c.Options) }

type membershipCommand struct {
	membership.Options `embed:""`
}

func (c *membershipCommand) Run(ctx context.Context) error { return membership.Run(ctx, c.Options) }
