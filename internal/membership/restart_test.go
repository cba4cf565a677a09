package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
)

func TestOnlyAServiceThatWasStoppedAsAWholeStepsAside(t *testing.T) {
	for _, whole := range []bool{false, true} {
		t.Run(fmt.Sprint(whole), func(t *testing.T) {
			r := startRig(t)
			stopped := []*member{r.leader()}
			if whole {
				stopped = r.members
			}
			for _, m := range stopped {
				m.stop()
			}
			r.nodes[3].stop()
			for _, m := range r.members {
				if whole {
					m.start(t)
				}
			}
			r.killAndRepair()
			if aside := r.steppedAside(); aside != whole {
				t.Errorf("a shard has begun an era: %v", aside)
			}
		})
	}
}

// The members come back as bare parts of the group, so their first leader commits nothing of the planner's. One then follows it as a whole member.
func TestARestartedServiceStepsAsideThoughItsFirstLeaderChangedNothing(t *testing.T) {
	t.Run("with its folder", func(t *testing.T) { followBareLeader(t, false) })
	t.Run("with an empty folder", func(t *testing.T) { followBareLeader(t, true) })
}

func followBareLeader(t *testing.T, emptied bool) {
	r := startRig(t)
	for _, m := range r.members {
		m.stop()
	}
	r.nodes[3].stop()
	var bare []*group.Group
	for _, m := range r.members {
		bare = append(bare, m.startBare(t))
	}
	handOver := func(from []*group.Group, to *member) {
		eventually(t, to.Name+" leads", func() bool {
			for _, g := range from {
				g.HandOver(to.Listen)
			}
			return slices.ContainsFunc(bare[0].Survey(t.Context()), func(m group.Sighting) bool { return m.Leading && m.Address == to.Listen })
		})
	}
	handOver(bare[1:], r.members[0])
	heir := r.members[2]
	if heir.stop(); emptied {
		heir.Dir = t.TempDir()
	}
	heir.start(t)
	handOver(bare[:2], heir)
	if r.killAndRepair(); !r.steppedAside() {
		t.Error("no shard has begun an era")
	}
}

func TestARollingRestartOfAQuietServiceIsNoRestartOfTheWhole(t *testing.T) {
	r := startRig(t)
	start := func(m *member) {
		m.start(t)
		r.await("all members are up", func(s *admin.Status) bool {
			return s.Current && !slices.ContainsFunc(s.Membership, func(m admin.ServiceMember) bool { return m.State != admin.ServiceUp })
		})
	}
	first := r.leader()
	first.stop()
	leader := r.leader()
	start(first)
	last := slices.DeleteFunc(r.others(leader), func(m *member) bool { return m == first })[0]
	last.stop()
	// An entry that is none of the planner's commits only once the first member follows. The last cannot be elected without it.
	client := network.HTTPClient()
	defer client.CloseIdleConnections()
	eventually(t, "the first member follows", func() bool {
		body, err := transport.Fetch(client, must(http.NewRequestWithContext(t.Context(), http.MethodPost, network.URL(r.leader().Listen, "/internal/raft/fresh"), nil))(t))
		return err == nil && body.Close() == nil
	})
	start(last)
	r.leader().stop()
	r.nodes[3].stop()
	if r.killAndRepair(); r.steppedAside() {
		t.Error("a shard has begun an era")
	}
}

func (r *rig) steppedAside() bool {
	return slices.ContainsFunc(r.nodes[0].Map().Shards, func(c *cluster.Config) bool { return c.Era > 0 })
}

// startBare runs the member's part in the group, and no service on it.
func (m *member) startBare(t *testing.T) *group.Group {
	o := m.Options
	check(t, o.complete())
	ctx, cancel := context.WithCancel(context.Background())
	g := must(openGroup(ctx, &o, vfs.Default, nil, o.Logger))(t).Group
	mux := http.NewServeMux()
	g.Routes(mux)
	server, l := o.Server(mux), m.listen()
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(l) })
	running.Go(func() { _ = g.Run(ctx) })
	running.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-g.Updates():
			case <-ctx.Done():
			}
		}
	})
	m.stop = sync.OnceFunc(func() {
		cancel()
		_ = server.Close()
		running.Wait()
		g.Close()
	})
	return g
}

func TestAMemberWithoutAQuorumGivesItsMap(t *testing.T) {
	r := startRig(t)
	last := r.leader()
	for _, m := range r.others(last) {
		m.stop()
	}
	client := network.HTTPClient()
	defer client.CloseIdleConnections()
	body := must(transport.Fetch(client, must(http.NewRequestWithContext(t.Context(), http.MethodGet, network.URL(last.Listen, feed.NewsPath)+"?since=1", nil))(t)))(t)
	defer body.Close()
	var news feed.News
	check(t, json.NewDecoder(body).Decode(&news))
	if len(news.Delta.Shards) != last.Shards || news.Binding.Cluster != news.Delta.Cluster {
		t.Errorf("the member gives %+v", news)
	}
}
