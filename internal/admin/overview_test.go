package admin

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

func statusOf(nodes int) *Status {
	s := &Status{Cluster: "test", Current: true}
	for i := range nodes {
		name := fmt.Sprint("n", i)
		s.Nodes = append(s.Nodes, Node{Name: cluster.NodeName(name), Address: name + ":1", Rack: fmt.Sprint("r", i%2), State: cluster.NodeUp})
	}
	return s
}

// unanswered notes whom each request was for and when it came, and fails it.
type unanswered struct {
	mu    sync.Mutex
	hosts []string
	times []time.Time
}

func (u *unanswered) RoundTrip(r *http.Request) (*http.Response, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.hosts, u.times = append(u.hosts, r.URL.Host), append(u.times, time.Now())
	return nil, http.ErrServerClosed
}

func (u *unanswered) client() *Client {
	return &Client{network: new(transport.Network), http: &http.Client{Transport: u}, addresses: []string{"given:1"}, cluster: "test", direct: true}
}

func TestAllNodesAreAskedAndOnlyAFewAtOnce(t *testing.T) {
	for _, nodes := range []int{askedAtOnce, 1000, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			var u unanswered
			began := time.Now()
			u.client().Gather(t.Context(), statusOf(nodes))
			atOnce := len(slices.DeleteFunc(u.times, began.Before))
			if took := time.Since(began); len(u.hosts) != nodes || atOnce < askedAtOnce || atOnce > askedAtOnce+1 || took > longestAsking {
				t.Errorf("%d of %d nodes were asked in %v, and %d at once", len(u.hosts), nodes, took, atOnce)
			}
		})
	}
}

func TestAnIdleMemberIsAskedFirstForTheOverviewOfALargeCluster(t *testing.T) {
	for nodes, want := range map[int][]string{askedAtOnce: {"given:1"}, askedAtOnce + 1: {"idle:1", "given:1"}} {
		var u unanswered
		c, s := u.client(), statusOf(nodes)
		s.Membership = []ServiceMember{{Address: "idle:1", State: ServiceUp}, {Address: "leader:1", State: ServiceUp, Leader: true}, {Address: "down:1", State: ServiceDown}}
		c.learn(s)
		if _, err := c.Overview(t.Context()); err == nil || !slices.Equal(u.hosts, want) {
			t.Errorf("with %d nodes it asked %v, and gave %v", nodes, u.hosts, err)
		}
	}
}

func TestSlowNodesAreNamedWhetherOrNotTheyAreReplaced(t *testing.T) {
	s := statusOf(6)
	for i, state := range map[int]cluster.NodeState{1: cluster.NodeSlow, 3: cluster.NodeSlow, 4: cluster.NodeUp} {
		s.Nodes[i].State, s.Nodes[i].SlowCause, s.Nodes[i].Problem = state, "sync", "its disk's syncs take 40ms"
	}
	want := []string{
		"2 nodes are slow: n1, n3, all in rack r1 (such as n1: its disk's syncs take 40ms)",
		"node n4 is slow but not replaced: its disk's syncs take 40ms",
	}
	if got := s.Findings(); !slices.Equal(got, want) {
		t.Errorf("the findings are %q", got)
	}
}
