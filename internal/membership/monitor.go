package membership

import (
	"cmp"
	"context"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/protocol/cluster"
)

// standing returns whether the member leads, and the version of its map.
func (s *service) standing() (leading bool, version cluster.MapVersion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state != nil {
		version = s.state.Version()
	}
	return s.term != 0 && s.group.Leads(), version
}

func (s *service) limits() (silence, stall time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.planner == nil {
		return 0, 0
	}
	return s.planner.Limits()
}

// collect describes the cluster only on the leader, so that no sum counts it twice.
func (s *service) collect(scrape monitor.Scrape) {
	leading, version := s.standing()
	scrape.Flag("membership_leader", "Whether this member leads the membership service.", leading)
	scrape.Gauge("map_version", "Version of the newest map that the process has.", float64(version))
	if !leading {
		return
	}
	status := s.describe(true, false, describeMembers(s.group.Survey(context.Background()))...)
	if !status.Current {
		return
	}
	scrape.Flag("cluster_needs_rebuild", "Whether the service orders nothing until it is rebuilt from the nodes.", status.Rebuild != nil)
	scrape.Gauge("cluster_level", "The level in force.", float64(status.Level))
	upgrade := cmp.Or(status.Upgrade, &admin.Upgrade{To: status.Level})
	scrape.Gauge("cluster_upgrade_level", "The level that an upgrade would lead to, or else the one in force.", float64(upgrade.To))
	for _, reason := range []admin.WaitReason{admin.OlderProgram, admin.Unheard, admin.Storing} {
		scrape.Gauge("cluster_upgrade_waits", "Processes that hold the upgrade up for this reason.", float64(len(upgrade.Awaited(reason))), "reason", string(reason))
	}
	for condition, shards := range status.ByCondition() {
		scrape.Gauge("cluster_shards", "Shards in this condition.", float64(len(shards)), "condition", admin.Condition(condition).String())
	}
	scrape.Gauge("cluster_crowded_shards", "Shards that have all their full copies, in fewer racks than they should.", float64(len(status.Crowded())))
	scrape.Gauge("cluster_lost_ranges", "Ranges of hashes that a forced recovery has left without a shard.", float64(len(status.LostRanges)))
	scrape.Gauge("cluster_archives_behind", "Archives that are behind, for which the shards keep changes whatever the disks' room.", float64(len(status.ArchivesBehind())))
	for _, access := range []cluster.Access{cluster.Frozen, cluster.Ceded, cluster.AwaitsRestore, cluster.Restoring} {
		scrape.Gauge("cluster_restricted_shards", "Shards that turn calls away on an operator's word.", float64(status.WithAccess(access)), "access", string(access))
	}
	silence, stall := s.limits()
	for of, limit := range map[string]time.Duration{"silence": silence, "stall": stall} {
		scrape.Gauge("cluster_failure_timeout_seconds", "How long a node may be silent, or its disk stalled, at present.", limit.Seconds(), "of", of)
	}
	kept := status.KeptCopies()
	for _, n := range status.Nodes {
		scrape.Gauge("cluster_kept_copies", "Copies that the node keeps because they have writes which their chains lack.",
			float64(len(kept[n.Name])), "node", string(n.Name))
		scrape.Flag("cluster_node_slow", "Whether the node is much slower than its peers, and for what cause.", n.SlowCause != "",
			"node", string(n.Name), "cause", n.SlowCause)
		for _, state := range []cluster.NodeState{cluster.NodeUp, cluster.NodeSlow, cluster.NodeStalled, cluster.NodeDown} {
			scrape.Flag("cluster_node_state", "Whether the service sees the node in this state.", n.State == state,
				"node", string(n.Name), "rack", n.Rack, "state", string(state))
		}
	}
	for _, m := range status.Membership {
		scrape.Flag("cluster_member_up", "Whether the member answers the leader and takes part.", m.State == admin.ServiceUp, "member", m.Address)
	}
}
