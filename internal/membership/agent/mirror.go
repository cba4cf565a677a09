package agent

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// mirror is the node's copy of the map. It notes the version of the delta that
// last brought each part. That may be later than the change itself, so a delta
// from the mirror may repeat something, but never misses anything.
type mirror struct {
	current atomic.Pointer[cluster.Map]

	mu sync.Mutex
	// nodes also lists the nodes that were removed.
	nodes  map[cluster.NodeName]cluster.MapVersion
	shards []cluster.MapVersion
	// routes is like shards, but leaves out the changes that only open an epoch. No client acts on those, and they are half of a repair.
	routes []cluster.MapVersion
	// nodesAt is the highest version in nodes. Most deltas have no node, and need not look at each.
	nodesAt cluster.MapVersion
	// whole encodes the map once for all the clients that start while it lasts.
	whole atomic.Pointer[func() []byte]

	// packing guards large, the last answer with many changes. After a failure all clients ask for nearly the same.
	packing sync.Mutex
	large   struct {
		since, version cluster.MapVersion
		changes        int
		packed         []byte
	}
}

// manyChanges are worth sharing.
const manyChanges = 128

// packedSince is the reply for wire.MapTag, which goes by routes. It may begin earlier, and so repeat up to as many changes as it has to bring.
func (r *mirror) packedSince(version cluster.MapVersion) []byte {
	_, d := r.changes(version, &r.routes)
	if d == nil {
		return nil
	}
	changes := len(d.Nodes) + len(d.Shards)
	if changes < manyChanges {
		return wire.PackMap(encodeDelta(d))
	}
	r.packing.Lock()
	defer r.packing.Unlock()
	if l := &r.large; l.version < d.Version || l.since > version || l.changes > 2*changes {
		l.since, l.version, l.changes, l.packed = version, d.Version, changes, wire.PackMap(encodeDelta(d))
	}
	return r.large.packed
}

// apply takes in what changed after since.
func (r *mirror) apply(since cluster.MapVersion, d *cluster.Delta) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.current.Load()
	switch {
	case m == nil && (since != 0 || d.Settings.Shards < 1 || d.Settings.Shards > cluster.MaxShards):
		return fmt.Errorf("the first map, of %d shards since version %d, is not a whole one", d.Settings.Shards, since)
	case m == nil:
		r.nodes = map[cluster.NodeName]cluster.MapVersion{}
	case since > m.Version || d.Cluster != m.Cluster || d.Settings != m.Settings:
		return fmt.Errorf("the changes to cluster %q since version %d do not fit version %d of cluster %q", d.Cluster, since, m.Version, m.Cluster)
	case d.Version <= m.Version:
		return nil
	}
	for _, name := range d.Removed {
		r.nodes[name], r.nodesAt = d.Version, d.Version
	}
	for _, n := range d.Nodes {
		r.nodes[n.Name], r.nodesAt = d.Version, d.Version
	}
	old := m
	m = m.With(d)
	r.routes = append(r.routes, make([]cluster.MapVersion, len(m.Shards)-len(r.routes))...)
	r.shards = append(r.shards, make([]cluster.MapVersion, len(m.Shards)-len(r.shards))...)
	for _, c := range d.Shards {
		if c == nil || int(c.Shard) >= len(r.shards) {
			continue
		}
		if r.shards[c.Shard] = d.Version; !onlyOpens(old, d.Version, c) {
			r.routes[c.Shard] = d.Version
		}
	}
	r.whole.Store(new(sync.OnceValue(func() []byte { return r.encode(0) })))
	r.current.Store(m)
	return nil
}

// onlyOpens reports whether c, of that version, differs from the map's in nothing else. A later generation replaces all of a client's map.
func onlyOpens(m *cluster.Map, version cluster.MapVersion, c *cluster.Config) bool {
	if m == nil || m.Version.Generation() != version.Generation() || int(c.Shard) >= len(m.Shards) || m.Shards[c.Shard].Epoch != c.Epoch {
		return false
	}
	opened := *m.Shards[c.Shard]
	opened.Open = true
	return reflect.DeepEqual(&opened, c)
}

// encodedSince is since in JSON.
func (r *mirror) encodedSince(version cluster.MapVersion) []byte {
	if whole := r.whole.Load(); version == 0 && whole != nil {
		return (*whole)()
	}
	return r.encode(version)
}

func (r *mirror) encode(since cluster.MapVersion) []byte {
	_, d := r.since(since)
	return encodeDelta(d)
}

func encodeDelta(d *cluster.Delta) (encoded []byte) {
	if d != nil {
		encoded, _ = json.Marshal(d) // it has only plain types
	}
	return encoded
}

// since returns the map and what changed in it after version. Both are nil before the first map.
func (r *mirror) since(version cluster.MapVersion) (*cluster.Map, *cluster.Delta) {
	return r.changes(version, &r.shards)
}

func (r *mirror) changes(version cluster.MapVersion, shards *[]cluster.MapVersion) (*cluster.Map, *cluster.Delta) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.current.Load()
	if m == nil {
		return nil, nil
	}
	d := &cluster.Delta{Cluster: m.Cluster, Version: m.Version, Settings: m.Settings, Levels: m.Levels}
	if version >= m.Version {
		return m, d
	}
	var names []cluster.NodeName
	if r.nodesAt > version {
		for name, changed := range r.nodes {
			if changed > version {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	for _, name := range names {
		if n, ok := m.Nodes[name]; ok {
			d.Nodes = append(d.Nodes, n)
		} else {
			d.Removed = append(d.Removed, name)
		}
		d.RemovedRuns = d.RemovedRuns.With(name, m.RemovedRuns[name])
	}
	for id, changed := range *shards {
		if changed > version {
			d.Shards = append(d.Shards, m.Shards[id])
		}
	}
	return m, d
}
