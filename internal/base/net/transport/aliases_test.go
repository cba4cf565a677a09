package transport

import (
	"net"
	"slices"
	"testing"
)

func tableOf(table map[string][]string) *names {
	return newNames(func(host string) (found []net.IPAddr, _ error) {
		for _, ip := range table[host] {
			found = append(found, net.IPAddr{IP: net.ParseIP(ip)})
		}
		if found == nil {
			return nil, &net.DNSError{Name: host, IsNotFound: true}
		}
		return found, nil
	})
}

func TestAddressesMatchByNameOrByIP(t *testing.T) {
	n := tableOf(map[string][]string{"a": {"127.0.0.1"}, "b": {"127.0.0.2"}, "b.example": {"127.0.0.2"}, "c": {"127.0.0.3"}})
	ours := []string{"a:1", "a:2", "b:1", "127.0.0.3:1", "gone:1", "lost:1"}
	got := n.common(t.Context(), ours, []string{"127.0.0.1:1", "b.example:1", "c:1", "gone:1"})
	if want := []string{"a:1", "b:1", "127.0.0.3:1", "gone:1"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestAServerReachesItselfWhereItListens(t *testing.T) {
	const advertised = "127.0.1.1:1"
	n := new(Network)
	if err := n.CheckServer(advertised); err != nil {
		t.Fatal(err)
	}
	listener, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := openSocket(t.Context(), advertised, n.wayTo(advertised))
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}
