package cli

import (
	"context"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
)

type recoverCommand struct {
	Without []string `required:"" env:"-" sep:"none" placeholder:"NODE|RACK|MEMBER" help:"What to go on without: a node, a rack for all its absent nodes, or the address of a stopped member of the membership service. May be repeated."`

	clusterFlags `embed:""`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error { return operator.RecoverWithout(ctx, c.Without) })
}

type discardCommand struct {
	nodeArgs `embed:""`
	Shard    *cluster.ShardID `env:"-" placeholder:"N" help:"Discard only the copy of this shard."`
}

func (c *discardCommand) Run(ctx context.Context) error {
	return c.withAdmin(func(operator *admin.Client) error { return operator.Discard(ctx, c.Node, c.Shard) })
}
