package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// routes is one version of the cluster's map, with the lanes, which later versions
// keep. Each shard has perShard of them in a row: one for each class of write,
// and then a pair for each member that may be read: on its link for reads, and on that for small writes.
type routes struct {
	chart *cluster.Map
	// owners is the chart's, with what shards have said since.
	owners   cluster.Owners
	lanes    []*lane
	perShard int
}

const (
	// maxReaders bounds what a bad map can make the client allocate.
	maxReaders = 8
	// tagStride is a power of two above the index of any lane.
	tagStride = 4 * maxReaders * cluster.MaxShards
)

// enqueue gives a call to its lane.
func (d *Dispatcher) enqueue(partition string, k *Call, now instant) *Failure {
	r := d.routes.Load()
	if r == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		if r = d.routes.Load(); r == nil {
			return d.unrouted.add(k, now)
		}
	}
	l := r.laneOf(cluster.HashOf(partition), k)
	var shed bool
	if k.expendable, shed = r.lighterThan(l).judge(k, now); shed {
		return errShedEvenly
	}
	return l.add(k, now)
}

func (r *routes) laneOf(h cluster.Hash, k *Call) *lane {
	place := int(smallWrites)
	switch {
	case k.Kind == wire.KindRead && !wire.IsQueued(k.Request):
		if place = int(reads); k.withWrites {
			place++
		}
		if readers := (r.perShard - int(reads)) / 2; readers > 1 {
			place += 2 * rand.IntN(readers)
		}
	case len(k.Request) >= wire.Large, k.Kind == wire.KindRead && !k.withWrites:
		place = int(largeWrites)
	}
	return r.lanes[int(r.owners.Locate(h))*r.perShard+place]
}

// learn applies a delta of the map, and redirects the calls whose node has changed.
func (d *Dispatcher) learn(delta *cluster.Delta) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	old := d.routes.Load()
	first := old == nil
	switch {
	case d.life.Err() != nil:
		return ErrClosed
	case delta.Cluster == "" || delta.Settings.Shards < 1 || delta.Settings.Shards > cluster.MaxShards:
		return fmt.Errorf("the map of cluster %q, with %d shards, is not valid", delta.Cluster, delta.Settings.Shards)
	case first:
		old = d.newRoutes(delta.Settings)
	case delta.Cluster != old.chart.Cluster || delta.Settings.Shards != old.chart.Settings.Shards:
		return fmt.Errorf("the node belongs to cluster %q, not %q", delta.Cluster, old.chart.Cluster)
	case delta.Version <= old.chart.Version:
		return nil
	}
	r := &routes{chart: old.chart.With(delta), lanes: old.lanes, perShard: old.perShard}
	r.owners = r.chart.Owners()
	d.addLanes(r)
	d.routes.Store(r)
	// A repair brings many small deltas, so the lanes of other shards are left alone.
	readdressed := first || len(delta.Removed) > 0 ||
		slices.ContainsFunc(delta.Nodes, func(n cluster.Node) bool { return n.Address != old.chart.Nodes[n.Name].Address })
	now := d.now()
	left := map[*lane]*link{}
	for i, l := range r.lanes {
		if shard := i / r.perShard; readdressed || i >= len(old.lanes) || r.chart.Shards[shard] != old.chart.Shards[shard] {
			to := d.holdLinkLocked(r, i)
			from := l.retarget(to, now)
			if left[l] = from; from != to && l.hasCalls() {
				d.redirected.Add(1)
			}
		}
	}
	for l, n := range left {
		d.releaseLinkLocked(n, l)
	}
	if first {
		for _, k := range d.unrouted.close() {
			_ = r.laneOf(k.hash(), k).adopt(k, now) // no lane closes while the client lives
		}
	}
	return nil
}

func (l *lane) hasCalls() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.isEmpty()
}

// holdLinkLocked returns the link for the lane at an index, or nil if it has nowhere to send.
func (d *Dispatcher) holdLinkLocked(r *routes, index int) *link {
	to, ok := r.endpointOf(index)
	if !ok {
		return nil
	}
	n := d.links[to]
	if n == nil {
		n = newLink(d, to)
		d.links[to] = n
	}
	n.holders = append(n.holders, r.lanes[index])
	return n
}

func (d *Dispatcher) releaseLinkLocked(n *link, l *lane) {
	if n == nil {
		return
	}
	// A lane that has kept its link is listed twice.
	i := slices.Index(n.holders, l)
	if n.holders = slices.Delete(n.holders, i, i+1); len(n.holders) == 0 {
		n.end()
		delete(d.links, n.endpoint)
	}
}

func (d *Dispatcher) holdersOf(n *link) []*lane {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(n.holders)
}

func (d *Dispatcher) newRoutes(settings cluster.Settings) *routes {
	r := &routes{perShard: int(reads) + 2}
	if d.options.SpreadReads {
		r.perShard = int(reads) + 2*min(max(settings.Replicas, 1), maxReaders)
	}
	return r
}

// addLanes gives the chart's new shards theirs.
func (d *Dispatcher) addLanes(r *routes) {
	least := min(max(allRoom/len(r.chart.Shards), frameTarget), maxInFlight)
	for i := len(r.lanes); i < len(r.chart.Shards)*r.perShard; i++ {
		l := &lane{owner: d, shard: cluster.ShardID(i / r.perShard), index: uint64(i)}
		l.waiting.arrived.BeginIn(l.firstWaiting[:])
		l.sent.recent.BeginIn(l.firstSent[:])
		if l.flow = newFlow(least); i%r.perShard == int(largeWrites) {
			l.flow = newFlow(8 * least)
		}
		r.lanes = append(r.lanes, l)
	}
}

// endpointOf returns where the lane at an index sends: writes to the head, and reads from the tail backwards.
func (r *routes) endpointOf(index int) (endpoint, bool) {
	full := r.chart.Shards[index/r.perShard].FullMembers()
	if len(full) == 0 {
		return endpoint{}, false
	}
	on, member := class(index%r.perShard), full[0]
	if place := int(on - reads); place >= 0 {
		on, member = [...]class{reads, smallWrites}[place%2], full[len(full)-1-place/2%len(full)]
	}
	node, ok := r.chart.Nodes[member.Node]
	return endpoint{member.Peer, node.Address, on}, ok
}
