package torture

// The scenarios in which a fault lasts, or comes again and again.

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/cli/launch"
)

func lastingCuts(o *Options) []trial {
	grace := sized(o, time.Minute, 4*time.Second)
	return []trial{
		{name: "nodes", Settings: launch.Settings{Shards: 8}, standInGrace: grace, script: func(r *rig) {
			pair := r.wholeChain()[:2]
			r.endure("a head and its middle reach no other node", func() { r.cut(peers(without(r.cluster.Nodes(), pair...)...), pair...) })
			head := r.wholeChain()[0]
			r.endure("a head hears no other node", func() {
				r.set(func(s *fault.Switches) { s.CutIn = peers(r.cluster.Nodes()...) }, head)
			})
			r.chainsKeptTheirLength()
		}},
		{name: "racks", Settings: launch.Settings{Nodes: sized(o, 12, 6), Racks: 3, Shards: 8}, standInGrace: grace, script: func(r *rig) {
			nodes := r.cluster.Nodes()
			r.endure("the path between two racks is down", func() { r.cut(peers(r.rackOf(nodes[0])...), r.rackOf(nodes[1])...) })
			r.chainsKeptTheirLength()
		}},
		{name: "unheard", Settings: launch.Settings{Nodes: 4, Shards: 1}, realms: 10, script: func(r *rig) {
			r.cutUnheard("a head and its middle lose the service and each other", func(chain []*process, service fault.Peers) {
				r.cut(service, chain[0])
				r.cut(append(service, chain[0].Address), chain[1])
			})
		}},
		// With no spare node, only what the neighbours pass on gets the middle out of its chain.
		{name: "unheard-no-spare", Settings: launch.Settings{Nodes: 3, Shards: 1}, realms: 10, script: func(r *rig) {
			r.cutUnheard("the service does not hear a middle, which does not hear its head", func(chain []*process, service fault.Peers) {
				r.set(func(s *fault.Switches) { s.CutOut, s.CutIn = service, peers(chain[0]) }, chain[1])
			})
			r.cutUnheard("a middle loses the service, and its disk stalls", func(chain []*process, service fault.Peers) {
				r.set(func(s *fault.Switches) { s.CutOut, s.CutIn, s.StallDisk = service, service, true }, chain[1])
			})
		}},
	}
}

// cutUnheard begins a fault of which only nodes know that cannot tell the service. The shard must go on while it lasts.
func (r *rig) cutUnheard(label string, begin func(chain []*process, service fault.Peers)) {
	chain := r.wholeChain()
	r.note(label, r.during(label, func() {
		begin(chain, peers(r.cluster.Members()...))
		r.awaitReplaced(chain[1])
		r.writeToEveryShard()
	}))
	r.comeBack(chain...)
	r.rest()
}

// endure begins a cut, and ends it only after every shard has taken a write and become whole.
func (r *rig) endure(label string, begin func()) {
	r.note(label, r.during(label, func() {
		epochs := r.epochs()
		begin()
		r.until("a chain has changed", func() bool { return r.epochs() > epochs })
		r.writeToEveryShard()
		r.sleep(r.standInGrace)
		r.awaitWhole()
	}))
	r.sleep(2 * time.Second)
	epochs := r.epochs()
	r.undisturbed("while it lasts", r.during("the cut goes on", func() { r.sleep(sized(r.options, time.Minute, 2*time.Second)) }))
	r.none("chain reconfigured while it lasts", r.epochs()-epochs)
	r.writeToEveryShard()
	r.comeBack(r.cluster.Nodes()...)
	r.rest()
}

func (r *rig) rackOf(node *process) []*process {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes()), func(p *process) bool { return p.Rack != node.Rack })
}

func leaderFlap(o *Options) []trial {
	settings := sized(o, launch.Settings{Nodes: 12, Racks: 4, Shards: 60}, launch.Settings{Nodes: 8, Racks: 4, Shards: 16})
	return []trial{{Settings: settings, memory: 128 * bytesize.MiB, script: func(r *rig) {
		rack := r.rackOf(r.cluster.Nodes()[0])
		sound := without(r.cluster.Nodes(), rack...)
		for i := range sized(o, 12, 4) {
			inside := append(slices.Clone(rack), r.leader())
			away := []time.Duration{400, 800, 1500, 3000}[i%4] * time.Millisecond
			label := fmt.Sprintf("the leader's rack is cut off for %v", away)
			r.longestWait(label, r.during(label, func() {
				r.cut(append(peers(without(r.cluster.All(), inside...)...), fault.Clients), inside...)
				r.sleep(away)
				r.restore(inside...)
				r.writeToEveryShard()
			}), away+time.Second)
			down := slices.DeleteFunc(r.status().Nodes, func(n admin.Node) bool {
				return n.State != cluster.NodeDown || !slices.Contains(sound, r.cluster.Process(string(n.Name)))
			})
			r.none("node of a sound rack declared down", len(down))
		}
		r.chainsKeptTheirLength()
	}}}
}

func stalledCopy(o *Options) []trial {
	t, size := oneLargeShard(o)
	t.realms, t.copyRate = 10, sized(o, 0, 24*bytesize.MiB)
	t.script = func(r *rig) {
		r.ballast(size)
		chain := r.wholeChain()
		joiner := without(r.cluster.Nodes(), chain...)[0]
		r.operate((*admin.Client).Drain, chain[2])
		r.until("the copy begins", func() bool { return databaseSize(joiner) > size/20 })
		full := func() bool {
			return slices.Contains(r.status().Shards[0].Members, admin.Member{Node: nodeName(joiner), State: cluster.Full})
		}
		r.note("a copy through stalls and resets", r.during("the joiner's disk stalls for 2 s, again and again", func() {
			r.until("the snapshot is installed", func() bool {
				r.set(func(s *fault.Switches) { s.StallDisk = true }, joiner)
				r.sleep(2 * time.Second)
				r.restore(joiner)
				r.resetLinks(peers(chain...), joiner)
				for end := time.Now().Add(sized(o, 18*time.Second, 5*time.Second)); time.Now().Before(end) && !full(); {
					r.sleep(100 * time.Millisecond)
				}
				return len(r.logged(snapshotInstalled, joiner)) > 0
			})
			r.until(joiner.Name+" is full", full)
		}))
		if begun := len(r.logged(snapshotBegun, joiner)); begun != 1 {
			r.violation(fmt.Errorf("the copy was begun %d times", begun))
		}
		r.operate((*admin.Client).Undrain, chain[2])
	}
	return []trial{t}
}
