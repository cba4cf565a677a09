package membership

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/state"
)

// A repair needs only a few bytes for each node that it concerns, and those go
// out at once as previews. The whole map is for clients, and after a large
// failure its copies for all nodes are hundreds of megabytes. So nodes queue
// for it: on a quick track while clients ask them for the map, and otherwise on
// one that is too slow to compete with anything. A node asks anew for each update
// on the quick track, so that updates cannot pile up in the socket of a busy one,
// ahead of its previews.
const (
	// The rates are in bytes a second. The quick one is half of a link of one gigabit.
	QuickRate = 64 << 20
	SlowRate  = 4 << 20
	mapBurst  = 4 << 20
	// FrameCost is what a frame costs besides its bytes: its packets, and the node's next request.
	FrameCost = 16 << 10
	// An update serves the slow track for this long, however the map changes
	// meanwhile, so that nodes which are equally far share its encoding.
	reuseFor = time.Second
)

// track spaces updates out, first come first served.
type track struct {
	// held is sent to by the stream that holds the track.
	held  chan struct{}
	bytes *rate.Limiter
}

func newTrack(bytesPerSecond rate.Limit) track {
	return track{held: make(chan struct{}, 1), bytes: rate.NewLimiter(bytesPerSecond, mapBurst)}
}

// take waits until the track is free. It gives up when one of the channels is received from.
func (l track) take(closed, moved <-chan struct{}) bool {
	select {
	case l.held <- struct{}{}:
		return true
	case <-closed:
	case <-moved:
	}
	return false
}

// end frees the track once the frame has been paid for.
func (l track) end(frame []byte) {
	if wait := l.bytes.ReserveN(time.Now(), min(len(frame)+FrameCost, mapBurst)).Delay(); wait > time.Millisecond {
		time.AfterFunc(wait, func() { <-l.held })
	} else {
		<-l.held
	}
}

// update leads from some version to a later one. It is encoded once for all streams.
type update struct {
	version cluster.MapVersion
	madeAt  time.Time
	frame   func() []byte
}

func (u *update) expired() bool { return time.Since(u.madeAt) > reuseFor }

func (s *service) updateLocked(c *stream) *update {
	u := s.updates[c.version]
	if u == nil || u.version < s.state.Version() && (c.audience || u.expired()) {
		content := &feed.Update{Since: c.version, Delta: *s.state.Delta(c.version), Heartbeat: s.heartbeatLocked()}
		u = &update{s.state.Version(), time.Now(), sync.OnceValue(func() []byte { return feed.Encode(&feed.Down{Update: content}) })}
		s.updates[c.version] = u
	}
	return u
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
		due, track := s.dueLocked(c), s.slow
		if c.audience {
			track = s.quick
		}
		s.mu.Unlock()
		if !due {
			continue
		}
		if track.take(closed, c.moved) {
			frame := s.nextUpdate(c)
			if track.end(frame); frame != nil && c.send(frame) != nil {
				return
			}
		}
		c.stale.Raise()
	}
}

func (s *service) dueLocked(c *stream) bool {
	return c.inSession() && s.state.Placed() && c.version < s.state.Version()
}

// nextUpdate returns nil if the node is up to date. It encodes outside the mutex.
func (s *service) nextUpdate(c *stream) []byte {
	s.mu.Lock()
	if !s.dueLocked(c) {
		s.mu.Unlock()
		return nil
	}
	u := s.updateLocked(c)
	c.version, c.audience = u.version, false
	s.mu.Unlock()
	return u.frame()
}

// publishLocked passes on changes that have just been applied.
func (s *service) publishLocked(changes []*state.Change) {
	maps.DeleteFunc(s.updates, func(_ cluster.MapVersion, u *update) bool { return u.expired() })
	if len(s.sessions) == 0 {
		return
	}
	k := s.courier
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heartbeat = s.heartbeatLocked()
	for _, change := range changes {
		for _, n := range change.Nodes {
			if c := s.sessions[n.Name]; c != nil {
				k.previewLocked(c, leisurely)
			}
		}
		for _, r := range change.Shards {
			for _, name := range r.Concerned() {
				if c := s.sessions[name]; c != nil {
					k.previewLocked(c, urgentIf(s.state.Awaits(r, name)), r.Config.Shard)
				}
			}
		}
	}
	for _, c := range s.sessions {
		c.stale.Raise()
	}
}

// welcomeLocked answers a hello with all the shards that concern the node. All nodes greet a new leader at once, and few have missed anything.
func (s *service) welcomeLocked(c *stream, reports []cluster.Report) {
	concerns := s.planner.Concerns(c.peer.Node)
	k := s.courier
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heartbeat = s.heartbeatLocked()
	k.previewLocked(c, urgentIf(s.state.Missed(concerns, reports)), concerns...)
}
