package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// One run at a time holds a node's name. A folder that lists the holder's run does not show that the run has
// ended, since it may be a copy. So the holder keeps the name for as long as anything shows that it runs.
// A run that calls after its successor has started shows that the successor is on a copy, and takes the name back.
// So does one that a shard depends on. Neither puts out a run that has the last copy of later writes.

// Registrar decides which process has a node's name, and how a rack's name is spelled.
type Registrar struct{ *view }

// nodeClaims is the Registrar's part of a node.
type nodeClaims struct {
	// claimants have lately been refused the name, and presence is what the last knock at its holder's address showed.
	claimants []claimant
	presence  cluster.Presence
	// clones is nil until this leader finds one.
	clones []cluster.RunID
}

// claimant is a run that has been refused a name.
type claimant struct {
	run     cluster.RunID
	address string
	heardAt time.Duration
}

// Predecessor returns the run that holds r's name and its address, if that is another, and r's folder has been in use.
// The caller should then knock there, and call Knocked before Register.
func (j *Registrar) Predecessor(r *cluster.Registration) (holder cluster.Peer, address string, found bool) {
	n := j.nodes[r.Node]
	if n == nil || n.Run == 0 || n.Run == r.Run || n.gone() || !n.mayBeCopiedBy(r) {
		return holder, "", false
	}
	return n.Peer, n.Address, true
}

func (n *node) mayBeCopiedBy(r *cluster.Registration) bool {
	return r.Binding.Cluster != "" || slices.Contains(r.Runs, n.Run)
}

// Knocked takes what a knock at the holder's address has shown.
func (j *Registrar) Knocked(holder cluster.Peer, presence cluster.Presence) {
	if n := j.node(holder.Node); n.Peer == holder {
		n.presence = presence
	}
}

// checkClaim says why r may not have n's name now, if it may not.
func (j *Registrar) checkClaim(n *node, r *cluster.Registration) error {
	n.claimants = j.claiming(n)
	asks := func(c claimant) bool { return c.run == r.Run }
	// A first hello may have been under way when its run ended. One that follows a refusal was not.
	persists := slices.ContainsFunc(n.claimants, asks)
	n.claimants = slices.DeleteFunc(n.claimants, asks)
	var err error
	switch cloned := j.unmaskClone(n, r); {
	case n.Run == 0 || r.Run == n.Run || n.gone():
	case cloned && n.hasLeft(r) && !slices.Contains(r.Runs, n.Run) && !n.hasDisk(r.Run):
		err = fmt.Errorf("the name %q is in use by the folder at %q, which has run on since this one was copied from it. "+
			"If this copy is to replace it, stop that node and run `catena destroyed` for it", r.Node, n.Address)
	case !cloned && n.mayBeRemoved(r):
		err = fmt.Errorf("this folder has not been node %q since release 0.4.0 or earlier, and may be of a node that was removed: empty it. "+
			"If it is to replace the folder at %q, stop that node and run `catena destroyed` for it", r.Node, n.Address)
	case n.hasLeft(r):
	case !n.hasDisk(r.Run) && !j.dependsOn(n, func(run cluster.RunID) bool { return run == r.Run }):
		err = fmt.Errorf("the name %q is in use by process %d at %q, which has not been seen to end", r.Node, n.PID, n.Address)
	case !persists || j.dependsOn(n, func(run cluster.RunID) bool { return n.hasDisk(run) && !slices.Contains(r.Runs, run) }):
		err = fmt.Errorf("the name %q is in use by process %d at %q, which has taken it from this run", r.Node, n.PID, n.Address)
	}
	if err != nil {
		n.claimants = append(n.claimants, claimant{r.Run, r.Address, j.now})
	}
	return err
}

// claiming returns the runs that still ask for n's name.
func (j *Registrar) claiming(n *node) []claimant {
	return slices.DeleteFunc(slices.Clone(n.claimants), func(c claimant) bool { return j.now-c.heardAt > 2*j.options.Patience })
}

// hasLeft reports whether the holder of the name has made way for r, as far as anyone can tell.
func (n *node) hasLeft(r *cluster.Registration) bool {
	successor, inPlace := slices.Contains(r.Runs, n.Run), r.Address == n.Address
	presence := cluster.OutOfReach
	if n.mayBeCopiedBy(r) {
		presence = n.presence
	}
	switch {
	case presence == cluster.Answering:
		return false
	case inPlace:
		return n.health.State.Gone() || successor && (!n.health.Connected() || presence == cluster.Ended && !n.inContact())
	case n.is(detect.Absent) || presence == cluster.Hanging:
		// Its neighbours hear it, or its machine answers for it.
		return false
	}
	// A firewall refuses connections too.
	return n.health.State.Down() || successor && presence == cluster.Ended && !n.health.Connected()
}

// dependsOn reports whether a shard's last open epoch had such a run of n, and has no other full member in contact.
func (j *Registrar) dependsOn(n *node, such func(cluster.RunID) bool) bool {
	other := func(m cluster.Member) bool {
		o := j.node(m.Node)
		return o != n && m.Role == cluster.Full && o.Peer == m.Peer && o.inContact()
	}
	return slices.ContainsFunc(n.shards, func(id cluster.ShardID) bool {
		members := j.shards[id].record.LastOpenMembers()
		i := indexOf(members, n.Node)
		return i >= 0 && such(members[i].Run) && !slices.ContainsFunc(members, other)
	})
}
