package catena

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestAFeedLeavesAConnectionThatHasDied(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1, 1)
	var polls atomic.Int32
	f.nodes[0].mux.HandleFunc(changes.Path, func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); polls.Add(1) == 1 {
			<-r.Context().Done()
			return
		}
		_, _ = w.Write((&changes.Page{Status: changes.Served, Next: []changes.Place{{HashRange: cluster.AllHashes}}}).AppendHeader(nil))
	})
	feed, err := f.client(&Options{Timeout: 25 * time.Second}).Changes(t.Context(), FromNow(), nil)
	if err != nil {
		t.Fatal(err)
	}
	feed.Close()
}

// aheadNetwork is that of a node whose own clock is an hour behind the cluster's.
type aheadNetwork struct{ transport.Network }

func (*aheadNetwork) ClusterTime(now time.Time) time.Time { return now.Add(time.Hour) }

func TestAClientInANodeGoesByTheClustersTime(t *testing.T) {
	t.Parallel()
	f, since := newFakeCluster(t, 1, 1), time.Now().Add(time.Hour)
	f.nodes[0].mux.HandleFunc(changes.Path, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write((&changes.Page{Status: changes.Served, Next: []changes.Place{{HashRange: cluster.AllHashes}}}).AppendHeader(nil))
	})
	c := f.client(&Options{Timeout: time.Minute, Network: new(aheadNetwork)})
	feed, err := c.Changes(t.Context(), FromTime(since), nil)
	if err != nil {
		t.Fatal(err)
	}
	feed.Close()
	beginCommit(t, c, put("p").WithID(NamedID("order")).BegunAt(time.Time{}))
	if began := f.nodes[0].next().Began; began < since.UnixMilli() {
		t.Errorf("an undated call is dated %d ms early", since.UnixMilli()-began)
	}
}
