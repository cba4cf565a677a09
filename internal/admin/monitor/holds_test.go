package monitor_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAHoldWhoseHomeIsDownShowsAndThenEnds(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	r := &rig{T: t, ctx: ctx, switches: t.TempDir()}
	r.Cluster = testcluster.New(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), TLS: true, Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1},
		Prepare: func(c *launch.Command) {
			path := filepath.Join(r.switches, c.Name)
			r.must((&fault.Switches{Self: c.Address, StopAt: "gets vote"}).Write(path))
			c.Env = append(c.Env, fault.Variable+"="+path)
		},
	})
	r.reader = r.Certs().Network(transport.Reader).HTTPClient()
	client, err := catena.NewClient(r.Address(), &catena.Options{Network: r.Certs().Network(transport.Writer)})
	r.must(err)
	defer client.Close()
	homes, err := r.Chain(ctx, 0)
	r.must(err)
	guests, err := r.Chain(ctx, 1)
	r.must(err)
	realms := testcluster.PartitionsByShard("realm-", 2)

	ended := make(chan error, 1)
	r.must(client.CommitAsync(ctx, catena.NewTxn(realms[0]).Add("gold", -1).In(realms[1]).Add("gold", 1), func(_ catena.Result, err error) { ended <- err }))
	const finding = "have held keys of shard 1 for up to"
	r.await(r.page(guests[0], monitor.MetricsPath), `catena_shard_holds{shard="1"} 1`)
	r.await(r.page(guests[0], "/"), finding)
	r.await(r.status, finding, "their homes on shard 0")
	_, err = client.Commit(ctx, catena.NewTxn(realms[1]).Add("silver", 1))
	r.must(err)

	homes[0].Resume()
	r.must(<-ended)
	r.await(r.page(guests[0], monitor.MetricsPath), `catena_shard_holds{shard="1"} 0`, `catena_shard_oldest_hold_seconds{shard="1"} 0`+"\n")
	r.await(r.page(homes[0], monitor.MetricsPath), `catena_shard_decisions{shard="0"} 0`)
	if gold, err := client.Get(ctx, realms[1], "gold"); err != nil || gold.Counter != 1 || strings.Contains(r.status(), finding) {
		t.Errorf("the guest has %+v, with the error %v and the status\n%s", gold, err, r.status())
	}
}
