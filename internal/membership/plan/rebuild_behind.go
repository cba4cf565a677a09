package plan

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// A service whose members have all lost their folders, or have all gone back to
// older ones, looks sound to itself. Only the nodes know better. This file has
// the checks that each registration passes, and rebuild.go the way out.

// ErrRemoved refuses the folder of a node that an operator has removed. It follows the node's name.
var ErrRemoved = errors.New("was removed from the cluster: it can join again only with an empty folder")

// admit decides whether r is a node of this service's cluster and generation. It
// keeps the registrations of the nodes that a rebuild would start from.
func (j *Rebuilder) admit(r *cluster.Registration) error {
	ours, theirs := j.state.Binding(), r.Binding
	if theirs.Cluster == ours.Cluster && j.behind == "" {
		j.behind = surpassedBy(j.state, r)
	}
	foreign := theirs.Cluster != "" && theirs.Cluster != ours.Cluster
	record := cmp.Or(j.state.Node(r.Node), &state.NodeRecord{})
	switch {
	case r.Removed:
		// In a rebuild it would be counted for a node that is missing.
		return fmt.Errorf("node %q %w", r.Node, ErrRemoved)
	case foreign && j.state.Placed():
		return fmt.Errorf("this is cluster %q, not %q", ours.Cluster, theirs.Cluster)
	case foreign:
		j.noteCaller(r)
		return fmt.Errorf("the membership service began with empty folders, and knows nothing of cluster %q until an operator runs `catena rebuild-membership`", theirs.Cluster)
	case j.behind != "":
		j.noteCaller(r)
		return j.refuseBehind(r)
	case theirs.Cluster != "" && theirs.Generation < ours.Generation:
		// Its memos are final only once it refuses the orders of the earlier service.
		return fmt.Errorf("the node has not stored generation %d yet", ours.Generation)
	case r.Continues(record.RemovedRuns()):
		return fmt.Errorf("node %q %w", r.Node, ErrRemoved)
	case ours.Generation > 0 && (record.Name == "" || record.Removed) && r.HoldsCopies():
		return fmt.Errorf("the rebuild of the membership service was not told of node %q, so its copies may have writes that the chains lack: "+
			"save its folder, and start it with an empty one", r.Node)
	}
	return nil
}

// surpassedBy says what r knows that cannot have come from this state, if anything.
func surpassedBy(s *state.State, r *cluster.Registration) string {
	switch ours, theirs := s.Binding(), r.Binding; {
	case theirs.Generation > ours.Generation:
		return fmt.Sprintf("node %s has generation %d, and the service only %d", r.Node, theirs.Generation, ours.Generation)
	case theirs.Generation == ours.Generation && theirs.Rebuild != ours.Rebuild:
		return fmt.Sprintf("node %s has followed another rebuild", r.Node)
	case r.Since > s.Version():
		return fmt.Sprintf("node %s has version %d of the map, and the service only %d", r.Node, r.Since, s.Version())
	}
	for _, m := range r.Memos {
		var c cluster.Config
		if record := s.Shard(m.Shard); record != nil {
			c = record.Config
		}
		if m.Count > s.Shard(0).Config.Count && r.Binding.Generation == s.Binding().Generation {
			return fmt.Sprintf("node %s has heard of %d shards whose ranges may move, and the service has not", r.Node, m.Count)
		}
		if m.Highest > c.Epoch {
			return fmt.Sprintf("node %s has epoch %d of shard %d, and the service only %d", r.Node, m.Highest, m.Shard, c.Epoch)
		}
		if epoch := s.Past(m.Shard).Contradicted(m); epoch != 0 {
			return fmt.Sprintf("node %s has another epoch %d of shard %d than the service", r.Node, epoch, m.Shard)
		}
	}
	if what := disowns(s, r.Firsthand); what != "" {
		return fmt.Sprintf("node %s has had a map with %s, and the service has not", r.Node, what)
	}
	return ""
}

// halt returns the change that records the service as behind, and its forks, unless that has been
// made. Only a true leader can commit it, so one that has merely been deposed, and
// is behind for that reason, does no harm.
func (j *Rebuilder) halt() *state.Change {
	c := &state.Change{Format: state.Format, Base: j.state.Version(), Forked: j.dueForks()}
	if !j.state.Behind() {
		c.Behind = j.behind
	} else if c.Forked == nil {
		return nil
	}
	return c
}

// Halted returns ErrBehind if the service orders nothing.
func (j *Rebuilder) Halted() error {
	if j.behind != "" {
		return state.ErrBehind
	}
	return nil
}
