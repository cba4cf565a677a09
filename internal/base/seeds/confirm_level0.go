package seeds

import (
	"net/http"

	"example.com/catena/internal/base/transport"
)

// Servers of release 0.5.0 name their peers only in their status.
const (
	statusPath = "/v1/status"
	maxStatus  = 64 << 20
)

func lacksAddresses(err error) bool { return transport.StatusOf(err) == http.StatusNotFound }

func (s *Survey) serversInStatus(witness transport.Endpoint) (servers Servers, _ error) {
	status, err := fetch[struct{ Nodes, Membership []struct{ Address string } }](s, witness, statusPath, askTimeout, maxStatus)
	for _, n := range status.Nodes {
		servers.Nodes = append(servers.Nodes, n.Address)
	}
	for _, m := range status.Membership {
		servers.Members = append(servers.Members, m.Address)
	}
	servers.HasMap = len(servers.Nodes) > 0
	return servers, err
}
