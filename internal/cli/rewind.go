package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/partition"
	"example.com/catena/internal/gateway"
)

// partitionFlags are those of the restore of one partition.
type partitionFlags struct {
	Partition    *string `env:"-" help:"Replace only this partition, in the running cluster whose archive this is. It prints the transactions that are undone."`
	As           *string `env:"-" placeholder:"PARTITION" help:"With --partition, leave it alone, and copy its keys into this empty one."`
	Relist       bool    `env:"-" help:"With --partition, also print the transactions that an earlier restore has undone and printed."`
	SplitCommits bool    `env:"-" help:"With --partition, also undo its parts of commits over several partitions. The others keep theirs, so goods may be doubled or lost."`
}

func (c *restoreCommand) checkPartitions() error {
	if c.Partition != nil && c.Follow {
		return errors.New("--follow and --partition can't be used together")
	} else if c.Partition == nil && c.As != nil {
		return errors.New("--as needs --partition")
	} else if c.Relist && (c.Partition == nil || c.As != nil) {
		return errors.New("--relist needs --partition, and no --as")
	} else if c.SplitCommits && (c.Partition == nil || c.As != nil && *c.As != *c.Partition) {
		return errors.New("--split-commits needs --partition, and no --as with another name")
	}
	for _, name := range []*string{c.Partition, c.As} {
		if name == nil {
			continue
		}
		if err := checkPartitionName(*name); err != nil {
			return err
		}
	}
	return nil
}

// undoneList prints and counts.
type undoneList struct {
	partition       string
	out             *bufio.Writer
	all, again, cut int
}

func (l *undoneList) Add(u *partition.Undone) error {
	if l.all++; u.MayRunAgain() {
		l.again++
	} else if len(u.Partitions) > 0 {
		l.cut++
	}
	line, err := gateway.Marshal(gateway.Transaction(undoneIn(l.partition, u)))
	if err == nil {
		_, err = l.out.Write(line)
	}
	return err
}

func (l *undoneList) Close() error { return l.out.Flush() }

func (c *restoreCommand) restorePartition(ctx context.Context, console *Console, o format.Options, archive *format.Archive) error {
	began, undone := time.Now(), &undoneList{partition: *c.Partition, out: bufio.NewWriter(console.Out)}
	goal := partition.Rewind{Partition: *c.Partition, At: c.At, Undone: undone, Relist: c.Relist, SplitCommits: c.SplitCommits}
	if c.As != nil {
		goal.As = *c.As
	} else if c.At.IsZero() {
		return usage(errors.New("--partition needs --at, or --as"))
	}
	if c.CheckOnly {
		return reportTime(console, "checked the partition", func() (string, error) { return partition.CheckPartition(ctx, o, archive, goal) })
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		at, err := partition.RestorePartition(ctx, heads, o, archive, goal)
		took := time.Since(began).Round(time.Millisecond)
		switch {
		case err != nil && at != "":
			// The cause is not wrapped, or a broken pipe would pass for that of a command which changes nothing.
			return fmt.Errorf("the partition is restored, but %s", err.Error())
		case err != nil:
			return err
		case c.As != nil:
			console.confirm("copied %q as of %s to %q in %v", goal.Partition, at, goal.As, took)
		default:
			console.note("restored %q as of %s in %v, and undid %d transactions: %d have named IDs that may run again, and %d keep their parts in other partitions",
				goal.Partition, at, took, undone.all, undone.again, undone.cut)
		}
		return nil
	})
}

// undoneIn gives it the form of the feed, with no changes.
func undoneIn(partition string, u *partition.Undone) *catena.Transaction {
	t := &catena.Transaction{Partition: partition, Version: catena.Version(u.Version), Time: u.Time, ID: catena.NamedID(string(u.ID))}
	if !u.Named {
		t.ID = catena.ExpiringID([16]byte(u.ID))
	}
	for _, other := range u.Partitions {
		t.Partitions = append(t.Partitions, string(other))
	}
	return t
}
