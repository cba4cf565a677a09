package replica

import (
	"context"
	"sync"
	"time"
)

// slowReplay is the length from which a replay is logged.
const slowReplay = 100 * time.Millisecond

// replays counts the full members that are replaying their logs. After a
// recovery their chains are open, but take no call until that is done. So the
// node's joiners, which have twice as much to replay and no caller, wait for those that make progress.
type replays struct {
	mu    sync.Mutex
	count int
	// over is closed when count returns to zero.
	over chan struct{}
}

func (p *replays) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count++; p.count == 1 {
		p.over = make(chan struct{})
	}
}

func (p *replays) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count--; p.count == 0 {
		close(p.over)
	}
}

// await returns once the replays under way are over.
func (p *replays) await(s Scheduler) {
	p.mu.Lock()
	over := p.over
	p.mu.Unlock()
	if over != nil {
		s.Receive(context.Background(), over)
	}
}

func (r *replica) noteReplay(replaying bool) {
	switch was := !r.replayingSince.IsZero(); {
	case replaying && !was:
		r.replayingSince = r.wall
		r.set.replays.begin()
	case was && !replaying:
		if took := r.wall.Sub(r.replayingSince); took >= slowReplay {
			r.logger.Info("the shard's calls waited for a replay of the log", "took", took.Round(time.Millisecond).String())
		}
		r.replayingSince = time.Time{}
		r.set.replays.end()
	}
}
