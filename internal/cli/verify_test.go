package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/replication/verify"
)

func TestVerifyOutlivesTheNodeThatItWasGiven(t *testing.T) {
	var nodes []admin.Node
	var servers []*httptest.Server
	for i := range 2 {
		mux := http.NewServeMux()
		seeds.Routes(mux, func() cluster.ID { return "test" })
		// Each node says that it is the head, and the first dies when it is asked to compare.
		mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
			chain := admin.Shard{Epoch: cluster.Epoch(i), Members: []admin.Member{{Node: nodes[i].Name}}}
			transport.WriteJSON(w, admin.Status{Cluster: "test", Current: true, Nodes: nodes, Shards: []admin.Shard{chain}})
		})
		mux.HandleFunc(verify.Path, func(w http.ResponseWriter, _ *http.Request) {
			if i == 0 {
				_ = servers[0].Listener.Close()
				servers[0].CloseClientConnections()
			}
			transport.WriteJSON(w, verify.Result{Equal: true})
		})
		server := testport.Server(t, mux)
		address := server.Listener.Addr().String()
		servers, nodes = append(servers, server), append(nodes, admin.Node{Name: cluster.NodeName(address), Address: address, State: cluster.NodeUp})
	}
	for _, server := range servers {
		server.Start()
	}
	var out strings.Builder
	if code := Main(t.Context(), []string{"verify", "--cluster", nodes[0].Address}, &Console{Out: &out, Err: &out}); code != 0 {
		t.Errorf("exit code %d: %s", code, &out)
	}
}

func TestVerifyWaitsForAHeadThatHasFailedOnlyOnce(t *testing.T) {
	const shards = 10
	var nodes []admin.Node
	var failures atomic.Int64
	var servers []*httptest.Server
	for i := range 2 {
		mux := http.NewServeMux()
		seeds.Routes(mux, func() cluster.ID { return "test" })
		// The second node leads all shards once the first has failed.
		mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
			status, head := admin.Status{Cluster: "test", Current: true, Nodes: nodes}, min(failures.Load(), 1)
			for id := range cluster.ShardID(shards) {
				status.Shards = append(status.Shards, admin.Shard{ID: id, Epoch: cluster.Epoch(head), Members: []admin.Member{{Node: nodes[head].Name}}})
			}
			transport.WriteJSON(w, status)
		})
		mux.HandleFunc(verify.Path, func(w http.ResponseWriter, _ *http.Request) {
			if i == 0 {
				failures.Add(1)
				panic(http.ErrAbortHandler)
			}
			transport.WriteJSON(w, verify.Result{Equal: true})
		})
		server := testport.Server(t, mux)
		address := server.Listener.Addr().String()
		servers, nodes = append(servers, server), append(nodes, admin.Node{Name: cluster.NodeName(address), Address: address, State: cluster.NodeUp})
	}
	for _, server := range servers {
		server.Start()
	}
	var out strings.Builder
	code := Main(t.Context(), []string{"verify", "--cluster", nodes[1].Address}, &Console{Out: &out, Err: &out})
	if code != 0 || failures.Load() > shardsPerHead {
		t.Errorf("the failed head was asked %d times; exit code %d: %s", failures.Load(), code, &out)
	}
}

func TestVerifySaysWhyAComparisonWasRepeated(t *testing.T) {
	const reason = `shard 0 on node "db2": the chain changed during the comparison`
	var asked atomic.Int64
	head := testport.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != verify.Path:
			http.NotFound(w, r)
		case asked.Add(1) == 1:
			http.Error(w, reason, http.StatusServiceUnavailable)
		default:
			transport.WriteJSON(w, verify.Result{Equal: true})
		}
	}))
	address := head
	status := &admin.Status{Nodes: []admin.Node{{Name: "db1", Address: address}}, Shards: []admin.Shard{{Members: []admin.Member{{Node: "db1"}}}}}
	var newest sharedStatus
	newest.Store(status)
	c := verifyCommand{clusterFlags: clusterFlags{Cluster: address, Timeout: 100 * time.Millisecond}}

	for _, want := range []bool{true, false} {
		newest.operator = admin.NewClient(&c.Network, []string{address})
		v := c.compare(t.Context(), new(transport.Network).HTTPClient(), &newest, 0)
		if text := v.String(); !v.Equal || strings.Contains(text, reason) != want {
			t.Errorf("after %d requests, verify printed %q", asked.Load(), text)
		}
	}
}

func TestVerifyFailsWhileARangeHasNoShard(t *testing.T) {
	mux := http.NewServeMux()
	server := testport.Server(t, mux)
	node := admin.Node{Name: "only", Address: server.Listener.Addr().String(), State: cluster.NodeUp}
	seeds.Routes(mux, func() cluster.ID { return "test" })
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, admin.Status{
			Cluster: "test", Current: true, Nodes: []admin.Node{node},
			Shards: []admin.Shard{{Members: []admin.Member{{Node: node.Name}}}}, LostRanges: []cluster.HashRange{cluster.HashOf("p").Alone()},
		})
	})
	mux.HandleFunc(verify.Path, func(w http.ResponseWriter, _ *http.Request) { transport.WriteJSON(w, verify.Result{Equal: true}) })
	server.Start()
	var out strings.Builder
	if code := Main(t.Context(), []string{"verify", "--cluster", node.Address}, &Console{Out: &out, Err: &out}); code != 1 || !strings.Contains(out.String(), "no shard owns") {
		t.Errorf("exit code %d: %s", code, &out)
	}
}

func TestVerifyFindsANewHeadAfterAShardWasAdded(t *testing.T) {
	mux := http.NewServeMux()
	server := testport.Server(t, mux)
	node := admin.Node{Name: "only", Address: server.Listener.Addr().String(), State: cluster.NodeUp}
	seeds.Routes(mux, func() cluster.ID { return "test" })
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		members := []admin.Member{{Node: node.Name}}
		transport.WriteJSON(w, admin.Status{Cluster: "test", Current: true, Nodes: []admin.Node{node}, Shards: []admin.Shard{{Members: members}, {ID: 1, Members: members}}})
	})
	mux.HandleFunc(verify.Path, func(w http.ResponseWriter, _ *http.Request) { transport.WriteJSON(w, verify.Result{Equal: true}) })
	server.Start()
	var newest sharedStatus
	newest.Store(&admin.Status{Shards: make([]admin.Shard, 1)})
	c := verifyCommand{clusterFlags: clusterFlags{Cluster: node.Address, Timeout: time.Minute}}
	newest.operator = admin.NewClient(&c.Network, []string{node.Address})
	if v := c.compare(t.Context(), server.Client(), &newest, 0); !v.Equal {
		t.Error(v.String())
	}
}
