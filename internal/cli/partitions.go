package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/text/shell"
)

type partitionsCommand struct {
	Names   []string `arg:"" optional:"" env:"-" name:"partition" sep:"none" help:"Only these partitions."`
	Largest bool     `env:"-" help:"Put the largest first, instead of the hottest."`
	Limit   int      `env:"-" default:"100" placeholder:"N" help:"List at most so many (default ${default})."`
	JSON    bool     `env:"-" name:"json" help:"Print JSON."`

	clusterFlags `embed:""`
}

// partitionLine has NameBytes in place of Name if it is not UTF-8, as an export does.
type partitionLine struct {
	Name      string          `json:"partition,omitempty"`
	NameBytes []byte          `json:"partition_bytes,omitempty"`
	Shard     cluster.ShardID `json:"shard"`
	Bytes     int64           `json:"bytes"`
	Estimated bool            `json:"bytes_estimated"`
	Calls     float64         `json:"calls_per_s"`
}

func (c *partitionsCommand) Run(ctx context.Context, console *Console) error {
	if c.Limit < 1 || max(c.Limit, len(c.Names)) > partitions.MostListed {
		return usage(fmt.Errorf("a list can have 1 to %d partitions", partitions.MostListed))
	}
	q := partitions.Query{Most: c.Limit, Largest: c.Largest}
	for _, name := range c.Names {
		if err := checkPartitionName(name); err != nil {
			return usage(err)
		}
		q.Named = append(q.Named, []byte(name))
	}
	return c.withAdmin(func(operator *admin.Client) error {
		status, err := operator.Status(ctx)
		if err != nil {
			return err
		}
		if len(status.Shards) == 0 {
			return errors.New("the cluster has no shards yet")
		}
		list, err := partitions.Cluster{Status: status, Operator: operator}.List(ctx, q)
		if c.JSON {
			return cmp.Or(err, console.printJSON(partitionLines(list)))
		}
		return cmp.Or(err, writePartitions(console, list))
	})
}

func partitionLines(list []partitions.Partition) []partitionLine {
	lines := make([]partitionLine, len(list))
	for i, p := range list {
		lines[i] = partitionLine{string(p.Partition), nil, p.Shard, p.Bytes, p.Estimated, p.Calls}
		if !utf8.Valid(p.Partition) {
			lines[i].Name, lines[i].NameBytes = "", p.Partition
		}
	}
	return lines
}

func writePartitions(console *Console, list []partitions.Partition) error {
	w := tabwriter.NewWriter(console.Out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "PARTITION\tSHARD\tSIZE\tCALLS/S")
	for _, p := range list {
		size := humanize.IBytes(uint64(p.Bytes))
		if p.Estimated {
			size = "about " + size
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", shell.Printable(string(p.Partition)), p.Shard, size, humanize.Comma(int64(math.Ceil(p.Calls))))
	}
	return w.Flush()
}

func checkPartitionName(name string) error {
	if name == "" || len(name) > wire.MaxPartition {
		return fmt.Errorf("a partition's name has 1 to %d bytes", wire.MaxPartition)
	}
	return nil
}
