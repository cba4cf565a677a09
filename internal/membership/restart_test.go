package membership

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/membership/feed"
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
			if aside := slices.ContainsFunc(r.nodes[0].Map().Shards, func(c *cluster.Config) bool { return c.Era > 0 }); aside != whole {
				t.Errorf("a shard has begun an era: %v", aside)
			}
		})
	}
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
