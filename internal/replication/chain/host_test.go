package chain

import (
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// testChain is one chain on a perfect network, for what the simulator cannot
// see: memory, allocations, and failures beyond the contract.
type testChain struct {
	hosts    []*testHost
	epoch    cluster.Epoch
	messages int
}

// testHost allocates nothing in the steady state, unless it keeps a log.
type testHost struct {
	*Replica
	chain *testChain

	inbox, spare []byte
	message      Message
	ticket       Ticket
	// entries is nil if the host keeps no log.
	entries map[cluster.Seq]cluster.Entry
	jobs    []func()
	full    bool
	latest  cluster.Report
	gone    bool

	asideJobs       []JobID
	refused, failed []cluster.Position
	// fetchTicks, if set, says how long a fetch takes.
	fetchTicks func(source cluster.Peer) int
}

func newTestChain(roles ...cluster.Role) *testChain {
	c := &testChain{}
	for range roles {
		c.add(Disk{})
	}
	c.configure(roles...)
	return c
}

func (c *testChain) add(disk Disk) *testHost {
	h := &testHost{chain: c, entries: map[cluster.Seq]cluster.Entry{}}
	peer := cluster.Peer{Node: cluster.NodeName(fmt.Sprint("n", len(c.hosts))), Run: cluster.RunID(len(c.hosts) + 1)}
	h.Replica = New(0, peer, disk, h, UsualLimits)
	c.hosts = append(c.hosts, h)
	return h
}

// configure opens the next epoch with the first hosts in these roles.
func (c *testChain) configure(roles ...cluster.Role) {
	c.epoch++
	config := &cluster.Config{Epoch: c.epoch, Open: true}
	for i, role := range roles {
		config.Members = append(config.Members, cluster.Member{Peer: c.hosts[i].self, Role: role})
	}
	c.publish(config)
}

func (c *testChain) publish(config *cluster.Config) {
	for _, h := range c.hosts {
		h.Configure(config)
	}
	c.run()
}

// run delivers messages, syncs and fetches until nothing more happens.
func (c *testChain) run() {
	for busy := true; busy; {
		busy = false
		for _, h := range c.hosts {
			sent := c.messages
			busy = h.step() || busy || c.messages != sent
		}
	}
}

func (h *testHost) step() (busy bool) {
	inbox, jobs, ticket := h.inbox, h.jobs, h.ticket
	h.inbox, h.jobs = h.spare[:0], nil
	if h.entries == nil {
		h.spare = inbox
	}
	for d := wire.NewDecoder(inbox); d.More(); {
		from := h.chain.hosts[d.Byte()-1].self
		if err := h.message.Decode(d.Fixed(uint64(binary.LittleEndian.Uint32(d.Fixed(4))))); err != nil {
			panic(err)
		}
		h.Receive(from, &h.message)
	}
	for _, job := range jobs {
		job()
	}
	h.Flush()
	h.Synced(h.ticket)
	h.Flush()
	return len(inbox)+len(jobs)+len(h.jobs) > 0 || h.ticket != ticket
}

func (h *testHost) Send(to cluster.Peer, m *Message) {
	target := h.chain.hosts[to.Run-1]
	start := len(target.inbox) + 5
	target.inbox = m.Append(append(target.inbox, byte(h.self.Run), 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(target.inbox[start-4:], uint32(len(target.inbox)-start))
	h.chain.messages++
}

func (h *testHost) Append(e cluster.Entry, _ cluster.Seq) Ticket {
	if h.entries != nil {
		h.entries[e.Seq] = e
	}
	h.ticket++
	return h.ticket
}

func (h *testHost) SaveHistory(cluster.History) Ticket {
	h.ticket++
	return h.ticket
}

func (h *testHost) Fetch(job JobID, source cluster.Peer, span cluster.Span) {
	var entries []cluster.Entry
	for seq := span.First; seq <= min(span.Last, span.First+7); seq++ {
		if e, found := h.chain.hosts[source.Run-1].entries[seq]; found {
			entries = append(entries, e)
		}
	}
	h.jobs = append(h.jobs, func() {
		if h.fetchTicks != nil {
			for range h.fetchTicks(source) {
				h.Tick()
			}
		}
		h.Fetched(job, entries, nil)
	})
}

func (h *testHost) Apply(cluster.Entry) bool          { return !h.full }
func (h *testHost) Report(r cluster.Report)           { h.latest = r }
func (h *testHost) Committed(cluster.Position)        {}
func (h *testHost) Erase()                            { h.gone = true }
func (h *testHost) FetchSnapshot(JobID, cluster.Peer) {}
func (h *testHost) InstallSnapshot()                  {}
func (h *testHost) DiscardSnapshot()                  {}

func (h *testHost) SetAside(job JobID, _ cluster.Epoch, _ cluster.Seq) {
	h.asideJobs = append(h.asideJobs, job)
}

func (h *testHost) resident() int { return h.recent.bytes() + h.replay.entries.bytes() }

func (h *testHost) Refused(_ cluster.Peer, at cluster.Position) { h.refused = append(h.refused, at) }
func (h *testHost) MemoryFailed(at cluster.Position)            { h.failed = append(h.failed, at) }
