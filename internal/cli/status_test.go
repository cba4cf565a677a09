package cli

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testport"
)

func TestTheStatusOfALargeSoundClusterNamesClosedPartitionsAndOldHolds(t *testing.T) {
	status := &admin.Status{Cluster: "c", Current: true, Shards: []admin.Shard{{Open: true, Available: true, Whole: true}}}
	for i := range mostListed + 1 {
		n := admin.Node{Name: cluster.NodeName(fmt.Sprint("n", i)), State: cluster.NodeUp}
		n.Disk.State = cluster.DiskOK
		status.Nodes = append(status.Nodes, n)
	}
	head := &admin.Activity{Replicas: []admin.ReplicaActivity{{Holds: admin.Holds{Locks: 1, Oldest: time.Minute}}}}
	mux := http.NewServeMux()
	seeds.Routes(mux, func() cluster.ID { return status.Cluster })
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) { transport.WriteJSON(w, status) })
	mux.HandleFunc(admin.OverviewPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, &admin.Overview{Status: status, Activity: map[cluster.NodeName]*admin.Activity{"n0": head}})
	})
	address := testport.Serve(t, mux)

	var out strings.Builder
	command := &statusCommand{clusterFlags: clusterFlags{Cluster: address, ClusterID: "c", Timeout: time.Minute}}
	if err := command.Run(t.Context(), &Console{Out: &out}); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"has closed a partition", "have held keys"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &out)
		}
	}
}
