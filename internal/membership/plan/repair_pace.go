package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// maxSteps bounds the working chains that are between two epochs by the
// planner's own choice. Each takes no writes until the service has recorded the
// new one as open, and that takes longer the more there are.
const maxSteps = 128

// step is a planned epoch that has not opened yet.
type step struct {
	shard *shard
	epoch cluster.Epoch
	at    time.Duration
	// entrants are the nodes that it brings into the chain.
	entrants []*node
}

// improve moves a chain with no fault towards its home, or queues it if too many steps are under way.
func (p *Planner) improve(s *shard, members []cluster.Member) {
	// The order of a home is not worth an epoch before all of it has joined, which it may never do.
	if sameMembers(members, s.record.Config.Members) && slices.ContainsFunc(s.home, func(n *node) bool { return !slices.Contains(s.members, n) }) {
		members = s.record.Config.Members
	}
	if len(p.steps) >= maxSteps && !p.exposed(s) && !slices.Equal(members, s.record.Config.Members) {
		if !s.queued {
			s.queued = true
			p.queue = append(p.queue, s)
		}
		return
	}
	before, epoch := s.members, s.record.Config.Epoch
	if p.publish(s, members); s.record.Config.Epoch == epoch {
		return
	}
	entrants := slices.DeleteFunc(slices.Clone(s.members), func(n *node) bool { return slices.Contains(before, n) })
	for _, n := range entrants {
		n.entering++
	}
	p.steps = append(p.steps, step{s, s.record.Config.Epoch, p.now, entrants})
}

// exposed reports whether s has too few copies or racks to wait in the queue.
func (p *Planner) exposed(s *shard) bool {
	config := &s.record.Config
	return len(config.Members) < p.settings.Replicas || len(config.FullMembers()) < min(2, p.settings.Replicas) || p.narrow(s.members)
}

// pace ends the steps that are over or stuck, and lets as many queued shards go on.
func (p *Planner) pace() {
	p.steps = slices.DeleteFunc(p.steps, func(st step) bool {
		config := &st.shard.record.Config
		if config.Epoch == st.epoch && !config.Open && p.now-st.at < p.options.Patience+p.detector.Leeway() {
			return false
		}
		for _, n := range st.entrants {
			n.entering--
			p.touchNode(n)
		}
		return true
	})
	released := min(len(p.queue), max(maxSteps-len(p.steps), 0))
	for _, s := range p.queue[:released] {
		s.queued = false
		p.touch(s)
	}
	p.queue = p.queue[released:]
}

// mayReturn reports whether a node that needs only some log may enter one more
// chain. It enters one at a time, so a node that turns out to be unfit stalls
// only that one. The gaps that it may fill at once grow with the time that it has
// been back, so that slow ones cannot keep the rest waiting for long. But if the
// logs no longer reach back, each gap is a whole copy, and more would only swamp its disk.
// They would also swamp a node that lags.
func (p *Planner) mayReturn(n *node) bool {
	gaps := p.options.Rebuilds
	if !p.detector.Busy(n.health) && !n.health.Lags() {
		gaps += int((p.now - n.welcomeAt) / (p.options.Patience / 2))
	}
	return n.entering == 0 && n.load.copying < gaps
}
