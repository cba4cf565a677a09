package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
)

// rosters are the members that the node keeps links to.
type rosters struct {
	// own are those of the node's cluster.
	own feed.Roster
	// empty are those of a service that has taken their place with empty folders.
	// Its leader must hear the node, so that it can be rebuilt.
	empty []string
}

// noticed takes in what a member says about itself. It returns an error, which ends
// only that stream, if the member has the data of another cluster, or too old a program.
func (a *Agent) noticed(ctx context.Context, l *link, n *feed.Notice) error {
	ours := *a.binding.Load()
	foreign := ours.Cluster != "" && n.Binding.Cluster != ours.Cluster
	if n.Binding.Cluster == ours.Cluster && n.Binding.Generation > ours.Generation {
		if err := a.bind(n.Binding); err != nil {
			return err
		}
	}
	err := a.noticeLevels(l, n)
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.stranger = foreign && n.Placed; l.stranger {
		err = fmt.Errorf("this node's folder belongs to cluster %q, but the membership service at %s belongs to cluster %q", ours.Cluster, l.address, n.Binding.Cluster)
	}
	if err != nil {
		return err
	}
	r, theirs := &a.rosters, feed.Roster{Generation: n.Binding.Generation, Version: n.RosterVersion, Members: n.Members}
	switch {
	case foreign:
		r.empty = n.Members
	case theirs.Supersedes(r.own):
		*r = rosters{own: theirs}
	case n.Leading > 0:
		r.empty = nil
	}
	l.binding, l.foreign, l.leading = n.Binding, foreign, n.Leading
	a.relinkLocked(ctx)
	a.chooseLeaderLocked()
	return nil
}

// strangersLocked says so if most of the members' addresses lead to another cluster.
func (a *Agent) strangersLocked() string {
	var theirs []string
	for address, l := range a.links {
		if l.stranger {
			theirs = append(theirs, address)
		}
	}
	if 2*len(theirs) <= len(a.links) || a.leader != nil {
		return ""
	}
	slices.Sort(theirs)
	return fmt.Sprintf("this node's folder belongs to cluster %q, but the members at %s have another cluster's data", a.binding.Load().Cluster, strings.Join(theirs, ", "))
}

// outranks prefers the node's own cluster, then the later generation, and then the
// higher term, since a leader that is paused or cut off does not say that it has stopped.
func (l *link) outranks(other *link) bool {
	if l.foreign != other.foreign {
		return other.foreign
	}
	return cmp.Or(cmp.Compare(l.binding.Generation, other.binding.Generation), cmp.Compare(l.leading, other.leading)) > 0
}

// admit sees that the folder is bound to the service that sent d, and has its levels, before the node acts on it.
func (l *link) admit(d *cluster.Delta) error { return l.agent.admit(l.binding, d) }

func (a *Agent) admit(b cluster.Binding, d *cluster.Delta) error {
	if d.Cluster != b.Cluster || d.Version.Generation() != b.Generation || d.Settings != b.Settings {
		return fmt.Errorf("version %d of the map of cluster %q does not fit what its sender has said about itself", d.Version, d.Cluster)
	}
	if err := a.bind(b); err != nil {
		return err
	}
	return a.storeLevels(d.Levels)
}

// bind stores b, unless the folder has it already or must refuse it.
func (a *Agent) bind(b cluster.Binding) error {
	if *a.binding.Load() == b {
		return nil
	}
	a.acting.Lock()
	defer a.acting.Unlock()
	ours := *a.binding.Load()
	if err := ours.Allows(b); err != nil || ours == b {
		return err
	}
	if err := a.options.Bind(b); err != nil {
		err = fmt.Errorf("join cluster %q: %w", b.Cluster, err)
		a.fail(err)
		return err
	}
	a.binding.Store(&b)
	a.review(b)
	return nil
}

// review has the node greet other services anew, since they may have admitted it before its folder had b.
func (a *Agent) review(b cluster.Binding) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range a.links {
		if l.binding != b {
			l.foreign, l.session = l.binding.Cluster != b.Cluster, 0
		}
	}
	a.chooseLeaderLocked()
}

// act gives the node a view. Configurations of an earlier generation may have been
// on their way here when the folder was bound to a later one.
func (a *Agent) act(v *View, changed []*cluster.Config) {
	a.acting.Lock()
	defer a.acting.Unlock()
	generation := a.binding.Load().Generation
	a.options.OnMap(v, slices.DeleteFunc(changed, func(c *cluster.Config) bool { return c.Epoch.Generation() < generation }))
}

// noteRemoved keeps the node from counting in a rebuild. A write that fails is tried again at the next refusal.
func (a *Agent) noteRemoved() {
	a.removed.Store(true)
	if a.options.StoreRemoved == nil || a.stored.Load() {
		return
	}
	if err := a.options.StoreRemoved(); err != nil {
		a.options.Logger.Warn("the node's removal is not stored yet", "error", err)
		return
	}
	a.stored.Store(true)
}

// registration says who the node is, and what it knows now. It is for the leader, and needs the mutex.
func (a *Agent) registration() cluster.Registration {
	r := a.options.Registration
	r.Binding, r.Memos, r.Removed = *a.binding.Load(), a.options.Memos(), r.Removed || a.removed.Load()
	if a.options.ShardCounts != nil {
		r.ShardCounts = a.options.ShardCounts()
	}
	if a.options.AsideFiles != nil {
		r.AsideFiles = a.options.AsideFiles()
	}
	if memory := a.options.Memory; memory != nil {
		facts := memory.Facts()
		r.Racks, r.Count, r.Removals = facts.Racks, facts.Count, facts.Removals
		r.Origins, r.Joined = memory.Origins(), memory.Joined()
	}
	r.Knows, r.Levels = release.Highest, a.levels()
	if m := a.Map(); m != nil {
		r.Since = m.Version
		r.Removals, _ = r.Removals.After(m)
		if a.leader.foreign || a.refusal != "" {
			r.Recalled = m.Recall()
		}
		if own := a.firsthand.Load(); own != nil && (own != m || r.Recalled != nil) {
			r.Firsthand = own.Firsthand()
		}
	}
	return r
}
