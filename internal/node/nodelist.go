package node

import (
	"maps"
	"sync"

	"example.com/catena/internal/base/protocol/cluster"
)

// nodeList notes when the cluster's nodes, or their addresses, have changed.
type nodeList struct {
	newest func() *cluster.Map

	mu      sync.Mutex
	seen    *cluster.Map
	version uint64
}

// since returns a version of the map that had the present nodes, and that changes only with them.
func (l *nodeList) since() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if m := l.newest(); m != nil && m != l.seen {
		if l.seen == nil || !maps.EqualFunc(m.Nodes, l.seen.Nodes, func(a, b cluster.Node) bool { return a.Address == b.Address }) {
			l.version = uint64(m.Version)
		}
		l.seen = m
	}
	return l.version
}
