package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/namedids"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/dispatch"
)

type forgetIDsCommand struct {
	Partition string  `arg:"" help:"The partition of the IDs."`
	Prefix    *string `env:"-" xor:"which" required:"" help:"Forget the IDs that start with this."`
	All       bool    `env:"-" xor:"which" required:"" help:"Forget all the partition's named IDs."`

	clusterFlags `embed:""`
}

func (c *forgetIDsCommand) Run(ctx context.Context, console *Console) error {
	var prefix string
	if c.Prefix != nil {
		prefix = *c.Prefix
	}
	if c.Partition == "" || prefix == "" && !c.All {
		return usage(errors.New("the partition or --prefix is empty; to forget every ID of a partition, use --all"))
	}
	if err := c.mayEditIDs(ctx, release.Lowest); err != nil {
		return fmt.Errorf("no ID was forgotten: %w", err)
	}
	editor := c.newEditor(ctx)
	stop := progress.Show(console.Err, func() string { return fmt.Sprintf("forgot %d IDs", editor.Done.Load()) })
	err := editor.Finish(c.withHeads(ctx, func(heads *control.Cluster) error { return editor.Forget(heads, c.Partition, prefix) }))
	if stop(); err != nil && !editor.Began() {
		return fmt.Errorf("no ID was forgotten: %w", err)
	} else if err != nil {
		return fmt.Errorf("%w\nAt least %d IDs are forgotten. Run the command again to forget all", err, editor.Done.Load())
	}
	console.confirm("forgot %d IDs", editor.Done.Load())
	return nil
}

func (f *clusterFlags) requireLevel(ctx context.Context, feature string, needs release.Level) error {
	status, err := f.status(ctx)
	if err != nil {
		return err
	}
	return status.Level.Allows(feature, needs)
}

func (f *clusterFlags) mayEditIDs(ctx context.Context, needs release.Level) error {
	if admin, err := f.HasRole(transport.Admin); !admin {
		return cmp.Or(err, fmt.Errorf("changing named IDs needs a certificate with the role admin, which %q lacks", f.Cert))
	}
	return f.requireLevel(ctx, "importing or forgetting these named IDs", needs)
}

func (f *clusterFlags) newEditor(ctx context.Context) *namedids.Editor {
	return namedids.NewEditor(ctx, dispatch.Options{Seeds: f.addresses(), Cluster: f.ClusterID, Timeout: f.Timeout, Network: &f.Network})
}
