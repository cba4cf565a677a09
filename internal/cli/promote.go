package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/backup"
)

type promoteCommand struct {
	Target         string `arg:"" optional:"" path:"or-store" help:"The archive's folder, or s3://BUCKET/PREFIX."`
	WithoutArchive bool   `env:"-" help:"Open the standby with what it has, since the archive is lost. Needs --accept-loss."`
	AcceptLoss     bool   `env:"-" help:"Open it although it may lack the old cluster's last writes, as when that is gone. Make sure first that it takes no more."`
	transferFlags  `embed:""`
}

func (c *promoteCommand) Run(ctx context.Context, console *Console) error {
	if c.WithoutArchive != (c.Target == "") {
		return usage(errors.New("promote needs either the archive or --without-archive"))
	}
	o, archive, err := c.open(ctx, console)
	if err != nil {
		return err
	}
	return c.withHeads(ctx, func(heads *backup.Cluster) error {
		return reportTime(console, "promoted the standby, with the state", func() (string, error) {
			if c.WithoutArchive {
				return heads.PromoteWithoutArchive(ctx, o, c.AcceptLoss)
			}
			return heads.Promote(ctx, archive, c.AcceptLoss)
		})
	})
}

func (c *promoteCommand) open(ctx context.Context, console *Console) (o backup.Options, archive *backup.Archive, err error) {
	if c.WithoutArchive {
		o, err = c.options(console)
		return o, nil, err
	}
	if o, err = c.optionsFor(c.Target, console); err != nil {
		return o, nil, err
	}
	if archive, err = backup.OpenArchive(ctx, o); archive == nil {
		err = fmt.Errorf("%w\nIf the archive is lost, `catena promote --without-archive --accept-loss` opens the standby with what it has", cmp.Or(err, errNoArchive(o)))
	}
	return o, archive, err
}
