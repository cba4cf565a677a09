package membership

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
)

const (
	narrateEvery = 250 * time.Millisecond
	// A chain that has taken no writes for longRepair gets a line, for at most maxLongRepairs chains at a time.
	longRepair     = time.Second
	maxLongRepairs = 8
)

// narrator logs how the cluster changes. It keeps a map of its own, and takes only the news under the
// service's mutex: a whole status would hold the planner up for a large part of a repair.
// A failed rack costs a line for each node and none for each chain.
type narrator struct {
	logger *slog.Logger
	chart  *cluster.Map
	nodes  map[cluster.NodeName]plan.NodeInfo
	// kept counts each shard's copies under an alarm.
	kept   map[cluster.ShardID]int
	outage group.Outage
}

// bulletin is what a narrator has not told yet.
type bulletin struct {
	delta *cluster.Delta
	// nodes has those in delta, and the slow ones, whose cause may have changed.
	nodes []plan.NodeInfo
	// grave has the shards in delta that are sealed or have an alarm.
	grave map[cluster.ShardID]plan.Explanation
	long  []plan.Stoppage
}

// narrate logs while this member leads.
func (s *service) narrate(ctx context.Context) error {
	ticker := time.NewTicker(narrateEvery)
	defer ticker.Stop()
	n := narrator{logger: s.logger, nodes: map[cluster.NodeName]plan.NodeInfo{}, kept: map[cluster.ShardID]int{}}
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		outage := s.group.LastOutage()
		if b, ledSince := s.bulletinFor(&n); b != nil {
			if n.tell(b); outage != n.outage && outage.Start.After(ledSince) {
				n.logger.Warn("no quorum answered the leader", "for", outage.End.Sub(outage.Start).Round(time.Millisecond))
			}
		}
		n.outage = outage
	}
}

// bulletinFor returns nil unless this member leads.
func (s *service) bulletinFor(n *narrator) (_ *bulletin, ledSince time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.planner == nil {
		return nil, ledSince
	}
	var since cluster.MapVersion
	if n.chart != nil {
		since = n.chart.Version
	}
	b := &bulletin{delta: s.state.Delta(since), grave: map[cluster.ShardID]plan.Explanation{}, long: s.planner.Status.Stoppages(longRepair, maxLongRepairs)}
	for _, node := range b.delta.Nodes {
		b.nodes = s.planner.Status.AppendNode(b.nodes, node.Name)
	}
	for name, node := range n.nodes {
		if node.State == cluster.NodeSlow && b.delta.Version != since {
			b.nodes = s.planner.Status.AppendNode(b.nodes, name)
		}
	}
	for _, c := range b.delta.Shards {
		if r := s.state.Shard(c.Shard); c.Recovery != nil || len(r.Alarms)+len(r.Aside) > 0 {
			b.grave[c.Shard] = s.planner.Status.Explain(c.Shard)
		}
	}
	return b, s.ledSince
}

func (n *narrator) tell(b *bulletin) {
	for _, node := range b.nodes {
		n.tellOfNode(&node)
	}
	changed := 0
	for _, c := range b.delta.Shards {
		if n.tellOfShard(c, b.grave[c.Shard]) {
			changed++
		}
	}
	if n.chart = n.chart.With(b.delta); changed > 0 {
		n.tellCounts(changed)
	}
	for _, s := range b.long {
		n.logger.Warn("a chain is slow to open", "shard", s.Shard, "for", s.For.Round(time.Millisecond), "reason", s.Problem, "not_taken_by", s.NotTakenBy)
	}
}

func (n *narrator) tellOfNode(now *plan.NodeInfo) {
	switch old := n.nodes[now.Name]; {
	case old.State == now.State && old.PID == now.PID && old.SlowCause == now.SlowCause:
	case now.State == cluster.NodeUp:
		n.logger.Info("node is up", "node", now.Name, "rack", now.Rack, "address", now.Address, "pid", now.PID)
	default:
		n.logger.Warn("node is "+string(now.State), "node", now.Name, "rack", now.Rack, "reason", now.Why)
	}
	n.nodes[now.Name] = *now
}

// tellOfShard reports whether the chain has changed.
func (n *narrator) tellOfShard(now *cluster.Config, e plan.Explanation) (changed bool) {
	old := new(cluster.Config)
	if n.chart != nil && int(now.Shard) < len(n.chart.Shards) {
		old = n.chart.Shards[now.Shard]
	}
	if changed = now.Epoch != old.Epoch || now.Open != old.Open; changed {
		n.logger.Debug("chain changed", "shard", now.Shard, "epoch", now.Epoch, "open", now.Open, "members", now.Members)
	}
	kept := e.KeptBy
	if e.RowsKeptBy != "" {
		kept = append(slices.Clip(kept), e.RowsKeptBy)
	}
	if len(kept) > n.kept[now.Shard] {
		n.logger.Error("a copy has writes that its chain lacks", "shard", now.Shard, "nodes", kept, "reason", e.Problem)
	}
	n.kept[now.Shard] = len(kept)
	if now.Recovery != nil && old.Recovery == nil {
		n.logger.Warn("shard is sealed", "shard", now.Shard, "epoch", now.Epoch, "reason", e.Problem)
	} else if now.Recovery == nil && old.Recovery != nil {
		n.logger.Info("shard has recovered", "shard", now.Shard, "epoch", now.Epoch)
	}
	return changed
}

func (n *narrator) tellCounts(changed int) {
	m, whole, unavailable := n.chart, 0, 0
	isDown := func(member cluster.Member) bool { return m.Nodes[member.Node].State == cluster.NodeDown }
	for _, c := range m.Shards {
		if !c.Open || slices.ContainsFunc(c.Members, isDown) {
			unavailable++
		} else if c.Whole(m.Settings.Replicas) {
			whole++
		}
	}
	n.logger.Info("chains changed", "changed", changed, "version", m.Version, "whole", whole, "degraded", len(m.Shards)-whole-unavailable, "unavailable", unavailable)
}
