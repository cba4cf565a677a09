package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// statusPause is the longest between two statuses of a wait.
const statusPause = 10 * time.Second

// StopRisk is the worst that the stop of one more node would do to a shard. It is zero if any may stop.
type StopRisk struct {
	Problem string
	// Closes is set if the shard would take no writes. Otherwise it would be down to one full copy, or a check has yet to show that it would take any.
	Closes bool
}

// NoneToSpare says why any stop closes shards even while all is well, or is empty. No wait would end that.
func (j *Status) NoneToSpare() string {
	listed := 0
	for _, n := range j.ring {
		if j.listed(n.Node) == nil || n.gone() {
			continue
		}
		if listed++; listed > j.settings.MinCopies {
			break
		}
	}
	switch {
	case j.settings.Replicas == 1:
		return "each shard has only one copy"
	case listed <= j.settings.MinCopies:
		return fmt.Sprintf("a chain needs %d nodes, and the cluster has no more", j.settings.MinCopies)
	}
	return ""
}

// StopRisk tries the stop of each member of a shard's chain.
func (j *Status) StopRisk(id cluster.ShardID) (worst StopRisk) {
	s := j.shards[id]
	t := j.repairer.triage(s)
	for _, n := range s.members {
		d := j.chainWithout(s, &t, n)
		switch full := countFull(d.members); {
		case (full == 0 || d.length() == 0) && j.NoneToSpare() == "":
			return StopRisk{fmt.Sprintf("a stop of %s would close it, since %s", n.Node, d.lack()), true}
		case full < min(2, j.settings.Replicas-1):
			worst.Problem = fmt.Sprintf("a stop of %s would leave it one full copy", n.Node)
		case d.checking && worst.Problem == "":
			worst.Problem = fmt.Sprintf("a stop of %s would need a spare node, whose links are being checked", n.Node)
		}
	}
	return worst
}

// chainWithout returns the members that compose would keep if a node stopped, and as many newcomers as the chain needs to take writes.
// Nothing may use a newcomer's links yet, so it has them checked. One whose check is under way counts, and sets checking.
func (j *Status) chainWithout(s *shard, t *triage, stopped *node) *proposal {
	d := &proposal{job: j.repairer, s: s, out: []*node{stopped}}
	for i, m := range s.record.Config.Members {
		if t.of[i] == sound && s.members[i] != stopped {
			d.add(m.Peer, m.Role)
		}
	}
	others := j.nodesOf(d.members)
	for n := range j.peersFirst(others) {
		if d.length() > 0 {
			break
		}
		if slices.Contains(s.members, n) || j.narrowWith(n, others) || !d.eligible(n, others) {
			continue
		}
		worst := detect.Reached
		for _, o := range others {
			worst = max(worst, j.detector.CheckFor(n.health, o.health, statusPause))
		}
		if worst == detect.Unreached {
			d.thwarted = true
			continue
		}
		d.add(n.Peer, cluster.StandIn)
		others, d.checking = append(others, n), d.checking || worst == detect.Checking
	}
	return d
}

// peersFirst yields every node, some more than once. Those that share a chain with one of these come first, so the checks make few new links.
func (j *Status) peersFirst(nodes []*node) func(yield func(*node) bool) {
	return func(yield func(*node) bool) {
		for _, n := range nodes {
			for _, id := range n.shards {
				for _, peer := range j.shards[id].members {
					if !yield(peer) {
						return
					}
				}
			}
		}
		slices.Values(j.ring)(yield)
	}
}

// lack says why the chain cannot take writes.
func (d *proposal) lack() string {
	switch {
	case countFull(d.members) == 0:
		return "no other full member is in contact with the service"
	case d.thwarted:
		return "the nodes that could join do not reach its other members"
	case d.narrow():
		return "no node of a second rack is in contact and can join: bring one back, or add one"
	}
	return fmt.Sprintf("fewer than the %d nodes of min-copies are in contact and can join", d.job.settings.MinCopies)
}
