package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/restore"
)

type promoteCommand struct {
	Target         string `arg:"" optional:"" path:"or-store" help:"The archive's folder, or s3://BUCKET/PREFIX."`
	WithoutArchive bool   `env:"-" help:"Open the standby with what it has, since the archive is lost. Needs --accept-loss."`
	AcceptLoss     bool   `env:"-" help:"Open it although it may lack the old cluster's last writes, as when that is gone. Make sure first that it takes no more."`
	StopShort      bool   `env:"-" help:"Open it with what it has if it cannot replay the rest of the archive, as when that is damaged. Needs --accept-loss."`
	transferFlags  `embed:""`
}

func (c *promoteCommand) Run(ctx context.Context, console *Console) error {
	if c.WithoutArchive != (c.Target == "") {
		return usage(errors.New("promote needs either the archive or --without-archive"))
	}
	consent := restore.Consent{AcceptLoss: c.AcceptLoss, StopShort: c.StopShort}
	o, archive, err := c.open(ctx, console)
	if err != nil {
		return err
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		return reportTime(console, "promoted the standby, with the state", func() (string, error) {
			if c.WithoutArchive {
				return restore.PromoteWithoutArchive(ctx, heads, o, consent)
			}
			return restore.Promote(ctx, heads, archive, consent)
		})
	})
}

func (c *promoteCommand) open(ctx context.Context, console *Console) (o format.Options, archive *format.Archive, err error) {
	if c.WithoutArchive {
		o, err = c.options(console)
		return o, nil, err
	}
	if o, err = c.optionsFor(c.Target, console); err != nil {
		return o, nil, err
	}
	if archive, err = format.OpenArchive(ctx, o); archive == nil {
		err = fmt.Errorf("%w\nIf the archive is lost, `catena promote --without-archive --accept-loss` opens the standby with what it has", cmp.Or(err, errNoArchive(o)))
	}
	return o, archive, err
}
