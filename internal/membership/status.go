package membership

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
)

// leaderStatusTimeout leaves time to answer from this member's own state.
const leaderStatusTimeout = 1200 * time.Millisecond

// Status returns the leader's status, or else what this member last knew.
func (s *service) Status(ctx context.Context) *admin.Status {
	members := s.group.Survey(ctx)
	if leader := s.otherLeader(members); leader != nil {
		defer leader.Close()
		ctx, cancel := context.WithTimeout(ctx, leaderStatusTimeout)
		defer cancel()
		if status, err := leader.Status(ctx); err == nil {
			return status
		}
	}
	status := s.describe(slices.ContainsFunc(members, func(m group.Sighting) bool {
		return m.Leading && m.Address == s.options.Advertise
	}), true, describeMembers(members)...)
	status.Problem = strings.Join(status.Findings(), ". ")
	return status
}

func describeMembers(members []group.Sighting) (described []admin.ServiceMember) {
	for _, m := range members {
		member := admin.ServiceMember{
			Name: cmp.Or(m.Name, m.Address), Address: m.Address, PID: m.PID, Dir: m.Dir, Release: m.Release, Leader: m.Leading, State: admin.ServiceUp,
		}
		switch {
		case m.Incompatible != "":
			member.State, member.Problem, member.Release = admin.ServiceIncompatible, m.Incompatible, ""
		case !m.Reached:
			member.State = admin.ServiceDown
		case m.Waiting != "":
			member.State, member.Problem = admin.ServiceWaiting, m.Waiting
		}
		if m.Reached {
			member.Knows, member.Level, member.Misses = m.Knows, m.Pinned, m.Misses
		}
		described = append(described, member)
	}
	return described
}

// describe gives the planner's explanations only if the others agree that this member leads.
// tryStops adds what the next stop would do, which may have links checked.
func (s *service) describe(leading, tryStops bool, members ...admin.ServiceMember) *admin.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == nil {
		status := admin.Describe(nil)
		status.Membership = members
		return status
	}
	all := s.state.Delta(0)
	status := admin.Describe((*cluster.Map)(nil).With(all))
	status.Current, status.Removed, status.Membership = leading && s.planner != nil, all.Removed, members
	status.Standbys = s.state.Standbys()
	planner := s.planner
	if !status.Current {
		planner = plan.NewPlanner(s.state, s.options.Planning(), s.now())
	}
	details := map[cluster.NodeName]plan.NodeInfo{}
	for _, n := range planner.Status.Nodes() {
		details[n.Name] = n
	}
	for i := range status.Nodes {
		n := &status.Nodes[i]
		d := details[n.Name]
		n.PID, n.Dir, n.Release, n.Draining = d.PID, d.Dir, d.Release, d.Draining
		if status.Current {
			n.SlowCause, n.Obstacle, n.NeededBy = d.SlowCause, d.Obstacle, d.NeededBy
			n.Knows, n.Level = d.Knows, d.Level
			n.Problem, n.Disk = d.Why, admin.DescribeDisk(&d.Disk)
		}
	}
	if !status.Current {
		return status
	}
	if need := planner.Rebuilder.NeedsRebuild(); need != nil {
		status.Rebuild = &admin.RebuildNeed{Reason: need.Reason, Reported: need.Reported, Absent: need.Absent, Closed: need.Closed}
		status.Cluster, status.Nodes, status.Shards = s.clusterIDLocked(), []admin.Node{}, []admin.Shard{}
		return status
	}
	status.Upgrade = describeUpgrade(planner, all.Levels, status)
	status.LostRanges, status.NoneToSpare = planner.Status.LostRanges(), planner.Status.NoneToSpare()
	status.AwaitedArchives = planner.Status.AwaitedArchives()
	status.Ready, status.Whole = true, len(status.LostRanges) == 0
	for i := range status.Shards {
		shard := &status.Shards[i]
		e := planner.Status.Explain(shard.ID)
		shard.Available, shard.Whole, shard.Problem, shard.WaitsFor = e.Available, e.Whole, e.Problem, e.WaitsFor
		shard.RecoversWithout, shard.Unsure, shard.KeptBy, shard.TooOld = e.RecoversWithout, e.Unsure, e.KeptBy, e.TooOld
		shard.Lapsed, shard.RowsKeptBy = e.Lapsed, e.RowsKeptBy
		shard.Access, shard.Benched = planner.Status.Access(shard.ID), planner.Status.Benched(shard.ID)
		if e.Available && tryStops {
			risk := planner.Status.StopRisk(shard.ID)
			shard.StopRisk, shard.StopCloses = risk.Problem, risk.Closes
		}
		shard.Archive, shard.Backlog = planner.Status.Backlog(shard.ID)
		shard.Unchecked = planner.Status.Unchecked(shard.ID)
		shard.Crowded, shard.OneRack, shard.NeedsRack = e.Crowded, e.OneRack, e.NeedsRack
		status.Ready, status.Whole = status.Ready && e.Available, status.Whole && e.Whole
	}
	return status
}
