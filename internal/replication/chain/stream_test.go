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
