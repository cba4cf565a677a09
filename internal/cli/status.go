package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/shell"
)

type statusCommand struct {
	JSON bool `env:"-" name:"json" help:"Print JSON."`
	All  bool `env:"-" help:"List every node and shard, even in a large cluster."`

	clusterFlags `embed:""`
}

// A table with more than mostListed rows shows only those with a problem, and
// only mostTroubled of them, so that the findings above it stay on the screen.
const (
	mostListed   = 24
	mostTroubled = 8
)

func (c *statusCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error {
		s, err := operator.Status(ctx)
		if err != nil {
			return err
		}
		overview := &admin.Overview{Status: s}
		if !s.Current || !c.JSON {
			overview = askNodes(ctx, operator, s)
		}
		if c.JSON {
			return console.printJSON(overview.Status)
		}
		return writeStatus(console.Out, overview, c.All)
	})
}

// askNodes adds what only the nodes know. Without that, the status is still worth printing.
func askNodes(ctx context.Context, operator *admin.Client, s *admin.Status) *admin.Overview {
	asked, err := operator.Overview(ctx)
	if err != nil {
		if !s.Current {
			s.Problem += ". The nodes could not be asked either, so some that are listed as up may be dead"
		}
		return &admin.Overview{Status: s}
	}
	if s.Current {
		return &admin.Overview{Status: s, Activity: asked.Activity}
	}
	return asked
}

type statusWriter struct {
	*tabwriter.Writer
	*admin.Overview
	all bool
}

func writeStatus(out io.Writer, o *admin.Overview, all bool) error {
	w := statusWriter{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), o, all}
	w.row(o.Status.Summary())
	for _, finding := range o.Findings() {
		w.row("- " + finding)
	}
	if o.Status.Cluster != "" {
		w.row("Cluster ID: " + o.Status.Cluster)
		w.row("Level: " + o.Status.LevelSummary())
	}
	if releases := o.Status.Releases(); len(releases) > 0 {
		w.row("Releases: " + strings.Join(releases, ", "))
	}
	w.row()
	w.row("MEMBERSHIP", "ADDRESS", "RELEASE", "STATE")
	for _, m := range o.Status.Membership {
		w.row(m.Name, m.Address, cmp.Or(m.Release, "-"), remark(m.State, m.Leader, "leader"))
	}
	w.nodes()
	w.space()
	w.shards()
	return w.Flush()
}

func (w statusWriter) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if text := fmt.Sprint(cell); text != "" {
			texts[i] = shell.Printable(text)
		}
	}
	fmt.Fprintln(w, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// table writes every item, or in a large cluster the first of the troubled ones.
func table[T any](w statusWriter, every, troubled []T, cells func(T) []any, heading ...any) {
	more := 0
	if !w.all && len(every) > mostListed {
		every, more = troubled[:min(len(troubled), mostTroubled)], len(troubled)-mostTroubled
	}
	if len(every) > 0 {
		w.row()
		w.row(heading...)
	}
	for _, item := range every {
		w.row(cells(item)...)
	}
	if more > 0 {
		w.row(fmt.Sprintf("and %d more with a problem; --all lists them", more))
	}
}

func (w statusWriter) nodes() {
	racks := w.Status.Racks()
	var nodes []*admin.Node
	for _, r := range racks {
		nodes = append(nodes, r.Nodes...)
	}
	if len(nodes) > mostListed {
		table(w, racks, slices.DeleteFunc(slices.Clone(racks), func(r admin.Rack) bool { return r.Down == 0 }),
			func(r admin.Rack) []any { return []any{r.Name, len(r.Nodes), r.Down} }, "RACK", "NODES", "DOWN")
	}
	slices.SortFunc(nodes, func(a, b *admin.Node) int { return admin.CompareNames(a.Name, b.Name) })
	troubled := slices.DeleteFunc(slices.Clone(nodes), func(n *admin.Node) bool { return n.State == cluster.NodeUp && n.Problem+n.Obstacle == "" })
	table(w, nodes, troubled, func(n *admin.Node) []any {
		// Zero means unknown here, and the whole process group to kill.
		var pid any = "-"
		if n.PID != 0 {
			pid = n.PID
		}
		return []any{n.Name, n.Address, n.Rack, pid, n.Replicas, n.Disk, cmp.Or(n.Release, "-"), remark(n.State, n.Draining, "draining"), cmp.Or(n.Obstacle, n.Problem)}
	}, "NODE", "ADDRESS", "RACK", "PID", "REPLICAS", "DISK", "RELEASE", "STATE")
}

// space names what holds the space on the disks, the fullest first.
func (w statusWriter) space() {
	var rows [][]any
	for _, n := range w.Status.ByRoom() {
		for _, h := range w.Holdings(n, w.all) {
			rows = append(rows, []any{n.Name, h.Size(), h.Holder})
		}
	}
	table(w, rows, rows, func(row []any) []any { return row }, "NODE", "SPACE", "HELD BY")
}

func (w statusWriter) shards() {
	shards := make([]*admin.Shard, len(w.Status.Shards))
	for i := range shards {
		shards[i] = &w.Status.Shards[i]
	}
	table(w, shards, w.Status.Troubled(), func(s *admin.Shard) []any {
		return []any{s.ID, s.Epoch, w.chain(s), s.Problem}
	}, "SHARD", "EPOCH", "CHAIN")
}

// remark adds a note to the subject if it applies.
func remark(subject any, applies bool, note string) string {
	if applies {
		return fmt.Sprintf("%v (%s)", subject, note)
	}
	return fmt.Sprint(subject)
}

func (w statusWriter) chain(shard *admin.Shard) string {
	if len(shard.Members) == 0 {
		return remark("none", shard.Sealed, "sealed")
	}
	members := make([]string, len(shard.Members))
	for i, m := range shard.Members {
		note := string(m.Role())
		if m.Role() == cluster.Joiner {
			note += ", " + w.Replica(m.Node, shard.ID).Progress()
		}
		members[i] = remark(m.Node, m.Role() != cluster.Full, note)
	}
	return strings.Join(members, " > ")
}
