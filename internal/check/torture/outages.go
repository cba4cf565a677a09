package torture

// The scenarios in which nodes or members go away and return with their disks.

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/membership/plan"
)

var roles = []string{"head", "middle", "tail"}

// outage keeps nodes away until they are replaced, and for at least d.
func (r *rig) outage(label string, d time.Duration, begin func(...*process), nodes ...*process) timeline.Window {
	return r.during(label, func() {
		begin(nodes...)
		r.sleep(d)
		r.awaitReplaced(nodes...)
	})
}

// comeBack restores processes, and waits until every chain is whole.
func (r *rig) comeBack(processes ...*process) timeline.Window {
	w := timeline.Window{From: r.line.Now()}
	r.restore(processes...)
	r.awaitWhole()
	w.To = r.line.Now()
	return w
}

// rest lets the load settle between two faults.
func (r *rig) rest() { r.sleep(sized(r.options, 3*time.Second, 2*timeline.Tick)) }

func crash(o *Options) []trial {
	return []trial{{script: func(r *rig) {
		for _, way := range []struct {
			verb  string
			begin func(...*process)
			limit time.Duration
		}{{"kill", r.kill, 250 * time.Millisecond}, {"freeze", r.freeze, 500 * time.Millisecond}, {"unplug", r.unplug, 500 * time.Millisecond}} {
			for place, role := range roles {
				victim, label := r.wholeChain()[place], way.verb+" the "+role
				r.longestWait(label, r.outage(label, sized(o, 3*time.Second, 0), way.begin, victim), way.limit)
				r.note("its return", r.comeBack(victim))
				r.rest()
			}
		}
	}}}
}

func rackFlap(o *Options) []trial {
	t := trial{
		Settings: sized(o, launch.Settings{Nodes: 120, Racks: 4, Shards: 600}, launch.Settings{Nodes: 8, Racks: 4, Shards: 40}),
		memory:   128 * bytesize.MiB, standInGrace: sized(o, plan.Options{}.WithDefaults().StandInGrace, 10*time.Second),
		// With ten realms to a shard, nearly every chain is busy.
		realms: sized(o, 6000, 400), players: sized(o, 50, 5),
	}
	t.script = func(r *rig) {
		nodes := r.cluster.Nodes()
		rack := slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p.Rack != nodes[0].Rack })
		flaps := timeline.Window{From: r.line.Now()}
		for i := range sized(o, 5, 3) {
			r.rest()
			r.flap(i, rack)
		}
		r.within("every chain whole after the last return", r.comeBack(), 30*time.Second)
		flaps.To = r.line.Now()
		r.longestWait("all flaps and returns", flaps, time.Second)
		r.none("snapshot copied for a flap", len(r.logged(snapshotBegun, nodes...)))
		r.rest()

		r.set(func(s *fault.Switches) { s.NetDelay = 100 * time.Millisecond }, r.cluster.Members()...)
		r.note("a flap with a slow membership service", r.outage("rack rebooted, slow membership", 0, r.freeze, rack...))
		r.kill(rack...)
		r.note("its return", r.comeBack(rack...))
		r.restore(r.cluster.Members()...)
		r.rest()

		r.longestWait("the rack goes for good", r.outage("rack gone for good", r.standInGrace*9/10, r.freeze, rack...), time.Second)
		r.note("the end of the grace period, and the rebuild", r.during("rebuild", r.awaitWhole))
		r.kill(rack...)
		r.chainsKeptTheirLength()
	}
	return []trial{t}
}

// flap makes a rack vanish without a sound, in one of three ways, and brings it back.
func (r *rig) flap(i int, rack []*process) {
	away := sized(r.options, r.between(2*time.Second, 20*time.Second), 0)
	way := []string{"unplugged", "frozen", "rebooted"}[i%3]
	// After a flap the rack may not be back in all its chains yet.
	chains := slices.DeleteFunc(r.status().Shards, func(s admin.Shard) bool { return !inChain(s, rack...) })
	label := fmt.Sprintf("rack %s for %.0f s, under %d chains", way, away.Seconds(), len(chains))
	begin := r.freeze
	if way == "unplugged" {
		begin = r.unplug
	}
	r.longestWait(label, r.outage(label, away, begin, rack...), time.Second)
	if way == "rebooted" {
		r.kill(rack...)
	}
	r.restore(rack...)
}

func membership(o *Options) []trial {
	return []trial{{script: func(r *rig) {
		epochs, members := r.epochs(), r.cluster.Members()
		step := func(label string, steps func(leader *process)) {
			leader := r.leader()
			w := r.during(label, func() {
				steps(leader)
				r.restore(members...)
				r.leader()
			})
			r.undisturbed(label, w)
			r.rest()
		}
		step("the leader dies", func(leader *process) {
			r.kill(leader)
			r.status()
		})
		step("the leader freezes", func(leader *process) {
			r.freeze(leader)
			r.status()
		})
		step("no quorum", func(leader *process) {
			r.kill(leader, without(members, leader)[0])
			r.sleep(sized(o, time.Minute, 2*time.Second))
		})
		step("an empty disk", r.wipe)
		old := r.leader()
		r.backUp(old)
		r.none("chain reconfigured", r.epochs()-epochs)

		// The old disk lacks these changes, and the service must not forget them.
		r.killAndReplace(r.wholeChain()[0])
		r.rest()
		epochs = r.epochs()
		step("an old disk", func(*process) { r.rollBack(old) })
		if now := r.epochs(); now < epochs {
			r.violation(fmt.Errorf("the sum of the epochs fell from %d to %d", epochs, now))
		}
		r.none("chain reconfigured by the old disk", r.epochs()-epochs)
		r.killAndReplace(r.wholeChain()[0])
	}}}
}

func (r *rig) killAndReplace(p *process) {
	r.outage("kill "+p.Name, 0, r.kill, p)
	r.comeBack(p)
}

// leader waits until every member is up, and returns the one that leads.
func (r *rig) leader() (leader *process) {
	r.awaitStatus("every member is up", func(s *admin.Status) bool {
		leader = nil
		for _, m := range s.Membership {
			p := r.cluster.Process(m.Name)
			if p == nil || m.State != admin.ServiceUp || m.PID != p.PID() {
				return false
			}
			if m.Leader {
				leader = p
			}
		}
		return leader != nil
	})
	return leader
}
