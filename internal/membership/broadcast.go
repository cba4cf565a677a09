package membership

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena/internal/cluster"
	"example.com/catena/internal/membership/feed"
)

// Every node gets every change, which after a large failure is hundreds of
// megabytes. Sent at once they would fill the leader's link, and hold up Raft's
// heartbeats and the few bytes that each repair needs. So the nodes take turns,
// and one that has to wait gets the configurations of its own chains first.
const (
	// mapRate is in bytes a second, about half of a link of one gigabit.
	mapRate  = 64 << 20
	mapBurst = 4 << 20
	// frameCost is what a frame costs to send besides its bytes.
	frameCost = 8 << 10
	// previewAfter is how long a node waits for its turn before it gets previews.
	previewAfter = 20 * time.Millisecond
)

// turns spaces the updates of all streams out, first come first served.
type turns struct {
	held  chan struct{}
	bytes *rate.Limiter
}

func newTurns() turns {
	return turns{held: make(chan struct{}, 1), bytes: rate.NewLimiter(mapRate, mapBurst)}
}

// take waits for a turn, and calls slow if that takes long. It fails if closed is closed first.
func (t turns) take(closed <-chan struct{}, slow func()) bool {
	defer time.AfterFunc(previewAfter, slow).Stop()
	select {
	case t.held <- struct{}{}:
		return true
	case <-closed:
		return false
	}
}

// end gives the next turn once the frame has been paid for.
func (t turns) end(frame []byte) {
	if wait := t.bytes.ReserveN(time.Now(), min(len(frame)+frameCost, mapBurst)).Delay(); wait > time.Millisecond {
		time.AfterFunc(wait, func() { <-t.held })
	} else {
		<-t.held
	}
}

// update leads from some version to the state's. Its parts are worked out once for all streams.
type update struct {
	frame func() []byte
	// chains has the changed configurations by their members.
	chains func() map[cluster.NodeName][]*cluster.Config
}

func (s *service) updateLocked(since cluster.MapVersion) *update {
	if s.updates[since] == nil {
		u := &feed.Update{Since: since, Delta: *s.state.Delta(since), Heartbeat: s.heartbeat}
		s.updates[since] = &update{
			frame:  sync.OnceValue(func() []byte { return feed.Encode(&feed.Down{Update: u}) }),
			chains: sync.OnceValue(func() map[cluster.NodeName][]*cluster.Config { return byMember(u.Delta.Shards) }),
		}
	}
	return s.updates[since]
}

func byMember(configs []*cluster.Config) map[cluster.NodeName][]*cluster.Config {
	chains := map[cluster.NodeName][]*cluster.Config{}
	for _, c := range configs {
		for _, m := range c.Members {
			chains[m.Node] = append(chains[m.Node], c)
		}
	}
	return chains
}

// sendUpdates keeps the stream's node up to date until the stream ends.
func (s *service) sendUpdates(c *stream, closed <-chan struct{}) {
	defer c.conn.Close()
	for {
		select {
		case <-closed:
			return
		case <-c.stale:
		}
		s.mu.Lock()
		due := s.dueLocked(c)
		s.mu.Unlock()
		if !due {
			continue
		}
		if !s.turns.take(closed, func() { s.startPreviews(c) }) {
			return
		}
		frame := s.nextUpdate(c)
		if s.turns.end(frame); frame != nil && c.send(frame) != nil {
			return
		}
	}
}

func (s *service) dueLocked(c *stream) bool {
	return c.inSession() && (c.greeted || c.version < s.state.Version())
}

func (s *service) startPreviews(c *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.waiting = true
	c.wake.Raise()
}

// nextUpdate returns nil if the node is up to date. It encodes outside the mutex.
func (s *service) nextUpdate(c *stream) []byte {
	s.mu.Lock()
	if c.waiting = false; !s.dueLocked(c) {
		s.mu.Unlock()
		return nil
	}
	u := s.updateLocked(c.version)
	c.version, c.previewed, c.greeted = s.state.Version(), s.state.Version(), false
	s.mu.Unlock()
	return u.frame()
}

// previewLocked returns what encodes the changes to the node's own chains, which gives nil if there are none.
func (s *service) previewLocked(c *stream) func() []byte {
	u, name, nodes := s.updateLocked(c.previewed), c.peer.Node, s.nodes
	d := &cluster.Delta{Cluster: s.state.Cluster(), Version: s.state.Version(), Settings: s.state.Settings()}
	c.previewed = d.Version
	return func() []byte {
		if d.Shards = u.chains()[name]; len(d.Shards) == 0 {
			return nil
		}
		for member := range byMember(d.Shards) {
			if n, ok := nodes[member]; ok {
				d.Nodes = append(d.Nodes, n)
			}
		}
		return feed.Encode(&feed.Down{Preview: d})
	}
}
