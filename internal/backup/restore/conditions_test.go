package restore_test

import (
	"net/http"
	"sync"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/teststore"
	"example.com/catena/internal/cli/launch"
)

func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	testcluster.Parallel(t)
	store, s := teststore.Start(t), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s.run("feed", "--keep", "1h")
	s.spawn("backup", "s3://backups/sound", "--s3-endpoint", store.Endpoint).succeeds("backed up")
	var created sync.Map
	for name, filter := range map[string]teststore.Filter{
		"rejects": func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(http.StatusNotImplemented)
			return true
		},
		// The condition is signed and cannot be taken out, so the filter gives the 200 of such a store itself.
		"ignores": func(_ http.ResponseWriter, r *http.Request) bool {
			_, again := created.LoadOrStore(r.URL.Path, true)
			return again
		},
	} {
		store.Filter(func(w http.ResponseWriter, r *http.Request) bool {
			return r.Header.Get("If-None-Match") != "" && filter(w, r)
		})
		s.spawn("backup", "s3://backups/archive-"+name, "--follow", "--s3-endpoint", store.Endpoint).endsWith("lacks conditional writes")
		s.spawn("backup", "s3://backups/plain-"+name, "--s3-endpoint", store.Endpoint).endsWith("lacks conditional writes")
	}
}
