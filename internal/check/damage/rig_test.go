package damage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/replication/verify"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

// patience ends a wait that hangs. It is no measure of speed.
const patience = 90 * time.Second

// diskSize is that of each process. While a peer is away, a log takes a part of the free space,
// so on the machine's own disk these tests would take tens of gigabytes from all others.
const diskSize = 4 << 30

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
	o.Binary, o.Prepare = testcluster.Binary(t, "faults"), func(c *launch.Command) {
		c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		if err := (&fault.Switches{DiskSize: diskSize}).Write(c.Dir + ".faults"); err != nil {
			t.Fatal(err)
		}
	}
	r := &rig{T: t, Cluster: testcluster.New(t, o), realm: partitions[0], elsewhere: partitions[1]}
	r.connect()
	t.Cleanup(func() { r.client.Close() })
	return r
}

// connect takes a new client, which has no pause to sit out after a restart of the cluster.
func (r *rig) connect() {
	if r.client != nil {
		r.client.Close()
	}
	var err error
	r.client, err = catena.NewClient(r.Address(), &catena.Options{Timeout: patience})
	r.must(err)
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

// settle waits until every chain is whole and its replicas agree. A comparison
// fails if it finds a replica damaged, which is then rebuilt.
func (r *rig) settle() {
	r.Helper()
	deadline := time.Now().Add(patience)
	for shard := range cluster.ShardID(2) {
		for err := r.compare(shard); err != nil; err = r.compare(shard) {
			if time.Now().After(deadline) {
				r.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (r *rig) chain(shard cluster.ShardID) []*testcluster.Process {
	r.Helper()
	chain, err := r.Chain(r.Context(), shard)
	r.must(err)
	return chain
}

// outside returns a node that is not in the chain.
func (r *rig) outside(chain []*testcluster.Process) *testcluster.Process {
	return slices.DeleteFunc(r.Nodes(), func(p *testcluster.Process) bool { return slices.Contains(chain, p) })[0]
}

// setBadBlock makes the node's reads of that block fail, and those of any earlier one work.
func (r *rig) setBadBlock(node *testcluster.Process, block fault.Block) {
	r.Helper()
	r.must((&fault.Switches{DiskSize: diskSize, BadBlock: block}).Write(node.Dir + ".faults"))
	if pid := node.PID(); pid != 0 {
		r.must(syscall.Kill(pid, fault.Signal))
	}
}

// blockAt names the block of a file with that offset. It keeps a link, so that no other file gets the inode.
func (r *rig) blockAt(path string, offset int64) fault.Block {
	r.Helper()
	info, err := os.Stat(path)
	r.must(err)
	r.must(os.Link(path, filepath.Join(r.TempDir(), "link")))
	return fault.Block{Inode: info.Sys().(*syscall.Stat_t).Ino, Offset: offset &^ 4095}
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
		r.must(r.Crashed())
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

// needsAnOperator reports whether a shard has heard from every node, and cannot go on with what they have.
func needsAnOperator(s *admin.Status, shard admin.Shard) bool {
	return shard.Sealed && strings.Contains(shard.Problem, "accept the loss") && !strings.Contains(shard.Problem, "may have what is missing") &&
		!slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.State != cluster.NodeUp })
}
