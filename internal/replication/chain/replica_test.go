package chain

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

const (
	full    = cluster.Full
	joiner  = cluster.Joiner
	standIn = cluster.StandIn
)

// steadyRound returns one write and one read on a chain of three that keeps no log.
func steadyRound() (*testChain, func()) {
	c, payload := newTestChain(full, full, full), make([]byte, 400)
	for _, h := range c.hosts {
		h.entries = nil
	}
	return c, func() {
		c.hosts[0].Propose(payload)
		c.hosts[2].Confirm()
		c.run()
	}
}

func TestSteadyPathAllocatesNothing(t *testing.T) {
	c, round := steadyRound()
	round()
	if allocations := testing.AllocsPerRun(1000, round); allocations != 0 {
		t.Errorf("a round takes %v allocations", allocations)
	}
	if p := c.hosts[1].Progress(); p.Applied != 1003 || c.hosts[2].Confirmed() != 1002 {
		t.Errorf("the rounds did not finish: %+v, round %d", p, c.hosts[2].Confirmed())
	}
}

func BenchmarkSteadyRound(b *testing.B) {
	_, round := steadyRound()
	for b.Loop() {
		round()
	}
}

func TestABatchSharesItsMessages(t *testing.T) {
	c := newTestChain(full, full, full)
	before := c.messages
	for range 100 {
		c.hosts[0].Propose([]byte("trade"))
	}
	c.run()
	// Each hop carries the entries and later the mark, and the tail sends two acks.
	if sent := c.messages - before; sent != 6 || c.hosts[0].Progress().Applied != 101 {
		t.Errorf("%d messages brought the head to %+v", sent, c.hosts[0].Progress())
	}
}

// offer proposes up to count large entries within a window of four, and returns how many it could.
func (c *testChain) offer(t *testing.T, count int) int {
	t.Helper()
	payload := make([]byte, 256<<10)
	for i := range count {
		if entries, _ := c.hosts[0].Uncommitted(); entries >= 4 {
			return i
		}
		c.hosts[0].Propose(payload)
		c.run()
		for _, h := range c.hosts {
			if h.resident() > 9<<20 {
				t.Fatalf("%v keeps %d bytes", h.self, h.resident())
			}
		}
	}
	return count
}

func TestSlowDatabaseOfAFullMemberSlowsTheHead(t *testing.T) {
	c := newTestChain(full, full, full)
	c.hosts[1].full = true
	if taken := c.offer(t, 100); taken < 16 || taken > 24 {
		t.Fatalf("the chain took %d entries of 256 KB past a stalled database", taken)
	}
	c.configure(full, full, full)
	if !c.hosts[0].Leading() {
		t.Fatal("the backlog holds up the opening of an epoch")
	}
	c.hosts[1].full = false
	c.run()
	if taken := c.offer(t, 10); taken != 10 || c.hosts[1].applied != c.hosts[0].applied {
		t.Fatalf("the chain took %d entries after the stall, and the member is at %v", taken, c.hosts[1].applied)
	}
}

func TestJoinersNeitherSlowTheHeadNorKeepPayloads(t *testing.T) {
	c := newTestChain(full, full)
	c.offer(t, 10)
	late := c.add(Disk{})
	c.configure(full, full, standIn)
	if taken := c.offer(t, 60); taken != 60 || late.resident() != 0 || late.Progress().Missing != 11 {
		t.Fatalf("the chain took %d entries, and the stand-in keeps %d bytes at %+v", taken, late.resident(), late.Progress())
	}
	late.full = true
	c.configure(full, full, joiner)
	if taken := c.offer(t, 60); taken != 60 || late.Progress().Missing != 0 || late.latest.CaughtUp {
		t.Fatalf("the chain took %d entries, and the joiner is at %+v with %+v", taken, late.Progress(), late.latest)
	}
	late.full = false
	c.run()
	if late.applied != c.hosts[0].applied || !late.latest.CaughtUp {
		t.Fatalf("the joiner stays at %+v", late.Progress())
	}
}

func TestCommittedEntryOffTheTableRaisesTheAlarm(t *testing.T) {
	c := newTestChain(full)
	c.epoch = 5
	position := cluster.Position{Epoch: 3, Seq: 9}
	wiser := c.add(Disk{History: cluster.History{Promised: 3, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}, position}}, Database: position})
	c.configure(full, joiner)
	if wiser.latest.Alarm == "" || wiser.ticket != 0 || c.hosts[0].Leading() {
		t.Fatalf("it joined, with %d writes and %+v", wiser.ticket, wiser.latest)
	}
	members := []cluster.Member{{Peer: c.hosts[0].self, Role: full}}
	if c.publish(&cluster.Config{Epoch: 7, Members: members, Drop: []cluster.Peer{wiser.self}}); wiser.gone {
		t.Fatal("it erased its copy")
	}
	if c.publish(&cluster.Config{Epoch: 7, Members: members, Discard: []cluster.Peer{wiser.self}}); !wiser.gone {
		t.Fatal("it keeps its copy against the operator's word")
	}
}

func TestDropOrderMustNameTheRunAndBeCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		epoch  cluster.Epoch
		run    cluster.RunID
		erases bool
	}{"current": {5, 1, true}, "old epoch": {4, 1, false}, "other run": {5, 2, false}} {
		c := new(testChain)
		h := c.add(Disk{History: cluster.History{Promised: 5}})
		members := []cluster.Member{{Peer: c.add(Disk{}).self, Role: full}}
		c.publish(&cluster.Config{Epoch: test.epoch, Members: members, Drop: []cluster.Peer{{Node: h.self.Node, Run: test.run}}})
		if h.gone != test.erases {
			t.Errorf("%s: erased is %v", name, h.gone)
		}
	}
}

func TestTableIsTrimmedOnlyBelowEveryDatabase(t *testing.T) {
	c := newTestChain(full, full)
	epochs := func(count int, absorbing []*testHost) int {
		for range count {
			for _, h := range absorbing {
				h.Absorbed(h.applied)
			}
			c.configure(full, full)
		}
		return len(c.hosts[1].log.history.Table)
	}
	if size := epochs(300, c.hosts[:1]); size != 301 {
		t.Errorf("the table has %d epochs while a member has absorbed nothing", size)
	}
	if size := epochs(300, c.hosts); size != 129 {
		t.Errorf("the table has %d epochs after every member has absorbed them", size)
	}
}

func TestReplicaWithAHoleStopsServing(t *testing.T) {
	for name, disk := range map[string]Disk{
		"a full member with a gap": {},
		"a log that lacks what it listed": {
			History: cluster.History{Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}}, Log: []cluster.Span{{First: 1, Last: 4}},
		},
	} {
		c := newTestChain(full)
		c.offer(t, 3)
		holed := c.add(disk)
		c.configure(full, full)
		if holed.Serving() || !holed.latest.Damaged || holed.applied.Seq != 0 {
			t.Errorf("%s goes on, at %+v with %+v", name, holed.Progress(), holed.latest)
		}
	}
}

func TestNothingIsAppliedBeforeItsTableIsDurable(t *testing.T) {
	c := new(testChain)
	head, late := c.add(Disk{}), c.add(Disk{})
	late.Configure(&cluster.Config{Epoch: 2, Members: []cluster.Member{{Peer: head.self, Role: full}, {Peer: late.self, Role: joiner}}})
	table := cluster.EpochTable{{Epoch: 1, Seq: 1}, {Epoch: 2, Seq: 3}}
	late.Receive(head.self, &Message{Kind: KindEntries, Epoch: 2, Table: table, First: 1, Payloads: make([][]byte, 2)})
	late.Receive(head.self, &Message{Kind: KindEntries, Epoch: 2, First: 3, Commit: 2})
	if late.Flush(); late.applied.Seq != 0 {
		t.Fatalf("%v is applied before any sync", late.applied)
	}
	late.Synced(late.ticket)
	if late.Flush(); late.applied.Seq != 2 {
		t.Fatalf("only %v is applied after the sync", late.applied)
	}
}

func TestDamagedFullMemberOpensNoEpochButStallsNoOpenOne(t *testing.T) {
	c := newTestChain(full, full)
	tail := c.hosts[1]
	tail.Damaged()
	if taken := c.offer(t, 40); taken != 40 || tail.Serving() || tail.applied.Seq != 1 {
		t.Fatalf("the chain took %d entries, and the damaged tail is at %+v", taken, tail.Progress())
	}
	c.configure(full, full)
	if tail.latest.WantOpen || !tail.latest.Damaged || c.hosts[0].Leading() {
		t.Fatalf("the epoch opens on a damaged member: %+v", tail.latest)
	}
}

func TestADamagedCopyReportsHowFarItHadCome(t *testing.T) {
	c := &testChain{}
	h := c.add(Disk{History: cluster.History{Promised: 3, Table: cluster.EpochTable{{Epoch: 3, Seq: 1}}}, Damaged: true, Floor: 40})
	h.Configure(&cluster.Config{Epoch: 4, Recovery: &cluster.Recovery{Asked: []cluster.NodeName{h.self.Node}}})
	c.run()
	if got := h.latest.Holdings; got == nil || got.Last != (cluster.Position{Epoch: 3, Seq: 40}) || got.Database.Seq != 0 || len(got.Log) > 0 {
		t.Errorf("the holdings are %+v", got)
	}
}

func TestHoldingsWaitUntilTheSealIsDurable(t *testing.T) {
	h := newTestChain(full).hosts[0]
	h.Configure(&cluster.Config{Epoch: 2, Recovery: &cluster.Recovery{Asked: []cluster.NodeName{h.self.Node}}})
	if h.Flush(); h.latest.Holdings != nil {
		t.Fatal("the holdings are reported before any sync")
	}
	h.Synced(h.ticket)
	if h.Flush(); h.latest.Holdings == nil {
		t.Fatal("the holdings are not reported after the sync")
	}
}

// The replica may have missed the seal of a recovery that took its entries in.
func TestAnAlarmIsLeftToTheServiceOnceThatLooksAtTheCopy(t *testing.T) {
	h := newTestChain(full).hosts[0]
	h.Configure(&cluster.Config{Epoch: 2, Recovery: &cluster.Recovery{Assembly: &cluster.Assembly{Assembler: h.self}}})
	h.Configure(&cluster.Config{Epoch: 3})
	if h.chain.run(); h.latest.Alarm == "" {
		t.Fatal("there is no alarm")
	}
	h.Configure(&cluster.Config{Epoch: 5, Late: []cluster.NodeName{h.self.Node}})
	if h.chain.run(); h.latest.Alarm != "" || h.latest.Holdings == nil {
		t.Fatalf("the report is %+v", h.latest)
	}
}
