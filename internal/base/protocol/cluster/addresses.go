package cluster

import "cmp"

// Addresses says where each node was last known to listen. It is never changed once it is made.
type Addresses map[NodeName]string

// After adds the nodes of m, if that is not nil. A rebuilt service has no address for a node that it
// has not heard, so such a node keeps its last. So does a removed node, which callers may still list.
func (a Addresses) After(m *Map) Addresses {
	if m == nil {
		return a
	}
	next := Addresses{}
	for name, address := range a {
		if address != "" {
			next[name] = address
		}
	}
	for name, n := range m.Nodes {
		next[name] = cmp.Or(n.Address, a[name])
	}
	return next
}
