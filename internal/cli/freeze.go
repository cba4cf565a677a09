package cli

import (
	"context"

	"example.com/catena/internal/backup/control"
)

type freezeCommand struct {
	clusterFlags `embed:""`
}

func (c *freezeCommand) Run(ctx context.Context, console *Console) error {
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		if err := heads.Freeze(ctx); err != nil {
			return err
		}
		console.confirm("froze the %d shards of cluster %s; they take no writes until `catena thaw`", heads.Shards, heads.ID)
		return nil
	})
}

type thawCommand struct {
	WithoutRestore  bool `env:"-" help:"Also open the empty shards of a cluster that was started with --await-restore. It then takes no restore."`
	TakeBack        bool `env:"-" help:"Also open a cluster in whose place a standby has been promoted. Stop that one for good first: this cluster has none of its writes."`
	WithoutArchiver bool `env:"-" help:"Also open a restarted cluster that waits for its archiver. First make sure that its standby has not been promoted."`

	clusterFlags `embed:""`
}

func (c *thawCommand) Run(ctx context.Context, console *Console) error {
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		if err := heads.Thaw(ctx, control.Thawing{WithoutRestore: c.WithoutRestore, TakeBack: c.TakeBack, WithoutArchiver: c.WithoutArchiver}); err != nil {
			return err
		}
		console.confirm("thawed the %d shards of cluster %s", heads.Shards, heads.ID)
		return nil
	})
}
