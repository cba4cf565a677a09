package sim

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// scarLogs has a chain's first members log writes that the next one never gets. The power fails, and a bad
// block takes one of those from each of their logs. The other nodes stay dark for a while, among the usual faults.
func (ns *nemesis) scarLogs() {
	s := pick(ns.random, ns.shards...)
	members := s.config.Members
	if len(members) < 2 || ns.disaster.stateLost || ns.unsettled() != nil {
		return
	}
	ns.logf("fault: power cut that scars logs among their last writes")
	ahead := members[:1+ns.random.IntN(len(members)-1)]
	gap := 2*ns.hop + ns.sync + 2*ns.seek
	ns.network.cut(link{ns.byName[ahead[len(ahead)-1].Node], ns.byName[members[len(ahead)].Node]}, tick+4*gap)
	for range 4 {
		ns.application.sendWrite(s, ns.byName[members[0].Node], s.newRequest())
		ns.runFor(gap)
	}
	ns.powerCut(slices.DeleteFunc(ns.running(), func(n *node) bool { return s.config.Index(n.latest.peer) >= 0 }), tick)
	for _, m := range ahead {
		n := ns.byName[m.Node]
		d, hole := n.disk.clone(), int(s.committed())+pick(ns.random, 1, 1, 1, 2)
		if c := d.copyOf(s); c != nil && hole < len(c.log) {
			d.runs, c.log[hole] = nil, cluster.Entry{}
			ns.swapDisk(n, d, tick)
		}
	}
	ns.faultTime /= 4
	ns.application.startClients()
	ns.injectFaults()
	ns.settle()
}

// asideEntry is in a file that outlasts its shard's copy.
type asideEntry struct {
	shard *shard
	at    cluster.Position
}

// SetAside releases the copy from keeping those left-out writes that are now in the file.
func (f folders) SetAside(id cluster.ShardID, name string, entries iter.Seq2[cluster.Entry, error]) error {
	s := f.shards[id]
	var file []asideEntry
	for e, err := range entries {
		if err != nil {
			return err
		}
		file = append(file, asideEntry{s, e.Position})
	}
	f.useFolder()
	if f.nemesis.active && f.chance(0.2) {
		return errors.New("the file cannot be written")
	}
	named, _ := cluster.ParseAsideFile(name)
	f.counts[SetAside]++
	f.node.disk.asideFiles = append(slices.Clip(f.node.disk.asideFiles), named)
	f.node.disk.aside = slices.Concat(f.node.disk.aside, file)
	s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOutWrite) bool { return l.node == f.node && slices.Contains(file, asideEntry{s, l.at}) })
	return nil
}

// checkAside sees that a copy which is about to lose its alarm has no entry behind the hole that its files lack.
func (r *replica) checkAside() {
	for _, e := range r.stored.log {
		behindHole := func(order cluster.Aside) bool { return order.Peer == r.peer && e.Seq > order.After }
		if slices.ContainsFunc(r.config.SetAside, behindHole) && !slices.Contains(r.node.disk.aside, asideEntry{r.shard, e.Position}) {
			r.failf("%v reports that it has set the writes of shard %d aside, and has not kept %v", r.peer, r.shard.id, e.Position)
		}
	}
}

// noteDismissed is for an operator's discard. It also covers a file that is on another of the node's volumes, or is yet to be synced.
func (n *node) noteDismissed(s *shard) {
	n.dismissed = append(n.dismissed, cluster.AsideFile{Shard: s.id, Epoch: s.config.Epoch})
}

// forgottenFile returns an error if p has registered with a file that has neither an alarm nor an operator's discard.
func (p *process) forgottenFile() error {
	for _, file := range p.shownFiles {
		covers := func(d cluster.AsideFile) bool { return d.Shard == file.Shard && file.Epoch <= d.Epoch }
		if !slices.ContainsFunc(p.node.dismissed, covers) && !slices.Contains(p.service.state.Shard(file.Shard).Aside, p.node.name) {
			return fmt.Errorf("%s has the file %s under no alarm", p.node.name, file.Name())
		}
	}
	return nil
}
