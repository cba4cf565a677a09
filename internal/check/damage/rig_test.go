package damage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/replication/verify"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

// patience ends a wait that hangs. It is no measure of speed.
const patience = 90 * time.Second

// rig is a cluster with two shards. The first has the partition realm, and the second elsewhere.
type rig struct {
	*testing.T
	*testcluster.Cluster
	client           *catena.Client
	realm, elsewhere string
}

func newRig(t *testing.T, o testcluster.Options) *rig {
	o.Shards = 2
	partitions := testcluster.PartitionsByShard("realm-", o.Shards)
	r := &rig{T: t, Cluster: testcluster.New(t, o), realm: partitions[0], elsewhere: partitions[1]}
	r.connect()
	return r
}

// connect takes a new client, which has no pause to sit out after a restart of the cluster.
func (r *rig) connect() {
	var err error
	r.client, err = catena.NewClient(r.Address(), &catena.Options{Timeout: patience})
	r.must(err)
	r.Cleanup(r.client.Close)
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) commit(txn *catena.Txn) catena.Result {
	r.Helper()
	result, err := r.client.Commit(r.Context(), txn)
	r.must(err)
	return result
}

// pay adds to the realm's gold, under an ID that is remembered for good.
func (r *rig) pay(amount int64) catena.Result {
	r.Helper()
	return r.commit(catena.NewTxn(r.realm).WithID(catena.NamedID(fmt.Sprint("pay-", amount))).Add("gold", amount))
}

func (r *rig) await(check func(*admin.Status) error) *admin.Status {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	status, err := r.Wait(ctx, check)
	r.must(err)
	return status
}

func (r *rig) awaitWhole() {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	r.must(r.WaitWhole(ctx))
}

// compare has every replica of a shard flush, and read all that it has. It returns an error unless they agree.
func (r *rig) compare(shard cluster.ShardID) error {
	r.Helper()
	r.awaitWhole()
	chain, err := r.Chain(r.Context(), shard)
	if err != nil || len(chain) == 0 {
		return errors.Join(errors.New("the shard has no head"), err)
	}
	network := r.Certs().Network(transport.Admin)
	client := network.HTTPClient()
	defer client.CloseIdleConnections()
	result, err := verify.Ask(r.Context(), client, network.URL(chain[0].Address, verify.Path), shard)
	if err == nil && !result.Equal {
		r.Fatalf("the replicas differ: %s", result.String())
	}
	return err
}

func (r *rig) glob(parts ...string) []string {
	r.Helper()
	paths, err := filepath.Glob(filepath.Join(parts...))
	r.must(err)
	return paths
}

// trimLogs writes elsewhere until the nodes' logs have let go of all that they hold now.
func (r *rig) trimLogs(nodes ...*testcluster.Process) {
	r.Helper()
	var segments []string
	for _, node := range nodes {
		segments = append(segments, r.glob(node.Dir, "log", "*.log")...)
	}
	for ballast := make([]byte, 512<<10); slices.ContainsFunc(segments, exists); {
		r.commit(catena.NewTxn(r.elsewhere).Put("ballast", ballast))
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func flipBit(path string, offset int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], offset); err == nil {
		b[0] ^= 1
		_, err = f.WriteAt(b[:], offset)
	}
	return errors.Join(err, f.Close())
}
