// Package agent is a storage node's side of the membership service. It
// registers the node with the leader, sends its heartbeats and reports, and
// keeps a mirror of the map. The mirror holds only committed state of one
// cluster, and its version never goes down.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/membership/feed"
)

// Options describe the node to an Agent.
type Options struct {
	Network *transport.Network
	// Addresses are members of the service. One that runs is enough to find the others.
	Addresses []string
	// Binding is what the node's folder has. Bind stores another, before the node acts under it.
	Binding      cluster.Binding
	Bind         func(cluster.Binding) error
	Registration cluster.Registration
	// StoreRemoved makes the folder's later runs register as removed. It may be nil.
	StoreRemoved func() error
	// Memos is called for every registration, and must not block.
	Memos func() []cluster.Memo
	// ShardCounts and AsideFiles are like Memos, and may be nil.
	ShardCounts func() cluster.ShardCounts
	AsideFiles  func() []cluster.AsideFile
	// Memory and Levels may be nil.
	Memory Memory
	Levels LevelStore
	// Health is called for every heartbeat, and must not block.
	Health func() cluster.Health
	// Check is given the peers whose links the leader wants tried. It must not block, and may be nil.
	Check func([]cluster.Peer)
	// TryDisk makes one small synced write. It is called after a stall, from one
	// goroutine. If it is nil, a disk is trusted as soon as its stall ends.
	TryDisk func() error
	// OnMap is called from one goroutine, in version order. Versions that arrive
	// while it runs are merged into the next call. The shards that concern the node, and
	// their nodes, may be far ahead of the rest of the map: a version can come again with
	// more of them, and a shard can be in changed twice, the later one last.
	OnMap  func(v *View, changed []*cluster.Config)
	Logger *slog.Logger
}

// Agent is safe for concurrent use.
type Agent struct {
	options Options
	mirror  mirror
	clock   atomic.Pointer[feed.Reading]
	bounds  atomic.Pointer[bounds]
	// unpassed is a time that most members' clocks have not passed.
	unpassed atomic.Pointer[feed.Reading]
	silence  atomic.Int64
	trial    trial
	newMap   wake.Flag
	// layoutDue is raised with each map that may have another cluster.Layout.
	layoutDue wake.Flag
	workers   sync.WaitGroup
	fail      context.CancelCauseFunc

	// firsthand is the last map that came from a leader, and not from a peer.
	firsthand atomic.Pointer[cluster.Map]

	// acting is held while Bind or OnMap runs, and to change binding.
	acting  sync.Mutex
	binding atomic.Pointer[cluster.Binding]
	// storingLevels is held while StoreLevels runs.
	storingLevels sync.Mutex
	// actsAt is the release.Level of the last whole map that OnMap has had.
	actsAt atomic.Uint32
	// removed is set once the service has said so, and stored once the folder has that.
	removed, stored atomic.Bool

	mu        sync.Mutex
	links     map[string]*link
	firstEcho time.Time
	// relayed is what the leaders have read of most members' clocks.
	relayed bounds
	rosters rosters
	// leader is the link that outranks all others that claim to lead, or nil.
	leader    *link
	heartbeat time.Duration
	// askedAt is when a client last asked for the map.
	askedAt time.Time
	reports map[cluster.ShardID]cluster.Report
	unsent  map[cluster.ShardID]struct{}
	// refusal is why the leader turned the node away. The preview that follows an accepted hello clears it.
	refusal string
	disk    diskReport
	calls   callsReport
	// previews wait for OnMap.
	previews []*cluster.Delta
	closures closures
}

// Past maxPreviews, further ones are dropped. The map brings their content anyway.
const maxPreviews = 256

// firstHeartbeat is the interval until a leader has named one.
const firstHeartbeat = 100 * time.Millisecond

// New returns an agent that does nothing until Run is called.
func New(o Options) *Agent {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.Memory != nil {
		// The first map of this run may be of a service on older folders, and a later leader must still hear what the folder had.
		o.Registration.Layout = o.Memory.Layout()
	}
	a := &Agent{
		rosters: rosters{own: feed.Roster{Members: o.Addresses}},
		options: o, trial: trial{due: wake.New()}, newMap: wake.New(), layoutDue: wake.New(), links: map[string]*link{}, heartbeat: firstHeartbeat,
		reports: map[cluster.ShardID]cluster.Report{}, unsent: map[cluster.ShardID]struct{}{},
	}
	a.binding.Store(&o.Binding)
	return a
}

// Run returns nil when ctx ends. It returns an error if Bind fails. It outlasts
// every other failure, and whatever answers at the members' addresses.
func (a *Agent) Run(ctx context.Context) error {
	if len(a.options.Addresses) == 0 {
		return errors.New("no address of the membership service was given")
	}
	running, fail := context.WithCancelCause(ctx)
	a.fail = fail
	a.relink(running)
	if a.options.TryDisk != nil {
		// Nothing waits for this, since a stalled disk may never let it end.
		go a.trial.run(running, a.options.TryDisk, a.Nudge)
	}
	if a.options.Memory != nil {
		a.workers.Go(func() { a.remember(running) })
		a.workers.Go(func() { a.rememberLayout(running) })
	}
	a.workers.Go(func() { a.exchangeMaps(running) })
	a.deliverMaps(running)
	a.workers.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (a *Agent) deliverMaps(ctx context.Context) {
	var delivered cluster.MapVersion
	var early ahead
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.newMap:
		}
		a.mu.Lock()
		previews, closing := a.previews, a.closures.due
		a.previews, a.closures.due = nil, nil
		a.mu.Unlock()
		var changed []*cluster.Config
		m, d := a.mirror.since(delivered)
		newer := m != nil && m.Version > delivered
		if newer {
			if delivered, changed = m.Version, d.Shards; m.Count() > 0 {
				a.layoutDue.Raise()
			}
		}
		if view, changed := early.merge(m, changed, previews); view != nil && (newer || len(previews)+len(closing) > 0) {
			a.act(view, a.withClosures(view, changed, closing))
		}
		if newer && a.actsAt.Swap(uint32(m.Levels.InForce)) != uint32(m.Levels.InForce) {
			a.Nudge()
		}
	}
}

// Map returns the newest map, or nil before the first.
func (a *Agent) Map() *cluster.Map { return a.mirror.current.Load() }

// Report replaces the shard's last report, and sends it at once unless the next heartbeat will do. It never blocks.
func (a *Agent) Report(r cluster.Report) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !r.CanWait(a.reports[r.Shard]) {
		a.nudgeLocked()
	}
	a.reports[r.Shard], a.unsent[r.Shard] = r, struct{}{}
}

// Nudge sends a heartbeat now. It never blocks.
func (a *Agent) Nudge() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.nudgeLocked()
}

func (a *Agent) nudgeLocked() {
	if a.leader != nil {
		a.leader.wake.Raise()
	}
}

// relink keeps a link to exactly the members in the rosters.
func (a *Agent) relink(ctx context.Context) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.relinkLocked(ctx)
}

func (a *Agent) relinkLocked(ctx context.Context) {
	addresses := slices.Concat(a.rosters.own.Members, a.rosters.empty)
	for address, l := range a.links {
		if !slices.Contains(addresses, address) {
			l.stop()
			delete(a.links, address)
		}
	}
	for _, address := range addresses {
		if a.links[address] == nil {
			l := &link{agent: a, address: address, wake: wake.New()}
			a.links[address] = l
			linked, stop := context.WithCancel(ctx)
			l.stop = stop
			a.workers.Go(func() { l.run(ctx, linked) })
		}
	}
}

func (a *Agent) chooseLeaderLocked() {
	a.leader = nil
	for _, l := range a.links {
		if l.leading > 0 && (a.leader == nil || l.outranks(a.leader)) {
			a.leader = l
		}
	}
	a.nudgeLocked()
}

func (a *Agent) updated(u *feed.Update) error {
	if err := a.mirror.apply(u.Since, &u.Delta); err != nil {
		return err
	}
	if m := a.Map(); m.Version == u.Delta.Version {
		a.firsthand.Store(m)
	}
	a.newMap.Raise()
	a.paced(u.Heartbeat)
	a.askForMore()
	return nil
}

func (a *Agent) paced(heartbeat time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if heartbeat = max(heartbeat, time.Millisecond); heartbeat < a.heartbeat {
		a.nudgeLocked()
	}
	a.heartbeat = heartbeat
}

func (a *Agent) health() cluster.Health {
	h := a.options.Health()
	h.Levels = a.levels()
	// An upgrade ends on this word, so the folder alone is not enough.
	h.Levels.InForce = min(h.Levels.InForce, release.Level(a.actsAt.Load()))
	h.Unproven = a.options.TryDisk != nil && a.trial.judge(h.DiskWait)
	return h
}

func (a *Agent) previewed(d *cluster.Delta) error {
	if m := a.Map(); d.Settings.Shards < 1 || d.Settings.Shards > cluster.MaxShards || m != nil && (d.Cluster != m.Cluster || d.Settings != m.Settings) {
		return fmt.Errorf("a preview of cluster %q, with %d shards, does not fit the map", d.Cluster, d.Settings.Shards)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refusal = ""
	if len(a.previews) < maxPreviews {
		a.previews = append(a.previews, d)
	}
	a.newMap.Raise()
	return nil
}

// nextMessage returns what l is to send now, and when it is to ask again. A member that
// does not lead gets only a sign of life, by which the members tell which of them hears which nodes.
func (a *Agent) nextMessage(l *link) (*feed.Up, time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leader != l {
		l.session = 0
		return &feed.Up{Node: a.options.Registration.Node}, feed.PingEvery
	}
	up := &feed.Up{Audience: a.hasAudienceLocked()}
	if l.session != l.leading {
		if wait := time.Until(l.quietUntil); wait > 0 {
			return nil, wait
		}
		l.session = l.leading
		up.Hello = &feed.Hello{Term: l.session, Registration: a.registration()}
		up.Reports = slices.Collect(maps.Values(a.reports))
	} else {
		for shard := range a.unsent {
			up.Reports = append(up.Reports, a.reports[shard])
		}
	}
	clear(a.unsent)
	up.Disk, up.Calls = a.disk.take(up.Hello != nil), a.calls.take(up.Hello != nil)
	if memory := a.options.Memory; memory != nil {
		if stored := memory.Facts().Removals.Version; up.Hello != nil || stored != l.removals {
			up.Removals, l.removals = stored, stored
		}
	}
	return up, a.heartbeat
}
