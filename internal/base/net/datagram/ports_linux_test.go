package datagram

import (
	"net/netip"
	"testing"

	"example.com/catena/internal/base/files/quota"
)

func TestTheClientsOfAProcessTakeFewOfItsFilesForPorts(t *testing.T) {
	const files = 1024
	defer quota.SetAside(quota.OpenFiles() - files)()
	most, before := quota.OpenFiles().Ports(), openPorts.Load()
	var sockets []*Socket
	distinct := map[*port]bool{}
	for len(sockets) <= most {
		s := NewSocket()
		sockets = append(sockets, s)
		for range 3 {
			if p := s.portFor(netip.MustParseAddr("127.0.0.1")); p != nil {
				distinct[p] = true
			}
		}
	}
	if len(distinct) == 0 || len(distinct) > most {
		t.Errorf("%d clients have %d ports", len(sockets), len(distinct))
	}
	for _, s := range sockets {
		s.Close()
	}
	if left := openPorts.Load() - before; left != 0 {
		t.Errorf("%d ports still count", left)
	}
}
