package main

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// realms is enough partitions to reach each of a small cluster's shards.
const realms = 12

// site is a cluster in which each realm has been paid 7 gold for each round.
type site struct {
	shell
	*testcluster.Cluster
	rounds int
}

func newSite(t *testing.T, nodes int) *site {
	c, s := smallCluster(t, nodes)
	return &site{shell: s, Cluster: c}
}

// pay makes the payments of a round, or replays them.
func (s *site) pay(round int) {
	s.Helper()
	for i := range realms {
		s.prints(fmt.Sprintln(7*round), "add", fmt.Sprint("realm", i), "gold", "7", "--id", fmt.Sprint("round", round))
	}
	s.rounds = max(s.rounds, round)
}

// rewrite replaces a text in the processes' names, addresses and command lines.
func (s *site) rewrite(from, to string) {
	for _, p := range s.All() {
		p.Name, p.Address, p.Dir = strings.ReplaceAll(p.Name, from, to), strings.ReplaceAll(p.Address, from, to), strings.ReplaceAll(p.Dir, from, to)
		for i := 1; i < len(p.Args); i++ {
			p.Args[i] = strings.ReplaceAll(p.Args[i], from, to)
		}
	}
	s.cluster = s.Address()
}

// move gives processes another IP address. They keep their ports, which are reserved.
func (s *site) move(ip string, processes ...*testcluster.Process) {
	l, err := net.Listen("tcp", ip+":0")
	if err != nil {
		s.Skipf("this machine has no second loopback address: %v", err)
	}
	s.must(l.Close())
	for _, p := range processes {
		s.rewrite(p.Address, strings.Replace(p.Address, "127.0.0.1", ip, 1))
	}
}

func (s *site) wipe(processes ...*testcluster.Process) {
	testcluster.Kill(processes...)
	for _, p := range processes {
		s.must(os.RemoveAll(p.Dir))
	}
}

func (s *site) startEach(processes ...*testcluster.Process) {
	for _, p := range processes {
		s.must(p.Start())
	}
}

// awaitStatus polls as an operator would, through the nodes.
func (s *site) awaitStatus(what string, holds func(*admin.Status) bool) *admin.Status {
	s.Helper()
	return s.AwaitStatus(s.ctx, s.T, what, holds)
}

func (s *site) awaitReports(nodes int) {
	s.Helper()
	var out string
	s.awaitStatus("the nodes have reported", func(status *admin.Status) bool {
		// A member that has yet to start may unseat the leader, and the nodes then report anew.
		starting := slices.ContainsFunc(status.Membership, func(m admin.ServiceMember) bool { return m.State != admin.ServiceUp })
		if starting || status.Rebuild == nil || len(status.Rebuild.Reported) != nodes {
			return false
		}
		out = s.ok("status")
		// Only a leader knows of the rebuild, and an election may come at any time.
		return !strings.Contains(out, "has no quorum")
	})
	if !strings.Contains(out, "catena rebuild-membership --nodes") {
		s.Errorf("the status does not name the command:\n%s", out)
	}
}

// checkIntact requires every payment once, whole chains that agree, new writes, and a backup.
func (s *site) checkIntact() {
	s.Helper()
	s.must(s.WaitWhole(s.ctx))
	s.pay(s.rounds)
	s.pay(s.rounds + 1)
	s.ok("verify")
	s.ok("backup", filepath.Join(s.TempDir(), "backup"))
	s.fails(failure, "no node asks for a rebuild", "rebuild-membership", "--nodes", "3")
	// A follower passes these on to the leader.
	for _, m := range s.Members() {
		s.ok("undrain", s.Nodes()[0].Name, "--cluster", m.Address)
		s.ok("wait", "--for", "20s", "--cluster", m.Address)
	}
	s.must(s.Crashed())
}

func TestRebuildAfterTwoOfThreeHostsAreLost(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 3)
	s.pay(1)
	id, nodes, members := s.status().Cluster, s.Nodes(), s.Members()
	s.wipe(nodes[1], members[1], nodes[2], members[2])
	nodes[0].Kill()
	s.wipe(members[0])
	s.move("127.0.0.2", nodes[1], members[1], nodes[2], members[2])
	s.rewrite("node2", "node4")
	s.rewrite("node3", "node5")
	// The new nodes come first, and must not be taken for a new cluster's.
	s.startEach(slices.Concat(members, nodes[1:])...)
	s.awaitStatus("the new nodes are up", func(status *admin.Status) bool { return len(status.Nodes) == 2 })
	s.startEach(nodes[0])

	s.awaitReports(1)
	s.fails(failure, "also name node2, node3", "rebuild-membership", "--nodes", "1")
	s.ok("rebuild-membership", "--nodes", "3", "--destroyed", "node2,node3")
	s.checkIntact()
	s.ok("remove", "node2")
	s.ok("remove", "node3")
	if status := s.status(); status.Cluster != id || status.Problem != "" {
		t.Errorf("cluster %q is now %q, and says %q", id, status.Cluster, status.Problem)
	}
}

func TestRebuildUnderRunningNodesAfterAllMembersAreEmptied(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 4)
	s.pay(1)
	client, err := catena.NewClient(s.Address(), nil)
	s.must(err)
	defer client.Close()
	read := func() {
		t.Helper()
		_, err := client.Get(s.ctx, "realm0", "gold")
		s.must(err)
	}
	read()
	// The second time, the nodes have a generation to pass.
	for range 2 {
		s.wipe(s.Members()...)
		s.startEach(s.Members()...)
		s.awaitReports(4)
		s.pay(s.rounds + 1)
		s.ok("backup", filepath.Join(t.TempDir(), "backup"))
		s.ok("rebuild-membership", "--nodes", "4")
		s.checkIntact()
		read()
	}
	s.KillAll()
	s.must(s.StartAll())
	s.checkIntact()
}

func TestRebuildAfterAllMembersGoBackToAnOlderCopy(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for _, restart := range []bool{false, true} {
		t.Run("nodes restart="+strconv.FormatBool(restart), func(t *testing.T) {
			testcluster.Long(t)
			s := newSite(t, 5)
			s.pay(1)
			copies := t.TempDir()
			testcluster.Kill(s.Members()...)
			for _, m := range s.Members() {
				s.must(os.CopyFS(filepath.Join(copies, m.Name), os.DirFS(m.Dir)))
			}
			s.startEach(s.Members()...)
			s.must(s.WaitWhole(s.ctx))
			s.ok("drain", "node1")
			s.ok("drain", "node2")
			s.pay(2)

			if s.wipe(s.Members()...); restart {
				s.KillAll()
			}
			for _, m := range s.Members() {
				s.must(os.CopyFS(m.Dir, os.DirFS(filepath.Join(copies, m.Name))))
			}
			s.must(s.StartAll())
			s.awaitReports(5)
			s.fails(failure, "orders nothing", "drain", "node3")
			s.ok("rebuild-membership", "--nodes", "5")
			s.checkIntact()
		})
	}
}

func TestRebuildAfterEveryProcessMovesToANewAddress(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 3)
	s.pay(1)
	s.KillAll()
	s.move("127.0.0.2", s.All()...)
	s.must(s.StartAll())
	s.awaitStatus("the status names the way out", func(status *admin.Status) bool { return strings.Contains(status.Problem, "catena rebuild-membership") })

	s.wipe(s.Members()...)
	s.startEach(s.Members()...)
	s.awaitReports(3)
	s.ok("rebuild-membership", "--nodes", "3")
	s.checkIntact()
}

func TestRebuildWaitsForAStoppedNodeAlsoWhereChainsHaveKeptRunning(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 5)
	s.pay(1)
	before := s.status()
	// This node is in some chains, and not in all.
	late := slices.MinFunc(before.Nodes, func(a, b admin.Node) int { return a.Replicas - b.Replicas }).Name
	s.wipe(s.Members()...)
	testcluster.Kill(slices.DeleteFunc(s.Nodes(), func(p *testcluster.Process) bool { return p.Name != string(late) })...)
	s.startEach(s.Members()...)
	s.awaitReports(4)
	s.ok("rebuild-membership", "--nodes", "5", "--stopped", string(late), "--timeout", "1s")
	s.awaitStatus("every shard waits for the stopped node", func(status *admin.Status) bool {
		return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool {
			return shard.Available || !slices.Contains(shard.WaitsFor, late)
		})
	})
	s.must(s.StartAll())
	s.checkIntact()
}

// No folder shows that it is an older copy, so nodes that have restarted cannot prove that their chain was the last.
func TestRebuildAfterAPowerCutWaitsForAStoppedNodeOrTheOperator(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 5)
	s.pay(1)
	late := slices.MinFunc(s.status().Nodes, func(a, b admin.Node) int { return a.Replicas - b.Replicas }).Name
	s.KillAll()
	s.wipe(s.Members()...)
	s.startEach(slices.DeleteFunc(s.All(), func(p *testcluster.Process) bool { return p.Name == string(late) })...)
	s.awaitReports(4)
	s.ok("rebuild-membership", "--nodes", "5", "--stopped", string(late), "--timeout", "1s")
	s.awaitStatus("every shard waits for the stopped node", func(status *admin.Status) bool {
		return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool { return !slices.Contains(shard.RecoversWithout, late) })
	})
	s.ok("recover", "--without", string(late))
	s.pay(1)
	s.must(s.StartAll())
	s.checkIntact()
}

// The folder is that of node1 of three, with four shards, killed after the first round.
func TestRebuildFromAFolderOfRelease020(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 3)
	s.wipe(s.All()...)
	folder, err := zip.OpenReader("testdata/node-0.2.0.zip")
	s.must(err)
	defer folder.Close()
	s.must(os.CopyFS(s.Nodes()[0].Dir, folder))
	s.rounds = 1
	s.startEach(append(s.Members(), s.Nodes()[0])...)
	s.awaitReports(1)
	s.ok("rebuild-membership", "--nodes", "3", "--stopped", "node2", "--destroyed", "node3", "--timeout", "1s")
	s.awaitStatus("every shard waits for the stopped node", func(status *admin.Status) bool {
		return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool { return !slices.Contains(shard.RecoversWithout, "node2") })
	})
	if out := s.ok("status"); strings.Contains(out, "loses nothing") || !strings.Contains(out, "can lose acknowledged writes") {
		t.Errorf("the status understates the risk of going on:\n%s", out)
	}
	s.must(s.StartAll())
	s.checkIntact()
}

// awaitRefusal returns once the node says that the service has turned it away with these words.
func (s *site) awaitRefusal(node *testcluster.Process, words string) {
	s.Helper()
	s.awaitStatus("the node is turned away", func(*admin.Status) bool {
		reply, err := http.Get("http://" + node.Address + "/readyz")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		reason, err := io.ReadAll(reply.Body)
		return err == nil && strings.Contains(string(reason), words)
	})
}

func TestRebuildDoesNotCountARemovedNodeForOneThatIsMissing(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 4)
	s.pay(1)
	nodes, removed := s.Nodes()[:3], s.Nodes()[3]
	s.ok("drain", removed.Name)
	s.ok("remove", removed.Name)
	s.awaitRefusal(removed, "was removed")
	s.KillAll()
	s.wipe(s.Members()...)
	s.startEach(append(s.Members(), removed)...)
	s.awaitRefusal(removed, "turned this node away")
	if need := s.status().Rebuild; need != nil {
		t.Fatalf("the removed node asks for a rebuild: %+v", need)
	}
	s.startEach(nodes...)
	s.awaitReports(3)
	s.fails(failure, "only 3 of the 4 nodes", "rebuild-membership", "--nodes", "4")
	s.ok("rebuild-membership", "--nodes", "3")
	s.pay(2)
}

func TestRebuildDoesNotCountANodeThatWasOffAtItsRemoval(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 4)
	s.pay(1)
	nodes, removed := s.Nodes()[:3], s.Nodes()[3]
	s.ok("drain", removed.Name)
	removed.Kill()
	s.ok("remove", removed.Name)
	s.KillAll()
	s.wipe(s.Members()...)
	s.startEach(append(s.Members(), removed)...)
	s.awaitReports(1)
	s.startEach(nodes...)
	s.awaitStatus("only the others have reported", func(status *admin.Status) bool {
		return status.Rebuild != nil && len(status.Rebuild.Reported) == 3 && !slices.Contains(status.Rebuild.Reported, cluster.NodeName(removed.Name))
	})
	s.awaitReports(3)
	s.fails(failure, "only 3 of the 4 nodes", "rebuild-membership", "--nodes", "4")
	s.ok("rebuild-membership", "--nodes", "3")
	s.awaitRefusal(removed, "was removed")
	s.pay(2)
}

// The old node's folder is sound, and names no later chain. The bystander has never held the shard.
func TestARebuildKeepsWhatOnlyARunningNodesMapKnows(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Replicas: 1, Shards: 1}})
	s := &site{shell: newShell(t, c.Address()), Cluster: c}
	holder := func() *testcluster.Process {
		s.must(s.WaitWhole(s.ctx))
		chain, err := s.Chain(s.ctx, 0)
		s.must(err)
		return chain[0]
	}
	old, saved := holder(), filepath.Join(t.TempDir(), "saved")
	s.pay(1)
	old.Kill()
	s.must(os.CopyFS(saved, os.DirFS(old.Dir)))
	s.startEach(old)
	s.pay(2)
	s.ok("drain", old.Name)
	s.ok("freeze")
	last := holder()
	bystander := slices.DeleteFunc(s.Nodes(), func(p *testcluster.Process) bool { return p == old || p == last })[0]
	s.awaitStatus("the bystander has heard of the freeze", func(*admin.Status) bool {
		resp, err := http.Get("http://" + bystander.Address + cluster.MapPath)
		s.must(err)
		defer resp.Body.Close()
		var d cluster.Delta
		s.must(json.NewDecoder(resp.Body).Decode(&d))
		return d.Shards[0].LastFrozen
	})
	s.wipe(old)
	last.Kill()
	s.wipe(s.Members()...)
	s.must(os.CopyFS(old.Dir, os.DirFS(saved)))
	s.startEach(append(s.Members(), old)...)

	s.awaitReports(2)
	s.ok("rebuild-membership", "--nodes", "3", "--destroyed", last.Name, "--timeout", "1s")
	status := s.awaitStatus("the shard opens or waits", func(status *admin.Status) bool {
		return len(status.Shards) > 0 && (status.Shards[0].Available || strings.Contains(status.Shards[0].Problem, "accept the loss"))
	})
	if status.Shards[0].Available {
		t.Fatal("the older copy is served with no word from the operator")
	}
	s.ok("accept-loss", "0", "--timeout", patience.String())
	s.ok("wait")
	s.awaitStatus("the shard is frozen again", func(status *admin.Status) bool { return status.Shards[0].Access == cluster.Frozen })
}

func TestARebuildKeepsTheAlarmForWritesThatWereSetAside(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := newSite(t, 3)
	s.pay(1)
	node := s.Nodes()[0]
	dir := filepath.Join(node.Dir, "set-aside")
	s.wipe(s.Members()...)
	node.Kill()
	s.must(os.Mkdir(dir, 0o700))
	for _, name := range []string{"v1-shard-2-epoch-1-run-7", "v1-shard-3-epoch-1-run-7.txt", "1.tmp"} {
		s.must(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	s.must(s.StartAll())
	s.awaitReports(3)
	s.ok("rebuild-membership", "--nodes", "3")
	s.must(s.WaitWhole(s.ctx))
	for _, shard := range s.status().Shards {
		if kept := slices.Contains(shard.KeptBy, cluster.NodeName(node.Name)); kept != (shard.ID == 2) {
			t.Errorf("shard %d is kept by %v", shard.ID, shard.KeptBy)
		}
	}
	s.ok("discard", node.Name)
	s.awaitStatus("the alarm has ended", func(status *admin.Status) bool { return len(status.Shards[2].KeptBy) == 0 })
}
