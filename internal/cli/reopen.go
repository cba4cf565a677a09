package cli

import (
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/partition"
	"example.com/catena/internal/storage/store/record"
)

type reopenCommand struct {
	Partition *string `arg:"" optional:"" help:"The partition to open (default: only list the closed ones)."`
	Empty     bool    `env:"-" help:"If the restore has begun to replace the partition's keys, delete them all and open it empty. Other partitions keep their parts of its commits."`

	clusterFlags `embed:""`
}

var closedStates = map[record.Content]string{
	record.Intact:     "is unchanged; `catena reopen` with its name opens it",
	record.PartOfCopy: "has a part of a copy; `catena reopen` with its name deletes that, and opens it",
	record.Torn:       "may have lost keys to its restore; run that again, or open it with no keys by `catena reopen --empty` with its name",
}

func (c *reopenCommand) Run(ctx context.Context, console *Console) error {
	if c.Partition == nil && c.Empty {
		return usage(errors.New("--empty needs a partition"))
	} else if c.Partition == nil {
		return c.withHeads(ctx, func(heads *control.Cluster) error { return listClosed(ctx, console, heads) })
	} else if err := checkPartitionName(*c.Partition); err != nil {
		return usage(err)
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		switch lock, err := partition.Reopen(ctx, heads, *c.Partition, c.Empty); {
		case err != nil:
			return err
		case lock == nil:
			console.confirm("the partition %q is open", *c.Partition)
		case lock.Content == record.Intact:
			console.confirm("opened %q as it was", *c.Partition)
		default:
			console.confirm("opened %q with no keys", *c.Partition)
		}
		return nil
	})
}

func listClosed(ctx context.Context, console *Console, heads *control.Cluster) error {
	closed, err := partition.ClosedPartitions(ctx, heads)
	if err == nil && len(closed) == 0 {
		console.note("no partition is closed")
	}
	for _, c := range closed {
		_, failed := fmt.Fprintf(console.Out, "%q %s\n", c.Partition, closedStates[c.Content])
		err = errors.Join(err, failed)
	}
	return err
}
