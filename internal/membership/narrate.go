package membership

import (
	"context"
	"log/slog"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
)

const narrateEvery = 250 * time.Millisecond

// narrate logs how the cluster changes while this member leads. It compares
// two statuses, away from the planner's goroutine, so a failed rack costs a
// line for each node and none for each chain.
func (s *service) narrate(ctx context.Context) error {
	ticker := time.NewTicker(narrateEvery)
	defer ticker.Stop()
	for was := new(admin.Status); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if leading, version := s.standing(); !leading || version == was.Version {
			continue
		}
		if now := s.describe(true); now.Current {
			logNodes(s.logger, was, now)
			logShards(s.logger, was, now)
			was = now
		}
	}
}

func logNodes(logger *slog.Logger, was, now *admin.Status) {
	before := map[cluster.NodeName]admin.Node{}
	for _, n := range was.Nodes {
		before[n.Name] = n
	}
	for _, n := range now.Nodes {
		switch old := before[n.Name]; {
		case old.State == n.State && old.PID == n.PID && old.SlowCause == n.SlowCause:
		case n.State == cluster.NodeUp:
			logger.Info("node is up", "node", n.Name, "rack", n.Rack, "address", n.Address, "pid", n.PID)
		default:
			logger.Warn("node is "+string(n.State), "node", n.Name, "rack", n.Rack, "reason", n.Problem)
		}
	}
}

func logShards(logger *slog.Logger, was, now *admin.Status) {
	changed := 0
	for i, shard := range now.Shards {
		var old admin.Shard
		if i < len(was.Shards) {
			old = was.Shards[i]
		}
		if shard.Epoch != old.Epoch || shard.Open != old.Open {
			changed++
			logger.Debug("chain changed", "shard", shard.ID, "epoch", shard.Epoch, "open", shard.Open, "members", shard.Members)
		}
		if len(shard.KeptBy) > len(old.KeptBy) {
			logger.Error("a copy has writes that its chain lacks", "shard", shard.ID, "nodes", shard.KeptBy, "reason", shard.Problem)
		}
		if shard.Sealed && !old.Sealed {
			logger.Warn("shard is sealed", "shard", shard.ID, "epoch", shard.Epoch, "reason", shard.Problem)
		} else if !shard.Sealed && old.Sealed {
			logger.Info("shard has recovered", "shard", shard.ID, "epoch", shard.Epoch)
		}
	}
	if changed == 0 {
		return
	}
	counts := []any{"changed", changed, "version", now.Version}
	for condition, shards := range now.ByCondition() {
		counts = append(counts, admin.Condition(condition).String(), len(shards))
	}
	logger.Info("chains changed", counts...)
}
