package storm

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/cli/launch"
)

// counting counts the requests for the map. Each costs a crowded node a handshake.
type counting struct {
	catena.Network
	http.RoundTripper
	fetches *atomic.Int64
}

func (c counting) HTTPClient() *http.Client { return &http.Client{Transport: c} }

func (c counting) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == cluster.MapPath {
		c.fetches.Add(1)
	}
	return c.RoundTripper.RoundTrip(r)
}

func TestACrowdGetsInAndSlowCallsDoNotMakeItDialAgain(t *testing.T) {
	testsize.Long(t)
	const clients, shards = 300, 3
	t.Cleanup(testcluster.RemoveBuilds)
	servers := testcluster.New(t, testcluster.Options{TLS: true, Settings: launch.Settings{Nodes: 3, Shards: shards}, MemberFlags: testcluster.PatientService})
	var fetches atomic.Int64
	var crowd []*catena.Client
	for range clients {
		network := servers.Certs().Network(transport.Writer)
		c, err := catena.NewClient(servers.Address(), &catena.Options{Timeout: time.Minute, Network: counting{network, network.HTTPClient().Transport, &fetches}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		crowd = append(crowd, c)
	}
	writeEverywhere := func() {
		var calls errgroup.Group
		for _, partition := range testcluster.PartitionsByShard("realm", shards) {
			for _, c := range crowd {
				calls.Go(func() error {
					_, err := c.Commit(t.Context(), catena.NewTxn(partition).Put("key", nil))
					return err
				})
			}
		}
		if err := calls.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	writeEverywhere()

	t.Logf("%d clients fetched the map %d times to get in", clients, fetches.Swap(0))
	slow := servers.Nodes()[0]
	slow.Pause()
	defer time.AfterFunc(1500*time.Millisecond, slow.Resume).Stop()
	// A client may turn to HTTP for the node that does not answer.
	if writeEverywhere(); fetches.Load() > 2*clients {
		t.Fatalf("while their calls were slow, they fetched it %d times", fetches.Load())
	}
}
