package control

import (
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/release"
)

// A cluster cedes its place to a standby by an entry in each shard's log. It then serves no call until an operator takes it back.

// MayCede returns an error unless the cluster's level lets it cede its place to a standby.
func (c *Cluster) MayCede() error {
	return c.Newest().Level.Allows("ceding to a standby", release.Level3)
}

// Site returns the addresses of the cluster's nodes and members, by which a promotion can find it later.
func (c *Cluster) Site() format.Site {
	s, status := format.Site{Cluster: c.ID}, c.Newest()
	for _, n := range status.Nodes {
		s.Servers = append(s.Servers, n.Address)
	}
	for _, m := range status.Membership {
		s.Servers = append(s.Servers, m.Address)
	}
	return s
}
