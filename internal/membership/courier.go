package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/state"
)

// A rack's repair has news for most nodes. A goroutine for each would put thousands in the scheduler's queue, ahead of
// those that commit the next change, and all would wait for the planner's mutex. So a few workers take the nodes in turn,
// beside the planner. News that no chain waits for is paced, and mostly leaves with later news (journal/large-failover.md).
const (
	// LeisureRate is the previews a second that no chain waits for. LeisureBurst covers a small cluster, whose nodes so get all at once.
	LeisureRate  = 2000
	LeisureBurst = 256
	// After blockedAfter in one write, a worker leaves its place to another.
	blockedAfter = 2 * time.Millisecond
)

// courier sends the previews and probes.
type courier struct {
	wake    wake.Flag
	leisure *rate.Limiter

	// mu comes after the service's. The state changes only under both.
	mu    sync.Mutex
	state *state.State
	// heartbeat goes with each preview.
	heartbeat time.Duration
	// The queues may also have streams whose parcels have left.
	urgent, leisurely []*stream
}

// parcel is what a node is owed. The courier's mutex guards it.
type parcel struct {
	// previewFor is the node's name if a preview is due, with the shards in concerns.
	previewFor cluster.NodeName
	concerns   []cluster.ShardID
	probe      *feed.Down
	urgency    urgency
}

type urgency int

const (
	nothingDue urgency = iota
	leisurely
	urgent
)

func urgentIf(awaited bool) urgency {
	if awaited {
		return urgent
	}
	return leisurely
}

func newCourier() *courier {
	return &courier{wake: wake.New(), leisure: rate.NewLimiter(LeisureRate, LeisureBurst)}
}

// start has the parcels sent until ctx ends.
func (k *courier) start(ctx context.Context) {
	for range max(cores.Count()/2, 1) {
		go k.work(ctx)
	}
}

// previewLocked has a session's node sent its own record and these shards. It needs the service's mutex too.
func (k *courier) previewLocked(c *stream, u urgency, shards ...cluster.ShardID) {
	p := &c.parcel
	p.previewFor = c.peer.Node
	for _, shard := range shards {
		if i, has := slices.BinarySearch(p.concerns, shard); !has {
			p.concerns = slices.Insert(p.concerns, i, shard)
		}
	}
	k.raiseLocked(c, u)
}

func (k *courier) probe(c *stream, checks []cluster.Peer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c.parcel.probe = &feed.Down{Probe: true, Check: checks}
	k.raiseLocked(c, urgent)
}

// cancel follows the end of a session.
func (k *courier) cancel(c *stream) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c.parcel = parcel{}
}

func (k *courier) raiseLocked(c *stream, u urgency) {
	if u > c.parcel.urgency {
		c.parcel.urgency = u
		k.queueLocked(c)
	}
}

// queueLocked passes over a stream that is being written to, so that a node which has stopped reading holds one worker and one parcel.
func (k *courier) queueLocked(c *stream) {
	switch {
	case c.delivering:
		return
	case c.parcel.urgency == urgent:
		k.urgent = append(k.urgent, c)
	case c.parcel.urgency == leisurely:
		k.leisurely = append(k.leisurely, c)
	default:
		return
	}
	k.wake.Raise()
}

func (k *courier) work(ctx context.Context) {
	for {
		c, messages, paced := k.next()
		if c == nil {
			select {
			case <-ctx.Done():
				return
			case <-k.wake:
			case <-paced:
			}
			continue
		}
		var frames []byte
		for _, m := range messages {
			frames = append(frames, feed.Encode(m)...)
		}
		successor := time.AfterFunc(blockedAfter, func() { k.work(ctx) })
		if c.send(frames) != nil {
			_ = c.conn.Close()
		}
		k.mu.Lock()
		c.delivering = false
		k.queueLocked(c)
		k.mu.Unlock()
		if !successor.Stop() {
			return
		}
	}
}

// next returns a stream and its messages, or else a channel that tells when the pace allows more, if any are left.
func (k *courier) next() (c *stream, messages []*feed.Down, paced <-chan time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case hasDue(&k.urgent, urgent):
		c = k.urgent[0]
	case !hasDue(&k.leisurely, leisurely):
		return nil, nil, nil
	case k.leisure.Allow():
		c = k.leisurely[0]
	default:
		return nil, nil, time.After(blockedAfter)
	}
	p := c.parcel
	c.parcel, c.delivering = parcel{}, true
	if p.probe != nil {
		messages = append(messages, p.probe)
	}
	if p.previewFor != "" {
		down := &feed.Down{Heartbeat: k.heartbeat}
		if k.state.Placed() {
			down.Preview = k.state.Preview(p.previewFor, p.concerns)
		}
		messages = append(messages, down)
	}
	if len(k.urgent)+len(k.leisurely) > 1 {
		k.wake.Raise()
	}
	return c, messages, nil
}

// hasDue shortens the queue until its first stream has a parcel of that urgency, and reports whether there is one.
func hasDue(queue *[]*stream, u urgency) bool {
	for ; len(*queue) > 0; *queue = (*queue)[1:] {
		if c := (*queue)[0]; c.parcel.urgency == u && !c.delivering {
			return true
		}
		(*queue)[0] = nil
	}
	return false
}
