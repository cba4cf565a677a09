package torture

import (
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/cli/launch"
)

// mishap is one kind of fault that befalls a node. restore ends it.
type mishap struct {
	name  string
	begin func(r *rig, p *process)
}

func switched(change func(r *rig, s *fault.Switches)) func(*rig, *process) {
	return func(r *rig, p *process) { r.set(func(s *fault.Switches) { change(r, s) }, p) }
}

func (r *rig) anyPeers() fault.Peers {
	return pick(r, []fault.Peers{
		{fault.Everyone}, clients, peers(r.cluster.All()...), peers(r.cluster.Members()...), peers(r.cluster.Nodes()...),
		peers(pick(r, r.cluster.Nodes())),
	})
}

func (r *rig) coin() bool { return r.random.IntN(2) == 0 }

func (r *rig) rewind(p *process) {
	r.backUp(p)
	r.sleep(r.between(0, 2*time.Second))
	r.rollBack(p)
}

var mishaps = []mishap{
	{"kill", func(r *rig, p *process) { r.kill(p) }},
	{"freeze", func(r *rig, p *process) { r.freeze(p) }},
	{"power off", func(r *rig, p *process) { r.powerOff(r.coin(), p) }},
	{"cut", func(r *rig, p *process) { r.cut(r.anyPeers(), p) }},
	{"cut inwards", switched(func(r *rig, s *fault.Switches) { s.CutIn = r.anyPeers() })},
	{"cut outwards", switched(func(r *rig, s *fault.Switches) { s.CutOut = r.anyPeers() })},
	{"reset links", func(r *rig, p *process) { r.loseInFlight(r.anyPeers(), p, r.between(0, 200*time.Millisecond)) }},
	{"slow network", switched(func(r *rig, s *fault.Switches) { s.NetDelay = r.between(0, 400*time.Millisecond) })},
	{"slow disk", switched(func(r *rig, s *fault.Switches) { s.SyncDelay = r.between(0, 400*time.Millisecond) })},
	{"database stall", switched(func(_ *rig, s *fault.Switches) { s.StallDatabase = true })},
	{"disk stall", switched(func(_ *rig, s *fault.Switches) { s.StallDisk = true })},
	{"full disk", switched(func(_ *rig, s *fault.Switches) { s.DiskFull = true })},
	{"broken disk", switched(func(_ *rig, s *fault.Switches) { s.DiskBroken = true })},
	{"empty disk", (*rig).wipe},
	{"old disk", (*rig).rewind},
	{"flipped bits", func(r *rig, p *process) {
		if r.coin() {
			r.kill(p)
		}
		r.flipBits(p, pick(r, []string{logFolder, shardsFolder}), 0.3)
		r.damaged[p] = true
	}},
}

// hiccups befall the membership service, or the whole cluster. They destroy nothing that a chain holds.
var hiccups = []mishap{
	{"kill", func(r *rig, p *process) { r.kill(p) }},
	{"freeze", func(r *rig, p *process) { r.freeze(p) }},
	{"unplug", func(r *rig, p *process) { r.unplug(p) }},
	{"empty disk", (*rig).wipe},
	{"old disk", (*rig).rewind},
	{"no quorum but", func(r *rig, p *process) { r.kill(without(r.cluster.Members(), p)...) }},
	{"power loss everywhere, also", func(r *rig, _ *process) { r.powerOff(r.coin(), r.cluster.All()...) }},
}

func mixed(o *Options) []trial {
	return []trial{{
		Settings: launch.Settings{Nodes: sized(o, 7, 5), Shards: sized(o, 16, 8), IDWindow: 5 * time.Minute},
		memory:   256 * bytesize.MiB, players: sized(o, 200, 10), volatile: true, standInGrace: sized(o, 6*time.Second, 2*time.Second),
		script: func(r *rig) {
			rounds := 0
			for end := r.line.Now() + sized(o, o.Duration, min(o.Duration, 20*time.Second)); r.line.Now() < end; rounds++ {
				r.round()
			}
			r.say("%d rounds", rounds)
		},
	}}
}

// round brings faults on at most f nodes, which may overlap with each other, a
// planned move and a hiccup. It ends when every chain is whole and undamaged,
// since until then a lost disk counts against f.
func (r *rig) round() {
	longest := sized(r.options, 10*time.Second, 2*time.Second)
	nodes := r.cluster.Nodes()
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	victims, drained := nodes[:1+r.random.IntN(r.Replicas-1)], nodes[len(nodes)-1]
	drain := r.random.IntN(8) == 0
	strike := func(m mishap, p *process) {
		r.during(m.name+" "+p.Name, func() {
			m.begin(r, p)
			r.sleep(r.between(0, longest/10))
		})
	}
	if drain {
		r.during("drain "+drained.Name, func() { r.operate((*admin.Client).Drain, drained) })
	}
	for _, p := range victims {
		strike(pick(r, mishaps), p)
	}
	if r.random.IntN(3) == 0 {
		strike(pick(r, hiccups), pick(r, r.cluster.Members()))
	}
	r.sleep(time.Duration(float64(r.between(0, longest)) * r.random.Float64()))
	r.say("restore")
	for _, p := range victims {
		r.restore(p)
		r.sleep(r.between(0, longest/20))
	}
	r.restore(r.cluster.All()...)
	r.leader()
	if drain {
		r.operate((*admin.Client).Undrain, drained)
	}
	r.awaitWhole()
	r.exposeDamage()
}

// exposeDamage makes nodes find the bits that were flipped. A restart reads the
// log and the databases' own records, and a comparison the tables.
func (r *rig) exposeDamage() {
	if len(r.damaged) == 0 {
		return
	}
	r.compareReplicas()
	for p := range r.damaged {
		r.kill(p)
		r.restore(p)
	}
	clear(r.damaged)
	r.compareReplicas()
}
