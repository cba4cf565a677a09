package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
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
func (j *repairer) improve(s *shard, members []cluster.Member) {
	// The order of a home is not worth an epoch before all of it has joined, which it may never do.
	if sameMembers(members, s.record.Config.Members) && slices.ContainsFunc(s.home, func(n *node) bool { return !slices.Contains(s.members, n) }) {
		members = s.record.Config.Members
	}
	if j.atStepLimit() && !j.exposed(s) && !slices.Equal(members, s.record.Config.Members) {
		if !s.queued {
			s.queued = true
			j.queue = append(j.queue, s)
		}
		return
	}
	before, epoch := s.members, s.record.Config.Epoch
	if j.publish(s, members); s.record.Config.Epoch == epoch {
		return
	}
	entrants := slices.DeleteFunc(slices.Clone(s.members), func(n *node) bool { return slices.Contains(before, n) })
	for _, n := range entrants {
		n.entering++
	}
	j.steps = append(j.steps, step{s, s.record.Config.Epoch, j.now, entrants})
}

// exposed reports whether s has too few copies or racks to wait in the queue.
func (j *repairer) exposed(s *shard) bool {
	config := &s.record.Config
	return len(config.Members) < j.settings.Replicas || len(config.FullMembers()) < min(2, j.settings.Replicas) || j.narrow(s.members)
}

// pace ends the steps that are over or stuck, and lets as many queued shards go on.
func (j *repairer) pace() {
	j.steps = slices.DeleteFunc(j.steps, func(st step) bool {
		config := &st.shard.record.Config
		if config.Epoch == st.epoch && !config.Open && j.now-st.at < j.options.Patience+j.detector.Leeway() {
			return false
		}
		for _, n := range st.entrants {
			n.entering--
			j.touchNode(n)
		}
		return true
	})
	released := min(len(j.queue), max(maxSteps-len(j.steps), 0))
	for _, s := range j.queue[:released] {
		s.queued = false
		j.touch(s)
	}
	j.queue = j.queue[released:]
}

// mayReturn reports whether a node that needs only some log may enter one more
// chain. It enters one at a time, so a node that turns out to be unfit stalls
// only that one. The gaps that it may fill at once grow with the time that it has
// been back, so that slow ones cannot keep the rest waiting for long. But if the
// logs no longer reach back, each gap is a whole copy, and more would only swamp its disk.
// They would also swamp a node that lags.
func (j *repairer) mayReturn(n *node) bool {
	gaps := j.options.Rebuilds
	if !j.detector.Busy(n.health) && !n.health.Lags() {
		gaps += int((j.now - n.welcomeAt) / (j.options.Patience / 2))
	}
	return n.entering == 0 && n.load.copying < gaps
}

// atStepLimit reports whether a further planned epoch would have to queue.
func (j *repairer) atStepLimit() bool { return len(j.steps) >= maxSteps }
