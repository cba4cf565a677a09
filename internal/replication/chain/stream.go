package chain

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/ring"
)

// The stream of entries between neighbours is optimistic. The predecessor sends
// as if nothing were lost, and each message says which entry comes next, even
// one without entries. The successor speaks only to ask for what it lacks, or
// to give a receipt when the predecessor is running out of credit.

// upstream is the receiving end of the stream.
type upstream struct {
	// mark is the predecessor's.
	mark mark
	// lacking is set when a Resend is due.
	lacking bool
	// asked and askedFrom remember the last Resend for a tick. Every message
	// behind a lost one shows the same gap, and one rewind serves them all.
	asked     bool
	askedFrom cluster.Seq
	// Receipts are due until one covers receiptWanted.
	receiptDue                 bool
	receiptWanted, receiptSent cluster.Seq
}

// downstream is the sending end of the stream.
type downstream struct {
	next     cluster.Seq
	markSent cluster.Seq
	// due forces a message out, and tableDue puts the table in it.
	due, tableDue bool
	inFlight      ring.Queue[sentBatch]
	inFlightBytes int
	read          logRead
	// A query for the round resentBy follows the answer to the last Resend, which asked for resentFrom.
	resentFrom cluster.Seq
	resentBy   ReadRound
}

type sentBatch struct {
	last  cluster.Seq
	bytes int
}

// appendNext logs the entry after last.
func (r *Replica) appendNext(e cluster.Entry) {
	r.log.append(r.host, e, r.commit)
	r.recent.add(e)
	r.last = e.Seq
	r.extend()
}

// extend moves last up to the commit point, and on over entries already held.
func (r *Replica) extend() {
	if last := r.log.held.runEnd(max(r.last, r.commit)); last != r.last {
		r.last = last
		r.recent.Reset()
	}
}

// recentFirst is the number from which on all entries are in memory.
func (r *Replica) recentFirst() cluster.Seq { return r.last + 1 - cluster.Seq(r.recent.Len()) }

func (r *Replica) receiveEntries(m *Message) {
	if !r.hasTable() {
		if len(m.Table) == 0 || m.Table[len(m.Table)-1].Epoch != m.Epoch {
			r.up.lacking = true
			return
		}
		if !r.joinHistory(slices.Clone(m.Table)) {
			return
		}
		r.up.lacking = false
	}
	r.raiseCommit(m.Commit)
	r.up.mark.raise(m)
	if m.First > r.last+1 {
		r.up.lacking = true
		return
	}
	for i := range m.Payloads {
		if m.First+cluster.Seq(i) != r.last+1 {
			continue
		}
		e, intact := r.entryOf(m, i)
		if !intact {
			r.host.Refused(r.config.Members[r.index-1].Peer, e.Position)
			r.up.lacking = true
			return
		}
		r.appendNext(e)
	}
	if m.WantReceipt {
		r.up.receiptDue, r.up.receiptWanted, r.up.receiptSent = true, r.last, 0
	}
}

func (r *Replica) sendUp() {
	up := &r.up
	if up.lacking {
		up.lacking = false
		m := r.message(KindResend)
		if r.hasTable() {
			m.First = r.last + 1
		}
		if !up.asked || up.askedFrom != m.First {
			up.asked, up.askedFrom = true, m.First
			r.send(r.index-1, m)
		}
	}
	if !up.receiptDue {
		return
	}
	if durable := r.log.durable.runEnd(r.commit); durable > up.receiptSent {
		up.receiptDue, up.receiptSent = durable < up.receiptWanted, durable
		m := r.message(KindReceipt)
		m.First, m.Mark = r.last+1, durable
		r.send(r.index-1, m)
	}
}

// restartDownstream guesses that the successor lacks the table and just the
// entries in memory. After a failover that is enough, and saves a round trip.
func (r *Replica) restartDownstream() {
	r.down.tableDue = true
	r.down.rewind(r.recentFirst())
}

func (d *downstream) rewind(next cluster.Seq) {
	d.next, d.due = next, true
	d.release(endless)
}

// release returns the credit for the batches up to seq.
func (d *downstream) release(seq cluster.Seq) {
	for d.inFlight.Len() > 0 && d.inFlight.At(0).last <= seq {
		d.inFlightBytes -= d.inFlight.At(0).bytes
		d.inFlight.PopFront()
	}
}

// receiveResend passes over a repeat that was sent before the last answer could arrive. On a link with
// a queue there is one in each tick, and their answers would make that queue longer without end.
func (r *Replica) receiveResend(m *Message) {
	down, successor := &r.down, &r.members[r.index+1]
	if successor.queryDue = true; m.First == down.resentFrom && successor.confirmed < down.resentBy {
		return
	}
	r.reads.started++
	down.resentFrom, down.resentBy = m.First, r.reads.started
	if m.First == 0 {
		r.restartDownstream()
		return
	}
	r.checkRefused(m.First)
	r.down.rewind(m.First)
}

func (r *Replica) receiveReceipt(m *Message) {
	r.down.next = max(r.down.next, m.First)
	r.down.release(m.Mark)
}

func (r *Replica) sendDown() {
	if !r.hasTable() || r.isLast() {
		return
	}
	// A successor never needs a committed entry from the stream: a full member
	// has it, and a joiner skips it when it sees the commit point.
	down := &r.down
	down.next = max(down.next, r.commit+1)
	down.release(r.commit)
	for down.next <= r.last && down.inFlightBytes < r.limits.InFlight {
		if down.next < r.recentFirst() {
			r.startOwnRead(&down.read, down.next, r.last)
			break
		}
		r.sendBatch(&r.recent)
	}
	if down.due || r.own.durable > down.markSent && r.own.durable >= r.opening {
		r.sendBatch(&window{})
	}
}

// sendBatch sends one message, with as many of the next entries as it can take from source.
func (r *Replica) sendBatch(source *window) {
	down, m := &r.down, r.message(KindEntries)
	m.First, m.Mark, m.Floor, m.Commit = down.next, r.own.durable, r.own.floor, r.commit
	if down.tableDue {
		m.Table = r.log.history.Table
	}
	bytes := 0
	for e := source.get(down.next); e != nil && len(m.Payloads) < maxPayloads; e = source.get(down.next) {
		if len(m.Payloads) > 0 && bytes+len(e.Payload) > r.limits.Message {
			break
		}
		m.Payloads, m.Sums = append(m.Payloads, e.Payload), append(m.Sums, e.Sum)
		bytes += len(e.Payload)
		down.next++
	}
	if len(m.Payloads) > 0 {
		down.inFlight.PushBack(sentBatch{down.next - 1, bytes})
		down.inFlightBytes += bytes
	}
	// Commits return the credit in time, except in a long resend before the epoch opens.
	m.WantReceipt = 2*down.inFlightBytes >= r.limits.InFlight
	down.markSent, down.due, down.tableDue = m.Mark, false, false
	r.send(r.index+1, m)
}

func (r *Replica) resendFetched(entries []cluster.Entry, err error) {
	var batch window
	for _, e := range r.finishOwnRead(&r.down.read, entries, err) {
		batch.add(e)
	}
	for batch.get(r.down.next) != nil {
		r.sendBatch(&batch)
	}
}
