package membership

import "example.com/catena/internal/admin/retire"

// mayRetire returns the nodes, since one may have joined after the command has read the status.
func (s *service) mayRetire(r *retire.Record) (nodes []retire.Server, _ error) {
	group := s.group.Cluster()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch id := s.clusterIDLocked(); {
	case id == r.Cluster:
		for _, n := range s.state.Delta(0).Nodes {
			nodes = append(nodes, retire.Server{Node: n.Name, Address: n.Address})
		}
	case id != "" || group == "" || group != r.Group && group != r.Cluster:
		return nil, retire.ErrStranger
	}
	r.Group = group
	return nodes, nil
}
