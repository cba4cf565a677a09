package room

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

const (
	mib = 1 << 20
	// patience ends a test that hangs. It is no measure of speed.
	patience = 2 * time.Minute
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

type rig struct {
	*testing.T
	*testcluster.Cluster
	client *catena.Client
	// diskSize is that of the nodes that start from now on.
	diskSize int64
}

func start(t *testing.T, settings launch.Settings, diskSize int64, memberFlags ...string) *rig {
	testcluster.Long(t)
	r := &rig{T: t, diskSize: diskSize}
	r.Cluster = testcluster.New(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), Settings: settings, MemberFlags: append(memberFlags, testcluster.PatientService...),
		Prepare: func(c *launch.Command) {
			r.must((&fault.Switches{Self: c.Address, DiskSize: r.diskSize}).Write(c.Dir + ".faults"))
			c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		},
	})
	var err error
	r.client, err = catena.NewClient(r.Address(), &catena.Options{Timeout: patience})
	r.must(err)
	t.Cleanup(r.client.Close)
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			r.Fatalf("waited in vain until %s. The status is:\n%s", what, r.command(patience, "status"))
		}
	}
}

// setDisk gives a node a disk of which other programs have taken a part.
func (r *rig) setDisk(p *testcluster.Process, size, taken int64) {
	r.must((&fault.Switches{Self: p.Address, DiskSize: size, DiskTaken: taken}).Write(p.Dir + ".faults"))
	r.must(syscall.Kill(p.PID(), fault.Signal))
}

// fillDisk leaves a node so many bytes. A wait for a full disk must repeat it, since logs and spare files give space back at any time.
func (r *rig) fillDisk(p *testcluster.Process, size, left int64) {
	r.setDisk(p, size, size-diskuse.Allocated(p.Dir)-left)
}

// command returns all that a command prints until it ends, or until the limit.
func (r *rig) command(limit time.Duration, args ...string) string {
	ctx, cancel := context.WithTimeout(r.Context(), limit)
	defer cancel()
	var out strings.Builder
	cli.Main(ctx, append(args, "--cluster", r.Address()), &cli.Console{Out: &out, Err: &out})
	return out.String()
}

func (r *rig) awaitStatus(pattern string) {
	r.Helper()
	r.eventually("the status matches "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(r.command(patience, "status")) })
}

func (r *rig) status() *admin.Status {
	s, err := r.Status(r.Context())
	r.must(err)
	return s
}

// putSaves writes values of 1 MiB that do not compress. Its IDs never expire, which would cause later flushes.
func (r *rig) putSaves(partition string, count int) {
	save, random := make([]byte, mib), rand.NewChaCha8([32]byte{})
	for i := range count {
		_, _ = random.Read(save)
		_, err := r.client.Commit(r.Context(), catena.NewTxn(partition).WithID(catena.NamedID(fmt.Sprint("put-", i))).Put(fmt.Sprint("save-", i), save))
		r.must(err)
	}
}

// flush has every replica write its database, as a comparison does.
func (r *rig) flush() { r.command(patience, "verify") }

func (r *rig) expectRest(when string) {
	r.Helper()
	before := r.status()
	time.Sleep(5 * time.Second)
	for i, s := range r.status().Shards {
		if s.Epoch != before.Shards[i].Epoch || !s.Whole {
			r.Fatalf("%s, shard %d went from epoch %d to %d: %s", when, i, before.Shards[i].Epoch, s.Epoch, s.Problem)
		}
	}
}

func TestANodeWithNoRoomForAMergeIsGivenNothingAndStatusSaysSo(t *testing.T) {
	r := start(t, launch.Settings{Nodes: 3, Shards: 2}, 1000*mib)
	for shard, p := cluster.ShardID(0), 0; shard < 2; p++ {
		if partition := fmt.Sprint("p", p); cluster.ShardOf(partition, 2) == shard {
			r.putSaves(partition, 40)
			shard++
		}
	}
	r.flush()
	r.command(patience, "wait")
	r.diskSize = 88 * mib
	small, err := r.AddNode()
	r.must(err)
	r.awaitStatus("node node4: it has too little room for another shard and its merge")
	r.expectRest("with a small new node")
	if out := r.command(patience, "wait", "--nodes", "4", "--for", "2s"); !strings.Contains(out, "node4 has none: it has too little room") {
		t.Errorf("wait printed: %s", out)
	}

	if out := r.command(5*time.Second, "drain", "node1"); !strings.Contains(out, "no other node has room for shard 0") {
		t.Errorf("drain printed: %s", out)
	}
	r.awaitStatus(`node node1: its drain waits, since no other node has room for shard 0 \(4\d MiB\) and its merge`)
	r.expectRest("during a drain with nowhere to go")

	r.setDisk(small, 1000*mib, 0)
	r.awaitStatus("it is drained, and can be removed")
}

// The shard fits the new node, but not together with what that has logged as a stand-in.
func TestARepairFromTheLogsLeavesTheReserveAlone(t *testing.T) {
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, 0, "--stand-in-grace", "1h")
	r.putSaves("p", 80)
	r.flush()
	r.diskSize = 100 * mib
	small, err := r.AddNode()
	r.must(err)
	r.awaitStatus("node4")
	r.must(r.Nodes()[2].Stop(patience))
	for i := range 30 {
		// A refusal for want of room is right.
		_, _ = r.client.Commit(r.Context(), catena.NewTxn("p").Put(fmt.Sprint("save-", i), make([]byte, mib)))
	}
	// A grace period that ended by itself could do so before those writes, and the copy would then fit.
	operator := r.Admin()
	defer operator.Close()
	r.eventually("the missing node is given up", func() bool { return operator.DeclareDestroyed(r.Context(), "node3") == nil })
	expectReserves := func() {
		for _, n := range r.status().Nodes {
			if n.Disk.State == cluster.DiskExhausted {
				t.Fatal("the node has used up its reserve, and no other program has taken any space")
			}
		}
	}
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		expectReserves()
	}
	r.awaitStatus("node4 has no room for a copy")

	// These writes fill its log, and must go on without it.
	for i := range 100 {
		r.eventually("a write is taken", func() bool {
			expectReserves()
			_, err := r.client.Commit(r.Context(), catena.NewTxn("p").Put(fmt.Sprint("save-", i%80), make([]byte, mib)))
			return err == nil
		})
	}
	r.awaitStatus("node4 has no room for a copy")
	r.setDisk(small, 1000*mib, 0)
	r.eventually("the shard is whole", func() bool { return r.status().Shards[0].Whole })
}

func TestAStandInWhoseLogFillsItsDiskStillGetsASmallCopy(t *testing.T) {
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, 0, "--stand-in-grace", "30s")
	r.putSaves("p", 20)
	r.diskSize = 100 * mib
	_, err := r.AddNode()
	r.must(err)
	r.awaitStatus("node4")
	r.must(r.Nodes()[2].Stop(patience))
	for i := range 100 {
		// A refusal for want of room is right.
		_, _ = r.client.Commit(r.Context(), catena.NewTxn("p").Put(fmt.Sprint("save-", i%20), make([]byte, mib)))
	}
	r.eventually("the copy is made or refused", func() bool {
		s := r.status().Shards[0]
		return s.Whole || strings.Contains(s.Problem, "has no room for a copy")
	})
	var broken error
	if out := r.command(patience, "wait", "--for", "10s"); !r.status().Shards[0].Whole {
		broken = errors.New(out)
	}
	knownbug.MayShow(t, "a stand-in's own log can leave no room for its copy", broken)
}

func TestADamagedCopyMakesWayForItsReplacement(t *testing.T) {
	const size = 400 * mib
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, size)
	r.putSaves("p", 60)
	r.flush()
	victim := r.Nodes()[0]
	r.must(victim.Stop(patience))
	marks, err := filepath.Glob(victim.Dir + "/shards/0/db-*/format-*")
	r.must(err)
	r.must(os.Remove(marks[0]))
	// What the log can give back must not be enough.
	taken := size - diskuse.Allocated(victim.Dir+"/shards") - diskuse.Allocated(victim.Dir+"/reserve") - 50*mib
	r.must((&fault.Switches{Self: victim.Address, DiskSize: size, DiskTaken: taken}).Write(victim.Dir + ".faults"))
	r.must(victim.Start())
	r.eventually("the copy is replaced", func() bool { return strings.Contains(victim.LogTail(100), "snapshot installed") })
	r.eventually("the shard is whole", func() bool { return r.status().Shards[0].Whole })
}

func TestADiskThatBecomesFullCollectsItsDeadSaves(t *testing.T) {
	const size = 4000 * mib
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, size)
	r.putSaves("p", 80)
	r.flush()
	// A tenth is too little for a disk with room to collect.
	for i := 0; i < 80; i += 10 {
		_, err := r.client.Commit(r.Context(), catena.NewTxn("p").WithID(catena.NamedID(fmt.Sprint("delete-", i))).Delete(fmt.Sprint("save-", i)))
		r.must(err)
	}
	r.flush()
	time.Sleep(3 * time.Second)
	// A log that shrinks later would give back more than the disk is about to lack.
	for _, n := range r.Nodes() {
		r.eventually("the log has shrunk", func() bool { return diskuse.Allocated(n.Dir+"/log") < 32*mib })
	}
	time.Sleep(3 * time.Second)
	databases := func() int64 { return diskuse.Allocated(r.Nodes()[0].Dir + "/shards") }
	if held := databases(); held < 80*mib {
		t.Fatalf("only %d bytes are left before the disk is full", held)
	}
	for i, n := range r.status().Nodes {
		r.setDisk(r.Nodes()[i], size, int64(n.Disk.Room)+40*mib)
	}
	r.awaitStatus("are full")
	r.eventually("the dead saves are gone", func() bool { return databases() < 78*mib })
}

// Heads hold writes back for 2 s while a full member may be replaced. Here nothing can replace it.
func TestADiskAtItsLimitHoldsNoDeletesForASpareThatDoesNotExist(t *testing.T) {
	const size, fills = 200 * mib, 6
	r := start(t, launch.Settings{Nodes: 3, Shards: 2}, size)
	victim, held := r.Nodes()[0], 0
	for range fills {
		var longest time.Duration
		r.eventually("a write is refused", func() bool {
			r.fillDisk(victim, size, 8*mib)
			began := time.Now()
			_, err := r.client.Commit(r.Context(), catena.NewTxn("p").Delete("k"))
			r.must(err)
			_, err = r.client.Commit(r.Context(), catena.NewTxn("p").Put("k", []byte("v")))
			longest = max(longest, time.Since(began))
			return errors.Is(err, catena.ErrRetryable)
		})
		if longest > 1500*time.Millisecond {
			held++
		}
		r.setDisk(victim, size, 0)
		r.eventually("writes resume", func() bool {
			_, err := r.client.Commit(r.Context(), catena.NewTxn("p").Put("k", []byte("v")))
			return err == nil
		})
	}
	if held > fills/2 {
		t.Errorf("calls were held in %d of %d fills", held, fills)
	}
}

func TestStatusNamesWhatHoldsSpace(t *testing.T) {
	const size = 400 * mib
	r := start(t, launch.Settings{Nodes: 4, Shards: 1}, size)
	r.putSaves("p", 20)
	operator := r.Admin()
	defer operator.Close()
	heads, err := control.Connect(r.Context(), new(transport.Network), operator, patience)
	r.must(err)
	cut, err := heads.Cut(r.Context(), heads.AllShards())
	r.must(err)
	defer cut.Close()
	_, err = r.client.Commit(r.Context(), catena.NewTxn("p").ClearPartition())
	r.must(err)
	r.flush()
	r.awaitStatus(`node\d +[12]\d MiB +old files that a backup or an export still needs, for 127.0.0.1`)

	chain, err := r.Chain(r.Context(), 0)
	r.must(err)
	r.must(chain[2].Stop(patience))
	r.awaitStatus(`the log, which keeps all writes of the shards that it stands in for \(0\)`)

	outside := regexp.MustCompile(chain[1].Name + ` +\d\d\d MiB +files outside its folder`)
	r.eventually("the status matches "+outside.String(), func() bool {
		for _, p := range chain[:2] {
			r.fillDisk(p, size, 10*mib)
		}
		return outside.MatchString(r.command(patience, "status"))
	})
	// A cut-over may be the way out of full disks.
	if out := r.command(patience, "freeze"); !strings.Contains(out, "froze the 1 shards") {
		t.Errorf("on full disks, freeze printed: %s", out)
	}
}

func TestWithoutAQuorumStatusShowsDeadNodes(t *testing.T) {
	r := start(t, launch.Settings{Nodes: 3, Shards: 2}, 0)
	testcluster.Kill(r.Members()[1:]...)
	r.awaitStatus("no quorum")
	r.Nodes()[1].Kill()
	r.awaitStatus(`(?s)0 take writes.*it has lost node2.*node node2 is down: it does not answer.*node1 [^\n]* up\n`)
	if out := r.command(patience, "status", "--json"); !strings.Contains(out, "it does not answer") {
		t.Errorf("as JSON: %s", out)
	}
	// A new run answers, but is in no chain.
	r.must(r.Nodes()[1].Start())
	r.awaitStatus(`(?s)0 take writes.*it has lost node2.*node2 [^\n]* up\n`)
}

func TestAJoinerWhoseLogFilledItsDiskGetsAShardThatWasDeletedDown(t *testing.T) {
	const saves, kept = 120, 20
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, 0, "--stand-in-grace", "1s")
	r.putSaves("p", saves)
	r.flush()
	r.diskSize = 100 * mib
	_, err := r.AddNode()
	r.must(err)
	r.awaitStatus("node4")
	r.must(r.Nodes()[2].Stop(patience))
	r.awaitStatus("has no room for a copy")
	puts := 0
	put := func() {
		// A refusal for want of room is right.
		_, _ = r.client.Commit(r.Context(), catena.NewTxn("p").Put(fmt.Sprint("save-", puts%kept), make([]byte, mib)))
		puts++
	}
	for range 100 {
		put()
	}
	// A joiner that was full only for a moment returns, and then rightly stays until more writes fill its disk.
	r.eventually("the joiner has left the chain", func() bool {
		left := len(r.status().Shards[0].Members) == 2
		if !left && puts < 200 {
			put()
		}
		return left
	})
	for i := kept; i < saves; i++ {
		_, err := r.client.Commit(r.Context(), catena.NewTxn("p").Delete(fmt.Sprint("save-", i)))
		r.must(err)
	}
	r.flush()
	r.eventually("the copies are small", func() bool {
		return max(diskuse.Allocated(r.Nodes()[0].Dir+"/shards"), diskuse.Allocated(r.Nodes()[1].Dir+"/shards")) < 2*kept*mib
	})
	var broken error
	if out := r.command(patience, "wait", "--for", "15s"); !r.status().Shards[0].Whole {
		broken = errors.New(out)
	}
	knownbug.MayShow(t, "a joiner's own log can leave no room for its copy", broken)
}
