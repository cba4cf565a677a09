package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/admin/statuspage"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/feedserver"
	"example.com/catena/internal/storage/diskmeter"
)

// monitorRoutes adds all that people and monitoring systems watch the node by.
func (n *node) monitorRoutes(mux *http.ServeMux, feed *feedserver.Server) {
	collect := func(s monitor.Scrape) {
		n.collect(s)
		n.collectFeed(s, feed)
	}
	monitor.Routes(mux, monitor.Process{Network: &n.Network, Ready: n.ready, CaughtUp: n.caughtUp, Collect: collect})
	statuspage.Routes(mux, &n.Network, n.agent.Status)
	partitions.Node{Heat: n.replicas.Heat, Weigh: n.weigh}.Routes(mux)
	mux.HandleFunc("GET "+admin.ActivityPath, func(w http.ResponseWriter, _ *http.Request) {
		health := n.currentHealth()
		a := admin.Activity{Node: n.self.Node, DiskWait: health.DiskWait, Cut: names(health.Cut), Space: n.holdings()}
		a.Memory = uint64(n.Memory)
		a.Hot = n.replicas.Heat().Hottest(admin.HotOfNode, admin.HotOfNode)
		sizes := n.space.Disk().Shards
		for _, r := range n.replicas.Readings() {
			r.Bytes = sizes[r.Shard]
			a.Replicas = append(a.Replicas, r.ReplicaActivity)
		}
		transport.WriteJSON(w, a)
	})
}

func names(peers []cluster.Peer) (names []cluster.NodeName) {
	for _, p := range peers {
		names = append(names, p.Node)
	}
	return names
}

// ready does not ask for the membership service, nor for whole chains: a node
// serves without either, and one failure must not make every node unready.
func (n *node) ready(context.Context) error {
	m, health, refusal := n.newestMap(), n.currentHealth(), n.agent.Refusal()
	switch {
	case health.Leaving:
		return errors.New("the node is shutting down")
	case health.DiskWait >= cluster.Stall:
		return fmt.Errorf("the disk has not answered for %v", health.DiskWait)
	case refusal != "":
		return fmt.Errorf("the membership service has turned this node away: %s", refusal)
	case m == nil || m.Nodes[n.self.Node].Run != n.self.Run:
		return errors.New("the membership service has not admitted this node yet")
	case !m.Nodes[n.self.Node].State.Works():
		return fmt.Errorf("the membership service counts this node as %s", m.Nodes[n.self.Node].State)
	case len(health.Cut) > 0 && len(health.Cut) >= int(n.health.neighbours.Load()) && !n.agent.InContact():
		return errors.New("the node hears neither the membership service nor any neighbour")
	}
	return nil
}

// caughtUp is for a node that is ready.
func (n *node) caughtUp() error {
	if !n.agent.InContact() {
		return errors.New("the node is not in contact with the membership leader")
	}
	return checkCaughtUp(n.newestMap(), n.self, n.agent.Reports())
}

// checkCaughtUp fails if a chain that is not whole has the node as a joiner, or does without its copy.
// Its full members pass, so that one failure does not make every node unready.
func checkCaughtUp(m *cluster.Map, self cluster.Peer, reports []cluster.Report) error {
	held := map[cluster.ShardID]bool{}
	for _, r := range reports {
		held[r.Shard] = !r.Erased
	}
	for _, c := range m.Shards {
		if c == nil {
			return errors.New("the node has only a part of the map")
		}
		i := c.Index(self)
		if i >= len(c.FullMembers()) || i < 0 && held[c.Shard] && !c.Whole(m.Settings.Replicas) {
			return fmt.Errorf("the node has yet to catch up with shard %d", c.Shard)
		}
	}
	return nil
}

// A node's place in a chain, where its role does not say it all. The only full member is the head.
const (
	head    = "head"
	middle  = "middle"
	tail    = "tail"
	outside = "none"
)

// place returns p's place in the chain c, which may be nil.
func place(c *cluster.Config, p cluster.Peer) string {
	if c == nil {
		return outside
	}
	switch i := c.Index(p); {
	case i < 0:
		return outside
	case c.Members[i].Role != cluster.Full:
		return string(c.Members[i].Role)
	case i == 0:
		return head
	case i == len(c.FullMembers())-1:
		return tail
	}
	return middle
}

func (n *node) collectDatagrams(s monitor.Scrape) {
	counts := new(datagram.Counts)
	if n.datagrams != nil {
		counts = &n.datagrams.Counts
	}
	s.Gauge("datagram_sessions", "Connections of clients beside which UDP has been seen to work.", float64(counts.Proved.Load()))
	s.Counter("datagrams_received_total", "UDP datagrams that the node has read.", float64(counts.Received.Load()))
	s.Counter("datagrams_refused_total", "Those of them that were damaged, forged, doubled or for a connection that had ended or had to wait.", float64(counts.Refused.Load()))
	s.Counter("datagrams_sent_total", "UDP datagrams that the node has sent.", float64(counts.Sent.Load()))
	s.Counter("datagrams_relayed_total", "Those of them that the node has sent as a chain's tail, with answers to writes.", float64(counts.Relayed.Load()))
	s.Counter("datagram_checks_total", "Times that a client has asked whether a late call or its answer was lost.", float64(counts.Checks.Load()))
	s.Counter("datagrams_repaired_total", "Datagrams to or from clients that were missing then, and were sent again by TCP.", float64(counts.Repaired.Load()))
}

func (n *node) collect(s monitor.Scrape) {
	health := n.currentHealth()
	s.Flag("node_in_contact", "Whether the node has a stream to the membership leader.", n.agent.InContact())
	s.Gauge("node_level", "The level that the node has in force.", float64(n.folder.Level()))
	s.Gauge("node_cut_neighbours", "Chain neighbours that the node cannot hear.", float64(len(health.Cut)))
	s.Counter("node_peer_writes_total", "Writes to sockets that lead to other nodes.", float64(n.mesh.Writes()))
	s.Counter("node_rounds_total", "Rounds in which the node has read its streams and stepped its replicas.", float64(n.rounds.Rounds()))
	n.collectDatagrams(s)
	s.Gauge("node_memory_budget_bytes", "The node's --memory.", float64(n.Memory))
	for name, account := range n.memory.Accounts() {
		s.Gauge("memory_reserved_bytes", "Memory that work in progress holds.", float64(account.Reserved()), "account", name)
		s.Counter("memory_shortages_total", "Times that work had to wait for memory, or was refused some.", float64(account.Shortages()), "account", name)
	}
	s.Flag("node_tables_full", "Whether some replica refuses entries until a flush has ended.", n.stores.Starved())
	n.collectDisk(s, health.DiskWait)
	n.diskUse.backups.Collect(s)
	n.collectWork(s)
	collectPace(s, health.Pace)
	n.collectReplicas(s)
	n.collectCalls(s)
}

func (n *node) collectDisk(s monitor.Scrape, wait time.Duration) {
	s.Gauge("disk_stall_seconds", "How long the disk has held up the node's chains with no operation ending.", wait.Seconds())
	for by, bytes := range map[string]uint64{"log": n.logFS.Written(), "database": n.storeFS.Written()} {
		s.Counter("disk_written_bytes_total", "Bytes written to disk.", float64(bytes), "by", by)
	}
	sizes := n.measureFolder()
	for by, bytes := range map[string]int64{"log": sizes.log, "database": sizes.shards, "spare": n.space.Spares.Bytes()} {
		s.Gauge("disk_used_bytes", "Space that the node's files take.", float64(bytes), "by", by)
	}
	s.Gauge("compaction_debt_bytes", "Estimate of the bytes that the databases have yet to compact or collect.", float64(n.stores.CompactionDebt()))
	s.Counter("keys_expired_total", "Keys that the node has expired as a head.", float64(n.stores.Expired()))
	applied, flushed := n.stores.LargeValues()
	s.Counter("large_values_applied_total", "Values of 4 KiB or more that the node's replicas have applied.", float64(applied))
	s.Counter("large_values_flushed_total", "Values of 4 KiB or more that were written to a database. The others were replaced before.", float64(flushed))
	_, reads := n.storeFS.Reads.Counts()
	s.Counter("disk_reads_total", "Reads of the databases' files.", float64(reads))
	n.collectSpace(s)
}

func (n *node) collectWork(s monitor.Scrape) {
	log := n.log.Meter()
	for work, bytes := range map[string]uint64{
		"log": log.Records.Load(), "log_padding": log.Padding.Load(), "log_zeros": log.Zeros.Load(), "spills": n.logFS.WrittenFor(diskmeter.Spills),
		"rows": n.storeFS.WrittenFor(diskmeter.Rows), "drafts": n.logFS.WrittenFor(diskmeter.Packs), "packs": n.storeFS.WrittenFor(diskmeter.Packs), "merges": n.storeFS.WrittenFor(diskmeter.Merges),
		"collection": n.storeFS.WrittenFor(diskmeter.Collection), "catch_up": n.storeFS.WrittenFor(diskmeter.CatchUp),
	} {
		s.Counter("disk_work_bytes_total", "Bytes written to disk for one kind of work.", float64(bytes), "work", work)
	}
	s.Metric(log.WriteTimes)
	s.Metric(log.SyncTimes)
}

func (n *node) collectReplicas(s monitor.Scrape) {
	places := map[string]int{}
	if m := n.newestMap(); m != nil {
		s.Gauge("map_version", "Version of the newest map that the process has.", float64(m.Version))
		for _, c := range m.Shards {
			places[place(c, n.self)]++
		}
	}
	for _, role := range []string{head, middle, tail, string(cluster.Joiner), string(cluster.StandIn)} {
		s.Gauge("node_replicas", "Chains in which the node has this role.", float64(places[role]), "role", role)
	}
	damaged, alarmed := n.agent.Troubles()
	s.Gauge("node_damaged_replicas", "Replicas that wait to be rebuilt.", float64(damaged))
	s.Gauge("node_alarmed_replicas", "Replicas that were told to drop committed data, and refuse.", float64(alarmed))
}

func (n *node) collectCalls(s monitor.Scrape) {
	for _, r := range n.replicas.Readings() {
		shard := fmt.Sprint(r.Shard)
		s.Counter("shard_writes_total", "Writes that the node took as the head, whatever their outcome.", float64(r.TotalWrites), "shard", shard)
		s.Counter("shard_reads_total", "Reads that the node took.", float64(r.TotalReads), "shard", shard)
		s.Gauge("shard_commit_wait_seconds", "Age of the head's oldest uncommitted entry.", r.CommitWait.Seconds(), "shard", shard)
		s.Gauge("shard_holds", "Parts of calls over several partitions that the head holds keys for.", float64(r.Holds.Count), "shard", shard)
		s.Gauge("shard_oldest_hold_seconds", "How long the head has seen its oldest hold.", r.Holds.Oldest.Seconds(), "shard", shard)
		s.Gauge("shard_closed_partitions", "Partitions that a restore has closed, as the head sees them.", float64(r.Holds.Locks), "shard", shard)
		s.Gauge("shard_decisions", "Commits over several partitions that the head has decided, and some guest has not confirmed.", float64(r.Holds.Decisions), "shard", shard)
		s.Gauge("shard_missing_entries", "Committed entries that the replica lacks.", float64(r.Missing), "shard", shard)
	}
	s.Metric(n.replicas.CommitTimes())
	s.Metric(n.replicas.ReadTimes())
	away := &n.replicas.Front.TurnedAway
	for reason, calls := range map[string]uint64{"wrong_node": away.WrongNode.Load(), "overloaded": away.Overloaded.Load(), "deadline": away.TooLate.Load()} {
		s.Counter("calls_turned_away_total", "Calls that were answered without being run, and may be retried.", float64(calls), "reason", reason)
	}
}
