package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/cluster"
)

type statusCommand struct {
	JSON bool `env:"-" name:"json" help:"Print JSON."`
	All  bool `help:"List every shard, even in a large cluster."`

	clusterFlags `embed:""`
}

// mostShardsListed is the size above which only the shards with a problem are listed.
const mostShardsListed = 64

func (c *statusCommand) Run(ctx context.Context, console *Console) error {
	s, err := c.status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return console.printJSON(s)
	}
	return writeStatus(console.Out, s, c.All || len(s.Shards) <= mostShardsListed)
}

func writeStatus(out io.Writer, s *admin.Status, allShards bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(cells ...any) {
		texts := make([]string, len(cells))
		for i, cell := range cells {
			texts[i] = printable(fmt.Sprint(cell))
		}
		fmt.Fprintln(w, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
	}
	var available, whole int
	var listed []admin.Shard
	for _, shard := range s.Shards {
		if shard.Available {
			available++
		}
		if shard.Whole {
			whole++
		}
		if allShards || !shard.Whole || shard.Problem != "" {
			listed = append(listed, shard)
		}
	}
	row(fmt.Sprintf("Of %d shards, %d take writes and %d are whole, with %d replicas.", len(s.Shards), available, whole, s.Settings.Replicas))
	if s.Problem != "" {
		row("Problem: " + s.Problem)
	}

	row()
	row("MEMBERSHIP", "ADDRESS", "STATE")
	for _, m := range s.Membership {
		row(m.Name, m.Address, remark(m.State, m.Leader, "leader"), m.Problem)
	}
	row()
	row("NODE", "ADDRESS", "RACK", "PID", "REPLICAS", "STATE")
	for _, n := range s.Nodes {
		row(n.Name, n.Address, n.Rack, n.PID, n.Replicas, remark(n.State, n.Draining, "draining"), n.Problem)
	}
	if len(listed) > 0 {
		row()
		row("SHARD", "EPOCH", "CHAIN")
	}
	for _, shard := range listed {
		row(shard.ID, shard.Epoch, describeChain(&shard), shard.Problem)
	}
	return w.Flush()
}

// remark adds a note to the subject if it applies.
func remark(subject any, applies bool, note string) string {
	if applies {
		return fmt.Sprintf("%v (%s)", subject, note)
	}
	return fmt.Sprint(subject)
}

func describeChain(shard *admin.Shard) string {
	if len(shard.Members) == 0 {
		return remark("none", shard.Sealed, "sealed")
	}
	members := make([]string, len(shard.Members))
	for i, m := range shard.Members {
		role := m.State
		if m.StandIn {
			role = cluster.StandIn
		}
		members[i] = remark(m.Node, role != cluster.Full, string(role))
	}
	return strings.Join(members, " > ")
}
