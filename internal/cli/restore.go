package cli

import (
	"context"
	"fmt"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/restore"
)

type restoreCommand struct {
	At        time.Time `env:"-" xor:"at" placeholder:"TIME" help:"From an archive, the state at this time, such as 2027-01-05T01:52:37Z (default: the latest)."`
	Follow    bool      `env:"-" xor:"at,check" help:"Keep the cluster closed and up to date with an archive, as a standby, until it is promoted."`
	CheckOnly bool      `env:"-" xor:"check" help:"Only check that the backup is complete and undamaged. This needs no cluster."`

	partitionFlags `embed:""`
	targetFlags    `embed:""`
}

func (c *restoreCommand) Run(ctx context.Context, console *Console) error {
	o, err := c.options(console)
	if err != nil {
		return err
	}
	if err := c.checkPartitions(); err != nil {
		return usage(err)
	}
	switch archive, err := format.OpenArchive(ctx, o); {
	case err != nil:
		return err
	case archive == nil && (c.Follow || !c.At.IsZero()):
		return errNoArchive(o)
	case c.Partition != nil:
		return c.restorePartition(ctx, console, o, archive)
	case archive != nil:
		return c.fromArchive(ctx, console, archive)
	case c.CheckOnly:
		return reportBackup(console, "checked", func() (*format.Manifest, error) { return control.Check(ctx, o) })
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		return reportBackup(console, "restored", func() (*format.Manifest, error) { return restore.Restore(ctx, heads, o) })
	})
}

func errNoArchive(o format.Options) error {
	return fmt.Errorf("%v is not an archive, which `catena backup --follow` makes", o.Target)
}

func (c *restoreCommand) fromArchive(ctx context.Context, console *Console, archive *format.Archive) error {
	if c.CheckOnly {
		return reportTime(console, "checked the state", func() (string, error) { return restore.CheckArchive(ctx, archive, c.At) })
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		if c.Follow {
			return restore.StandBy(ctx, heads, archive)
		}
		return reportTime(console, "restored the state", func() (string, error) { return restore.RestoreAt(ctx, heads, archive, c.At) })
	})
}
