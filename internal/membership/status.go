package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/cluster"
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
	}))
	for _, m := range members {
		member := admin.ServiceMember{Name: cmp.Or(m.Name, m.Address), Address: m.Address, PID: m.PID, Dir: m.Dir, Leader: m.Leading, State: admin.ServiceUp}
		if !m.Reached {
			member.State = admin.ServiceDown
		} else if m.Waiting != "" {
			member.State, member.Problem = admin.ServiceWaiting, m.Waiting
		}
		status.Membership = append(status.Membership, member)
	}
	status.Problem = problem(status)
	return status
}

// describe gives the planner's explanations only if the others agree that this member leads.
func (s *service) describe(leading bool) *admin.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == nil {
		return admin.Describe(nil)
	}
	status := admin.Describe((*cluster.Map)(nil).With(s.state.Delta(0)))
	status.Current = leading && s.planner != nil
	planner := s.planner
	if !status.Current {
		planner = plan.NewPlanner(s.state, s.options.planning(), s.now())
	}
	details := map[cluster.NodeName]plan.NodeInfo{}
	for _, n := range planner.Nodes() {
		details[n.Name] = n
	}
	for i := range status.Nodes {
		n := &status.Nodes[i]
		d := details[n.Name]
		n.PID, n.Dir, n.Draining = d.PID, d.Dir, d.Draining
		if status.Current {
			n.Problem = d.Why
		}
	}
	if !status.Current {
		return status
	}
	status.Ready, status.Whole = true, true
	for i := range status.Shards {
		shard := &status.Shards[i]
		e := planner.Explain(shard.ID)
		shard.Available, shard.Whole, shard.Problem, shard.WaitsFor = e.Available, e.Whole, e.Problem, e.WaitsFor
		status.Ready, status.Whole = status.Ready && e.Available, status.Whole && e.Whole
	}
	return status
}

// problem sums up a status, the worst first.
func problem(status *admin.Status) string {
	var problems []string
	add := func(what string, cases []string) {
		if len(cases) == 1 {
			problems = append(problems, cases[0])
		} else if len(cases) > 1 {
			problems = append(problems, fmt.Sprintf("%d %s (%s)", len(cases), what, cases[0]))
		}
	}
	var unavailable, degraded, nodes, members []string
	for _, shard := range status.Shards {
		if text := fmt.Sprintf("shard %d: %s", shard.ID, shard.Problem); !shard.Available {
			unavailable = append(unavailable, text)
		} else if shard.Problem != "" {
			degraded = append(degraded, text)
		}
	}
	for _, n := range status.Nodes {
		if n.State != cluster.NodeUp {
			nodes = append(nodes, fmt.Sprintf("node %s is %s", n.Name, n.State))
		}
	}
	for _, m := range status.Membership {
		if m.State != admin.ServiceUp {
			members = append(members, fmt.Sprintf("membership member %s is %s", m.Name, m.State))
		}
	}
	if status.Current {
		add("shards are unavailable", unavailable)
		add("shards are not whole", degraded)
		add("nodes are not up", nodes)
	} else {
		problems = append(problems, admin.Unreachable)
	}
	return strings.Join(append(problems, members...), ". ")
}
