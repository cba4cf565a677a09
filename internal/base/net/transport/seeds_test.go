package transport_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// nameFor returns one address for servers that are "hung", "dead", or of the cluster with that ID.
// The cluster "ours" lists all of them.
func nameFor(t *testing.T, servers []string) string {
	port := "0"
	var ips, addresses []string
	var listeners []net.Listener
	for i := range servers {
		ips = append(ips, fmt.Sprint("127.0.7.", i+1))
		listener, err := new(transport.Network).Listen(ips[i] + ":" + port)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
		_, port, _ = net.SplitHostPort(addresses[i])
	}
	for i, kind := range servers {
		mux, id := http.NewServeMux(), func() cluster.ID { return cluster.ID(kind) }
		switch seeds.Routes(mux, id); kind {
		case "hung":
			continue
		case "dead":
			_ = listeners[i].Close()
		case "ours":
			seeds.AddressRoutes(mux, func() seeds.Servers { return seeds.Servers{Nodes: addresses} })
		}
		go func() { _ = (&transport.Network{Insecure: true}).Server(seeds.Guard(id, mux)).Serve(listeners[i]) }()
	}
	return strings.Join(ips, "-") + ".test:" + port
}

func TestEveryAddressOfANameHasASay(t *testing.T) {
	for _, c := range []struct {
		servers   string
		pin, want cluster.ID
		mismatch  bool
	}{
		{servers: "theirs ours ours", mismatch: true},
		{servers: "theirs dead dead"},
		{servers: "theirs retired:old hung ours", pin: "ours", want: "ours"},
		{servers: "hung ours", want: "ours"},
		{servers: "dead dead ours", want: "ours"},
	} {
		t.Run(c.servers, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			network, name := new(transport.Network), nameFor(t, strings.Fields(c.servers))
			client := network.HTTPClient()
			defer client.CloseIdleConnections()
			survey := seeds.Ask(ctx, client, network, []string{name}, c.pin)
			defer survey.Close()
			id, err := survey.Verdict()
			if c.mismatch && id == "ours" {
				id, err = survey.FinalVerdict()
			}
			if id != c.want || errors.Is(err, seeds.ErrWrongCluster) != c.mismatch {
				t.Fatalf("the verdict is %q, %v", id, err)
			}
			for address := range survey.Addresses(id) {
				req, _ := http.NewRequestWithContext(ctx, http.MethodGet, network.URL(address, seeds.Path), nil)
				body, err := transport.Fetch(seeds.Pin(client, id), req)
				if err != nil {
					t.Fatalf("the next request: %v", err)
				}
				_ = body.Close()
			}
		})
	}
}
