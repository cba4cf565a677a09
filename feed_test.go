package catena

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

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
