package feed

import (
	"cmp"

	"example.com/catena/internal/base/protocol/cluster"
)

// NewsPath is where nodes and members serve News, and nodes take it, as JSON. The parameter "since" is the version that it follows.
const NewsPath = "/internal/membership/news"

// MaxNews bounds its size.
const MaxNews = 64 << 20

// News is a part of the map that does not come from the leader, with the service that it is of.
type News struct {
	Binding cluster.Binding
	Delta   cluster.Delta
	// Roster comes from nodes. It leads one that was away while all members were replaced to the new ones.
	Roster Roster
}

// Roster lists the addresses of the service's members, as of that generation and version.
type Roster struct {
	Generation cluster.Generation
	Version    uint64
	Members    []string
}

// Supersedes reports whether r is a later list than old.
func (r Roster) Supersedes(old Roster) bool {
	return cmp.Or(cmp.Compare(r.Generation, old.Generation), cmp.Compare(r.Version, old.Version)) > 0 && len(r.Members) > 0
}
