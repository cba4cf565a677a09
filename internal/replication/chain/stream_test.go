package chain

import "testing"

func TestEntriesAreResentOnceForEachLossHoweverLongTheirWay(t *testing.T) {
	const size = 100_000
	for _, newEpoch := range []bool{false, true} {
		c := newTestChain(full, full)
		head, tail := c.hosts[0], c.hosts[1]
		at := head.Propose(make([]byte, size))
		if head.step(); newEpoch {
			config := *head.config
			config.Epoch++
			head.Configure(&config)
			tail.Configure(&config)
			head.step()
		}
		// The way to the tail takes 20 ticks, and loses the first two copies.
		tail.inbox = nil
		way, copies := make([][]byte, 20), 0
		for range 100 {
			head.Tick()
			tail.Tick()
			head.step()
			sent := tail.inbox
			if copies += len(sent) / size; len(sent) > size && copies == 1 {
				sent = nil
			}
			tail.inbox, way = way[0], append(way[1:], sent)
			tail.step()
		}
		if commit := head.Progress().Commit; copies != 2 || commit < at.Seq {
			t.Errorf("with a new epoch (%v), the entry is resent %d times, and %d of %d are committed", newEpoch, copies, commit, at.Seq)
		}
	}
}

// A link with a queue has many entries under way, and a restart in the chain brings three epochs.
func TestANewEpochSendsWhatTheSuccessorLacksOnce(t *testing.T) {
	const entries, size = 60, 50_000
	for _, lacking := range []int{0, 1, entries / 2, entries} {
		c := newTestChain(full, full)
		head, tail := c.hosts[0], c.hosts[1]
		for i := range entries {
			head.Propose(make([]byte, size))
			if head.step(); i < entries-lacking {
				tail.step()
			}
			head.inbox, tail.inbox = nil, nil
		}
		config := *head.config
		config.Epoch++
		head.Configure(&config)
		tail.Configure(&config)
		// The tail's request for the table crosses the table.
		head.step()
		first := tail.inbox
		tail.inbox = nil
		tail.step()
		tail.inbox = first
		sent, trips := 0, 0
		for ; !tail.isOpen() && trips < 10; trips++ {
			head.step()
			sent += len(tail.inbox) / size
			tail.step()
		}
		if !tail.isOpen() || sent > lacking+5 || trips > 2 || lacking <= 1 && trips > 1 {
			t.Errorf("for %d entries that are lacking, %d are sent in %d trips; open: %v", lacking, sent, trips, tail.isOpen())
		}
	}
}
