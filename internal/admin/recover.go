package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
)

// RecoverWithout lets whatever waits for these nodes, racks or addresses of members go on
// without them. Acknowledged writes are left out if the others' folders are old copies.
func (c *Client) RecoverWithout(ctx context.Context, names []string) error {
	return c.Call(ctx, RecoverPath, Request{Without: names})
}

// Discard has a node erase the copies that it keeps under an alarm: all of them, or that of one shard.
func (c *Client) Discard(ctx context.Context, node cluster.NodeName, shard *cluster.ShardID) error {
	return c.Call(ctx, DiscardPath, Request{Node: node, Shard: shard})
}

// DiscardRows has a shard erase the rows that it keeps of ranges which it has given up. The node is any of its members.
func (c *Client) DiscardRows(ctx context.Context, node cluster.NodeName, shard cluster.ShardID) error {
	return c.Call(ctx, DiscardPath, Request{Node: node, Shard: &shard, Rows: true})
}

// KeptCopies lists, by node, the shards of which it keeps a copy or rows under an alarm.
func (s *Status) KeptCopies() map[cluster.NodeName][]cluster.ShardID {
	kept := map[cluster.NodeName][]cluster.ShardID{}
	for _, shard := range s.Shards {
		for _, node := range shard.KeptBy {
			kept[node] = append(kept[node], shard.ID)
		}
		if node := shard.RowsKeptBy; node != "" && !slices.Contains(shard.KeptBy, node) {
			kept[node] = append(kept[node], shard.ID)
		}
	}
	return kept
}

// recovery offers the one command that ends every wait for an absent node's report.
func (f *findings) recovery(s *Status) {
	awaited := map[cluster.NodeName]bool{}
	risk := "That loses nothing, unless the other nodes' folders are older copies, such as restored snapshots"
	for _, shard := range s.Shards {
		if shard.Unsure && len(shard.RecoversWithout) > 0 {
			risk = "That can lose acknowledged writes, since a shard's last chain may be among the absent nodes"
		}
		for _, node := range shard.RecoversWithout {
			awaited[node] = true
		}
	}
	if len(awaited) == 0 {
		return
	}
	var without []string
	for _, r := range s.Racks() {
		var names []string
		for _, n := range r.Nodes {
			if awaited[n.Name] {
				names = append(names, string(n.Name))
			}
		}
		// A name that a node has means that node.
		taken := slices.ContainsFunc(s.Nodes, func(n Node) bool { return string(n.Name) == r.Name })
		if len(names) > 1 && r.Down == len(r.Nodes) && r.Name != "" && !taken {
			names = []string{r.Name}
		}
		without = append(without, names...)
	}
	f.add("if those nodes cannot be started soon, the shards can go on without them. " + risk + ": " + RecoverCommand(without))
}

// RecoverCommand returns the command line that goes on without these nodes, racks or members.
func RecoverCommand(without []string) string {
	args := []string{"recover"}
	for _, name := range without {
		args = append(args, "--without", name)
	}
	return Command(args...)
}

func (f *findings) keptCopies(s *Status) {
	for _, node := range slices.SortedFunc(maps.Keys(s.KeptCopies()), CompareNames) {
		var missing, unknown []cluster.ShardID
		for _, shard := range s.Shards {
			if slices.Contains(shard.TooOld, node) {
				unknown = append(unknown, shard.ID)
			} else if slices.Contains(shard.KeptBy, node) {
				missing = append(missing, shard.ID)
			}
		}
		var facts []string
		if len(missing) > 0 {
			facts = append(facts, fmt.Sprintf("has writes that are missing from %s, and may have been acknowledged", shardsPhrase(missing)))
		}
		if len(unknown) > 0 {
			facts = append(facts, fmt.Sprintf("has a folder that is too old to compare with %s, so it is not known whether a recovery left any of its writes out", shardsPhrase(unknown)))
		}
		if len(facts) > 0 {
			f.add(fmt.Sprintf("node %s %s. Save its folder if they matter, and then run: %s", node, strings.Join(facts, ". It also "), Command("discard", string(node))))
		}
	}
	for _, shard := range s.Shards {
		if node := shard.RowsKeptBy; node != "" {
			f.add(fmt.Sprintf("shard %d keeps the rows of a range that it has given up, and their writes may have been acknowledged. Save the folder of node %s if they matter, and then run: %s",
				shard.ID, node, Command("discard", string(node), "--shard", fmt.Sprint(shard.ID), "--rows")))
		}
	}
}

func shardsPhrase(ids []cluster.ShardID) string {
	if len(ids) == 1 {
		return "shard " + Some(ids)
	}
	return "shards " + Some(ids)
}
