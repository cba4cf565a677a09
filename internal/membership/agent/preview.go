package agent

import (
	"maps"
	"slices"
	"sync"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// View is what a node knows of the cluster: the map, and the previews that are ahead of it.
type View struct {
	Cluster  cluster.ID
	Settings cluster.Settings
	// Level is the one in force.
	Level release.Level
	// Map joins the two when it is first called. That takes time in proportion
	// to the cluster, and most views are replaced before anyone asks.
	Map func() *cluster.Map

	// early are the previews' nodes, and whole is the map, which may be nil.
	early []cluster.Node
	whole *cluster.Map
}

// Node returns what Map would say of a node, without the cost of Map.
func (v *View) Node(name cluster.NodeName) cluster.Node {
	if i := slices.IndexFunc(v.early, func(n cluster.Node) bool { return n.Name == name }); i >= 0 {
		return v.early[i]
	}
	if v.whole == nil {
		return cluster.Node{}
	}
	return v.whole.Nodes[name]
}

// ahead merges previews with the map, so that the node is never given a shard's
// configuration after a later one. Previews and updates may arrive in any order,
// and from different leaders, but a version means the same everywhere.
type ahead struct {
	// shards and nodes have what came from previews that are newer than the map.
	shards map[cluster.ShardID]previewedShard
	nodes  map[cluster.NodeName]previewedNode
	last   *cluster.Delta
}

type previewedShard struct {
	config  *cluster.Config
	version cluster.MapVersion
}

type previewedNode struct {
	cluster.Node
	version cluster.MapVersion
}

// merge takes the map, which may be nil, what has changed in it, and the new previews.
// It returns the view, which is nil while nothing is known, and the configurations to act on.
func (a *ahead) merge(m *cluster.Map, changed []*cluster.Config, previews []*cluster.Delta) (*View, []*cluster.Config) {
	var version cluster.MapVersion
	if m != nil {
		version = m.Version
	}
	if a.shards == nil {
		a.shards, a.nodes = map[cluster.ShardID]previewedShard{}, map[cluster.NodeName]previewedNode{}
	}
	maps.DeleteFunc(a.shards, func(_ cluster.ShardID, s previewedShard) bool { return s.version <= version })
	maps.DeleteFunc(a.nodes, func(_ cluster.NodeName, n previewedNode) bool { return n.version <= version })
	changed = slices.DeleteFunc(changed, func(c *cluster.Config) bool { return a.shards[c.Shard].version > 0 })
	for _, p := range previews {
		// One that gives no view cannot be acted on, so its shards are left to the map.
		if p.Version > version && (m != nil || len(p.Nodes) > 0) {
			changed = append(changed, a.take(p)...)
		}
	}
	switch {
	case len(a.nodes) > 0:
	case m == nil:
		return nil, changed
	default:
		return &View{m.Cluster, m.Settings, m.Levels.InForce, func() *cluster.Map { return m }, nil, m}, changed
	}
	d := &cluster.Delta{Cluster: a.last.Cluster, Version: version + 1, Settings: a.last.Settings, Levels: a.last.Levels}
	if m != nil {
		d.Levels = d.Levels.Join(m.Levels)
	}
	for _, n := range a.nodes {
		d.Nodes = append(d.Nodes, n.Node)
	}
	for _, s := range a.shards {
		d.Shards = append(d.Shards, s.config)
	}
	return &View{d.Cluster, d.Settings, d.Levels.InForce, sync.OnceValue(func() *cluster.Map {
		joined := m.With(d)
		joined.Version = version
		return joined
	}), d.Nodes, m}, changed
}

func (a *ahead) take(p *cluster.Delta) (news []*cluster.Config) {
	a.last = p
	for _, n := range p.Nodes {
		if a.nodes[n.Name].version < p.Version {
			a.nodes[n.Name] = previewedNode{n, p.Version}
		}
	}
	for _, c := range p.Shards {
		if c != nil && c.Shard < cluster.MaxShards && a.shards[c.Shard].version < p.Version {
			a.shards[c.Shard], news = previewedShard{c, p.Version}, append(news, c)
		}
	}
	return news
}
