package cli

import (
	"context"
	"fmt"
	"time"

	"example.com/catena/internal/backup"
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
	switch archive, err := backup.OpenArchive(ctx, o); {
	case err != nil:
		return err
	case archive == nil && (c.Follow || !c.At.IsZero()):
		return errNoArchive(o)
	case c.Partition != nil:
		return c.restorePartition(ctx, console, o, archive)
	case archive != nil:
		return c.fromArchive(ctx, console, archive)
	case c.CheckOnly:
		return reportBackup(console, "checked", func() (*backup.Manifest, error) { return backup.Check(ctx, o) })
	}
	return c.withHeads(ctx, func(heads *backup.Cluster) error {
		return reportBackup(console, "restored", func() (*backup.Manifest, error) { return heads.Restore(ctx, o) })
	})
}

func errNoArchive(o backup.Options) error {
	return fmt.Errorf("%v is not an archive, which `catena backup --follow` makes", o.Target)
}

func (c *restoreCommand) fromArchive(ctx context.Context, console *Console, archive *backup.Archive) error {
	if c.CheckOnly {
		return reportTime(console, "checked the state", func() (string, error) { return archive.Check(ctx, c.At) })
	}
	return c.withHeads(ctx, func(heads *backup.Cluster) error {
		if c.Follow {
			return heads.StandBy(ctx, archive)
		}
		return reportTime(console, "restored the state", func() (string, error) { return heads.RestoreAt(ctx, archive, c.At) })
	})
}
