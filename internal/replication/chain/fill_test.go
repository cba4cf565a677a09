package chain

import (
	"io"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// joinerThatLost returns a joiner that has applied nothing of ten entries, and whose log has then lost those in span.
func joinerThatLost(t *testing.T, span cluster.Span) *testHost {
	c := newTestChain(cluster.Full, cluster.Joiner)
	head, joiner := c.hosts[0], c.hosts[1]
	joiner.full = true
	for head.last < 10 {
		head.Propose([]byte("entry"))
		c.run()
	}
	if !joiner.Lost(span) {
		t.Fatal("the loss has done no damage")
	}
	return joiner
}

// stage reports whether the joiner goes on to install a snapshot that ends at seq.
func (h *testHost) stage(t *testing.T, seq cluster.Seq) bool {
	for range retryTicks + 1 {
		h.Tick()
		h.Flush()
	}
	if h.snapshot.state != copying {
		t.Fatal("no snapshot was asked for")
	}
	h.SnapshotFetched(h.snapshot.job, cluster.Position{Epoch: 1, Seq: seq}, nil)
	h.Flush()
	return h.snapshot.state == installing
}

// The replica has vouched for the lost entries. Without them it would pass for sound, and end its history too early.
func TestASnapshotMustCoverWhatTheLogHasLost(t *testing.T) {
	joiner := joinerThatLost(t, cluster.Span{First: 5, Last: 7})
	if joiner.stage(t, 6) {
		t.Fatal("a snapshot is installed that ends among the lost entries")
	}
	if !joiner.stage(t, 7) || joiner.SnapshotInstalled() {
		t.Fatal("a snapshot with all lost entries has not mended the replica")
	}
}

func TestALossDuringAnInstallLeavesTheReplicaDamaged(t *testing.T) {
	joiner := joinerThatLost(t, cluster.Span{First: 5, Last: 7})
	if !joiner.stage(t, 7) {
		t.Fatal("the snapshot is not installed")
	}
	if joiner.Lost(cluster.Span{First: 9, Last: 9}); !joiner.SnapshotInstalled() {
		t.Fatal("the replica counts as sound without entry 9")
	}
	if !joiner.stage(t, 9) || joiner.SnapshotInstalled() {
		t.Fatal("a later snapshot has not mended the replica")
	}
}

// The service passes over an assembler that says it is stuck, and a snapshot takes longer than its patience.
func TestAnAssemblerIsNotStuckWhileItTriesASnapshotAgain(t *testing.T) {
	c := &testChain{}
	assembler, source := c.add(Disk{}), c.add(Disk{})
	order := &cluster.Assembly{
		Assembler: assembler.self, Sources: []cluster.Peer{source.self},
		Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}, End: cluster.Position{Epoch: 1, Seq: 10},
	}
	assembler.Configure(&cluster.Config{Epoch: 2, Recovery: &cluster.Recovery{Assembly: order}})
	pause := func() {
		for range retryTicks {
			assembler.Tick()
		}
		c.run()
	}
	for range 2 {
		if pause(); assembler.snapshot.state != copying || assembler.latest.AssemblyStuck {
			t.Fatalf("the snapshot is %+v, and the report %+v", assembler.snapshot, assembler.latest)
		}
		assembler.SnapshotFetched(assembler.snapshot.job, cluster.Position{}, io.ErrUnexpectedEOF)
		if pause(); !assembler.latest.AssemblyStuck {
			t.Fatal("a pass that found nothing is not reported")
		}
	}
}

// promotedStandIn returns a joiner that lacks the first ten of so many entries, all of which the head's log has.
func promotedStandIn(entries cluster.Seq) (*testChain, *testHost) {
	c := newTestChain(cluster.Full)
	writeUpTo := func(last cluster.Seq) {
		for head := c.hosts[0]; head.last < last; c.run() {
			head.Propose([]byte("entry"))
		}
	}
	writeUpTo(10)
	joiner := c.add(Disk{})
	c.configure(cluster.Full, cluster.StandIn)
	writeUpTo(entries)
	c.configure(cluster.Full, cluster.Joiner)
	return c, joiner
}

func TestAJoinerWithNoCopyReplaysOnlyAShortHistory(t *testing.T) {
	if _, joiner := promotedStandIn(100); !joiner.latest.CaughtUp {
		t.Fatal("a short history was not replayed")
	}
	c, joiner := promotedStandIn(shortHistory + 1)
	if !joiner.stage(t, 10) || joiner.SnapshotInstalled() {
		t.Fatal("the snapshot was not installed")
	}
	if c.run(); !joiner.latest.CaughtUp {
		t.Fatal("it has not caught up after the snapshot")
	}
}

func TestALongHistoryIsReplayedIfNoSnapshotCanBeHad(t *testing.T) {
	c, joiner := promotedStandIn(shortHistory + 1)
	if joiner.snapshot.state != copying {
		t.Fatal("no snapshot was asked for")
	}
	joiner.SnapshotFetched(joiner.snapshot.job, cluster.Position{}, io.ErrUnexpectedEOF)
	for range retryTicks + 1 {
		joiner.Tick()
		c.run()
	}
	if !joiner.latest.CaughtUp {
		t.Fatal("it has not caught up from the log")
	}
}

func TestNewEpochsDoNotKeepAJoinerAskingForSnapshots(t *testing.T) {
	c, joiner := promotedStandIn(shortHistory + 1)
	c.configure(cluster.Full, cluster.Joiner)
	joiner.SnapshotFetched(joiner.snapshot.job, cluster.Position{}, io.ErrUnexpectedEOF)
	if c.run(); !joiner.latest.CaughtUp {
		t.Fatal("it has not caught up from the log")
	}
}

func TestAJoinerFetchesFromTheQuickerSource(t *testing.T) {
	const never = -1
	for name, test := range map[string]struct {
		// ticks is how long a batch takes from the head and from the tail.
		ticks  [2]int
		wanted int
	}{
		"both are prompt":      {[2]int{0, promptTicks}, 1},
		"the tail has a queue": {[2]int{1, 10}, 0},
		"the head's is longer": {[2]int{20, 10}, 1},
		"the head has no log":  {[2]int{never, 10}, 1},
	} {
		c := newTestChain(full, full)
		for head := c.hosts[0]; head.last < 200; c.run() {
			head.Propose([]byte("entry"))
		}
		if test.ticks[0] == never {
			clear(c.hosts[0].entries)
		}
		joiner := c.add(Disk{})
		var asked [2]int
		joiner.fetchTicks = func(source cluster.Peer) int {
			if source == joiner.self {
				return 0
			}
			asked[source.Run-1]++
			return test.ticks[source.Run-1]
		}
		if c.configure(full, full, cluster.Joiner); !joiner.latest.CaughtUp || asked[1-test.wanted] > 1 {
			t.Errorf("%s: the head and the tail are asked %v times, and the report is %+v", name, asked, joiner.latest)
		}
	}
}
