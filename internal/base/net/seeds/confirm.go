package seeds

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	// listTimeout bounds one seed's list of addresses, and then the look-ups of its names.
	listTimeout = 2 * time.Second
	maxList     = 4 << 20
)

// Unconfirmed says that only one cluster was named, but that it is not known to have most of the seeds.
type Unconfirmed struct {
	Cluster cluster.ID
	// NoMap says that the seeds which named it have no map of it, as before a rebuild.
	NoMap   bool
	answers string
}

func (u *Unconfirmed) Error() string {
	return "too few addresses answer to tell which cluster is meant: " + u.answers +
		", which that cluster does not list as its own. Correct them, or give the ID of the cluster that you mean"
}

// confirm returns an error unless most seeds belong to the cluster: they have named it, or it lists them
// as its servers. So a lone survivor is believed, since it knows its dead peers, and a lone stranger is not.
func (s *Survey) confirm(id cluster.ID) error {
	t, _ := s.latest()
	namedIt := func(a answer) bool { return a.cluster == id }
	if t.mostAre(namedIt) {
		return nil
	}
	noMap := true
	for _, witness := range t.of(id) {
		servers, err := fetch[Servers](s, witness.Endpoint, AddressesPath, listTimeout, maxList)
		listed := s.listed(t.silent(), servers)
		if t.mostAre(func(a answer) bool { return namedIt(a) || slices.Contains(listed, a.place()) }) {
			return nil
		}
		noMap = noMap && err == nil && !servers.HasMap
	}
	return &Unconfirmed{id, noMap, t.describe([]cluster.ID{id})}
}

func (a answer) place() string { return cmp.Or(a.IP, a.Address) }

// listed returns the places in t that lead to one of the servers. A node without an address may be at any.
func (s *Survey) listed(t tally, servers Servers) []string {
	var places []string
	for _, a := range t {
		places = append(places, a.place())
	}
	ctx, cancel := context.WithTimeout(s.life, listTimeout)
	defer cancel()
	known := transport.Common(ctx, places, slices.Concat(servers.Nodes, servers.Members))
	others := slices.DeleteFunc(places, func(place string) bool { return slices.Contains(known, place) })
	for _, address := range servers.Nodes {
		if address == "" && len(others) > 0 {
			known, others = append(known, others[0]), others[1:]
		}
	}
	return known
}
