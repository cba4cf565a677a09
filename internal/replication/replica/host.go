package replica

import (
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/record"
)

// host carries out the chain's effects on the real log, store and network.
type host struct{ *replica }

func (h host) Send(to cluster.Peer, m *chain.Message) {
	// Entries that are sent again would only be turned away again.
	if m.Kind == chain.KindResend && h.follower.turnedAway > 0 {
		return
	}
	if h.level < release.Level3 {
		m.Sums = m.Sums[:0]
	}
	if m.Unhurried {
		h.set.Peers.SendLater(to, h.shard, m.Append)
	} else {
		h.set.Peers.Send(to, h.shard, h.sending.Of(m))
	}
}

func (h host) Report(report cluster.Report) {
	if report.Alarm != "" {
		h.logger.Error("replica stays out", "alarm", report.Alarm)
	}
	h.report(report)
}

func (h host) Append(e cluster.Entry, commit cluster.Seq) chain.Ticket {
	h.log.Committed(commit)
	t := h.logEntry(e)
	h.keepPayload(e.Seq, t)
	return t
}

func (h host) logEntry(e cluster.Entry) chain.Ticket {
	h.set.Space.Logged(len(e.Payload))
	// A joiner may never apply the entry, and gets others out of order.
	if !h.chain.Serving() {
		h.standIn.noteLog(h.replica, len(e.Payload))
		return h.issued(h.log.Append(e))
	}
	values := record.ValuesToDraft(e.Payload)
	if len(values) > 0 && h.level < release.Level3 {
		e.Sum = 0
	}
	return h.issued(h.log.AppendDrafting(e, values))
}

func (h host) Refused(from cluster.Peer, at cluster.Position) {
	h.logger.Error("refused an entry that fails its checksum; check the memory of both machines", "entry", at, "from", from)
}

func (h host) MemoryFailed(at cluster.Position) {
	h.set.Fatal(fmt.Errorf("entry %v of shard %d has changed in memory; check this machine's memory", at, h.shard))
}

func (h host) SaveHistory(history cluster.History) chain.Ticket {
	return h.issued(h.log.SaveHistory(history))
}

func (h host) issued(t chain.Ticket) chain.Ticket {
	h.lastTicket.Store(max(h.lastTicket.Load(), uint64(t)))
	return t
}

func (h host) Committed(at cluster.Position) { h.openParcels(at) }

func (h host) Apply(e cluster.Entry) bool {
	if h.store == nil {
		h.wantStore()
		return false
	}
	if !h.mayApply(len(e.Payload)) {
		return false
	}
	if !h.chain.Serving() && !h.catchUp.mayApply(h.replica, len(e.Payload)) || !h.store.Apply(e) {
		return false
	}
	h.readBack.idleTicks = 0
	h.committed(e.Position)
	return true
}

func (h host) Erase() { h.erase = true }

// finish runs event in the replica's next step, unless the copy that asked for
// the work has been erased by then: its successor counts its jobs afresh.
func (r *replica) finish(asker *chain.Replica, event func()) {
	r.inbox.do(func() {
		if r.isCopy(asker) {
			event()
		}
	})
}

func (r *replica) isCopy(c *chain.Replica) bool { return r.chain == c && !r.erase }

func (h host) Fetch(job chain.JobID, source cluster.Peer, span cluster.Span) {
	if source == h.set.Self {
		h.readOwnLog(job, span)
		return
	}
	asker, onCredit := h.chain, h.catchUp.fetchCredit > 0
	h.set.Scheduler.Go(func() {
		if !onCredit {
			defer h.set.fetchPermits.take()()
		}
		// The lease lasts until the entries are synced, since the log holds them that long.
		lease := h.set.Ledger.Replication.Lease()
		if lease.Await(h.set.ctx, h.set.fetchMemory()) != nil {
			return
		}
		entries, err := h.fetchEntries(source, span)
		size := sizeOf(entries)
		lease.Set(size)
		h.whenLogHasRoom(h.set.ctx, func() {
			if h.isCopy(asker) {
				if onCredit {
					h.catchUp.fetchCredit -= size
				}
				asker.Fetched(job, entries, err)
			}
			h.set.Scheduler.Go(func() {
				h.set.Log.Await(chain.Ticket(h.lastTicket.Load()))
				lease.Release()
			})
		})
	})
}

// fetchMemory is for a batch whose size is not known yet, which is in memory twice as it arrives. It has at least
// one entry, and so may have the greatest value, if the node's budget is meant for those.
func (s *Set) fetchMemory() int { return min(max(s.Ledger.Floor(), 2*fetchSize), 2*wire.MaxValue) }

func sizeOf(entries []cluster.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Payload)
	}
	return bytes
}
