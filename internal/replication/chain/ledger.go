package chain

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/ring"
)

// ledger tracks what the node's log and database hold of the shard.
type ledger struct {
	history  cluster.History
	absorbed cluster.Position
	// held and durable both include everything up to absorbed.
	held, durable spans
	unsynced      ring.Queue[logWrite]

	synced, historyTicket Ticket
}

type logWrite struct {
	ticket Ticket
	span   cluster.Span
}

func newLedger(disk Disk) ledger {
	l := ledger{history: disk.History}
	for _, span := range disk.Log {
		l.held.add(span)
		l.durable.add(span)
	}
	l.markAbsorbed(disk.Database)
	return l
}

func (l *ledger) append(host Host, e cluster.Entry, commit cluster.Seq) Ticket {
	w := logWrite{host.Append(e, commit), cluster.Span{First: e.Seq, Last: e.Seq}}
	l.held.add(w.span)
	l.unsynced.PushBack(w)
	return w.ticket
}

// saveHistory stores h, and forgets the entries that the log drops with it.
func (l *ledger) saveHistory(host Host, h cluster.History) {
	l.forget(cluster.Span{First: l.absorbed.Seq + 1, Last: h.Table.Start() - 1})
	l.forget(cluster.Span{First: max(l.history.Table.Fork(h.Table), l.absorbed.Seq+1), Last: endless})
	l.history, l.historyTicket = h, host.SaveHistory(h)
	l.rewrite(l.historyTicket)
}

func (l *ledger) forget(span cluster.Span) {
	l.held.remove(span)
	l.durable.remove(span)
}

// rewrite counts all that is held as written with ticket. The sync of a dropped
// entry must not be credited to the one that takes its number.
func (l *ledger) rewrite(ticket Ticket) {
	l.unsynced.Reset()
	for _, span := range l.held {
		l.unsynced.PushBack(logWrite{ticket, span})
	}
}

func (l *ledger) historySynced() bool { return l.synced >= l.historyTicket }

func (l *ledger) markSynced(t Ticket) {
	l.synced = max(l.synced, t)
	for l.unsynced.Len() > 0 && l.unsynced.At(0).ticket <= l.synced {
		l.durable.add(l.unsynced.At(0).span)
		l.unsynced.PopFront()
	}
}

func (l *ledger) markAbsorbed(p cluster.Position) {
	if p.Seq > l.absorbed.Seq {
		l.absorbed = p
		l.held.add(cluster.Span{First: 1, Last: p.Seq})
		l.durable.add(cluster.Span{First: 1, Last: p.Seq})
	}
}

// logRead is a Host.Fetch that is under way.
type logRead struct {
	// job is zero if there is none.
	job    JobID
	source cluster.Peer
	span   cluster.Span
	// failed puts off the next read of this node's own log until the next tick.
	failed bool
}

func (l *logRead) idle() bool { return l.job == 0 && !l.failed }

func (r *Replica) startRead(read *logRead, source cluster.Peer, span cluster.Span) {
	*read = logRead{job: r.newJob(), source: source, span: span}
	r.host.Fetch(read.job, source, span)
}

// finishRead returns the leading entries that were asked for and are on the
// table. A source serves whatever its log has, which may be another history.
func (r *Replica) finishRead(read *logRead, entries []cluster.Entry, err error) []cluster.Entry {
	read.job = 0
	if err != nil {
		return nil
	}
	for i, e := range entries {
		if e.Seq != read.span.First+cluster.Seq(i) || e.Seq > read.span.Last || !r.log.history.Table.Has(e.Position) {
			return entries[:i]
		}
	}
	return entries
}

// startOwnRead reads back the synced entries from first, up to limit, that are
// no longer in memory.
func (r *Replica) startOwnRead(read *logRead, first, limit cluster.Seq) {
	if last := min(limit, r.recentFirst()-1, r.log.durable.runEnd(first-1)); first <= last && read.idle() {
		r.startRead(read, r.self, cluster.Span{First: first, Last: last})
	}
}

// finishOwnRead is finishRead for this node's log, where an entry that the
// database has not taken must still be.
func (r *Replica) finishOwnRead(read *logRead, entries []cluster.Entry, err error) []cluster.Entry {
	entries = r.finishRead(read, entries, err)
	if len(entries) == 0 && read.span.First > r.applied.Seq {
		read.failed = true
		if err == nil && r.snapshot.state != installing {
			r.Damaged()
		}
	}
	return entries
}
