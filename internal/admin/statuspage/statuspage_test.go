package statuspage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

// large has 120 nodes and 600 shards. The rack r3 is down, and each chain has a joiner.
func large(context.Context) *admin.Overview {
	name := func(i int) cluster.NodeName { return cluster.NodeName(fmt.Sprintf("<b>%d", i%120)) }
	s := &admin.Status{Current: true, Settings: cluster.Settings{Replicas: 3}}
	for i := range 120 {
		n := admin.Node{Name: name(i), Rack: fmt.Sprint("r", i%4), State: cluster.NodeUp}
		if i%4 == 3 {
			n.State = cluster.NodeDown
		}
		s.Nodes = append(s.Nodes, n)
	}
	for i := range 600 {
		s.Shards = append(s.Shards, admin.Shard{
			ID: cluster.ShardID(i), Available: true, Problem: string(name(4*i+2)) + " is catching up", WaitsFor: []cluster.NodeName{name(4*i + 2)},
			Members: []admin.Member{{Node: name(4 * i), State: cluster.Full}, {Node: name(4*i + 1), State: cluster.Full}, {Node: name(4*i + 2), State: cluster.Joiner}},
		})
	}
	return &admin.Overview{Time: time.Now(), Status: s, Activity: map[cluster.NodeName]*admin.Activity{
		name(0): {Replicas: []admin.ReplicaActivity{{Shard: 30, Writes: 12345}, {Shard: 9999, Writes: 1}}},
		name(2): {Replicas: []admin.ReplicaActivity{{Shard: 0, Missing: 1500, MostMissing: 2000}}},
		name(6): {Replicas: []admin.ReplicaActivity{{Shard: 1, Copying: true, Copied: 3 << 20}}},
	}}
}

func get(s *server, target string) string {
	w := httptest.NewRecorder()
	s.servePage(w, httptest.NewRequest(http.MethodGet, target, nil))
	return w.Body.String()
}

func TestALargeClusterInTroubleStaysShort(t *testing.T) {
	s := &server{gather: large}
	page := get(s, "/")
	for _, want := range []string{"all 30 nodes of rack r3 are down", "and 24 more", "12,345", "lacks 1,500 entries", `value="500" max="2000"`, "3.0 MiB so far", "590 more"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	if findings, rows := strings.Count(page, "<li>"), strings.Count(page, "<tr>"); findings != 2 || rows > 50 {
		t.Errorf("%d findings and %d rows", findings, rows)
	}
	for query, want := range map[string]int{"all": 600, "node=%3Cb%3E2": 20, "shard=599": 1, "shard=%3Cb%3Ex": 0} {
		page := get(s, "/?"+query)
		if got := strings.Count(page, `class="chain"`); got != want {
			t.Errorf("?%s shows %d chains, want %d", query, got, want)
		}
		if strings.Contains(page, "<b>2") || strings.Contains(page, "<b>x") {
			t.Errorf("?%s turns a name into markup", query)
		}
	}
}

func TestTheClusterIsAskedOnlyForViewersAndOnceForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		s := &server{gather: func(context.Context) *admin.Overview {
			asked++
			return &admin.Overview{Time: time.Now(), Status: admin.Describe(nil)}
		}}
		for round := 1; round <= 2; round++ {
			for range 5 {
				if page := get(s, "/"); !strings.Contains(page, "has had no map") {
					t.Fatal(page)
				}
			}
			if time.Sleep(time.Hour); asked != round {
				t.Fatalf("asked %d times in %d rounds", asked, round)
			}
		}
	})
}

func TestACommandGetsNoOverviewFromBeforeItsQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked []time.Time
		s := &server{gather: func(context.Context) *admin.Overview {
			asked = append(asked, time.Now())
			time.Sleep(freshFor / 4)
			return &admin.Overview{Time: time.Now(), Status: &admin.Status{Current: true}}
		}}
		s.overview(t.Context(), time.Now())
		s.overview(t.Context(), time.Now())
		if len(asked) != 2 || asked[1].Sub(asked[0]) != freshFor {
			t.Errorf("the cluster was asked at %v", asked)
		}
	})
}
