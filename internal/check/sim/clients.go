package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
)

// A shard's data is one counter. A write adds one to it, and its entry carries
// the result, as the real head's entries carry effects. So an entry that was
// executed against the wrong state, or twice, shows in the history.

// requestID numbers a shard's writes from one.
type requestID uint32

func encodeWrite(id requestID, counter uint32, padding int) []byte {
	payload := binary.LittleEndian.AppendUint32(make([]byte, 0, 8+padding), uint32(id))
	return binary.LittleEndian.AppendUint32(payload, counter)[:8+padding]
}

func decodeWrite(payload []byte) (id requestID, counter uint32) {
	return requestID(binary.LittleEndian.Uint32(payload)), binary.LittleEndian.Uint32(payload[4:])
}

// calls are the requests that wait at a replica.
type calls struct {
	writes []pendingWrite
	reads  []pendingRead
}

type pendingWrite struct {
	id requestID
	at cluster.Position
}

type pendingRead struct {
	round chain.ReadRound
	// committed is the shard's true commit point when the read arrived.
	committed cluster.Seq
}

// startClients makes calls for as long as faults are injected. They go to any
// node that has the shard, as from clients with maps of any age.
func (w *world) startClients() {
	// A large cluster gets more calls, though fewer for each shard.
	gap := w.callGap / time.Duration(1+len(w.shards)/10)
	var loop func()
	loop = func() {
		s := pick(w.random, w.shards...)
		for range pick(w.random, 1, 1, 2, 5) {
			w.call(s)
		}
		if w.faulty {
			w.after(w.upTo(2*gap), loop)
		}
	}
	w.after(gap, loop)
}

func (w *world) call(s *shard) {
	if len(s.heads) == 0 {
		return
	}
	if w.chance(0.35) {
		w.sendRead(s, pick(w.random, s.readers...))
		return
	}
	id := s.newRequest()
	if w.chance(0.3) {
		id -= min(id-1, 1+requestID(w.random.IntN(8)))
	}
	w.sendWrite(s, s.heads[len(s.heads)-1-pick(w.random, 0, 0, w.random.IntN(min(len(s.heads), 3)))], id)
}

func (w *world) sendWrite(s *shard, to *node, id requestID) {
	w.sendCall(s, to, func(r *replica) { r.takeWrite(id) })
}

func (w *world) sendRead(s *shard, to *node) { w.sendCall(s, to, (*replica).takeRead) }

func (w *world) sendCall(s *shard, to *node, take func(*replica)) {
	p := to.latest
	p.after(w.upTo(2*w.hop), func() {
		if r := p.replica(s.id); r != nil {
			take(r)
		}
	})
}

// takeWrite does what the real head's executor does.
func (r *replica) takeWrite(id requestID) {
	// The requests and versions of a history that was lost are not known any more.
	if !r.chain.Leading() || r.sleptThroughCut() && !r.shard.hasCommitted(r.applied) {
		return
	}
	if seq := r.shard.seqOf[id-1]; seq != 0 && seq <= r.applied.Seq {
		r.counts[ReplaysAnswered]++
		return
	}
	entries, _ := r.chain.Uncommitted()
	if entries >= r.window || slices.ContainsFunc(r.writes, func(p pendingWrite) bool { return p.id == id }) {
		return
	}
	counter := r.shard.counter(r.applied.Seq) + uint32(len(r.writes)) + 1
	at := r.touch().Propose(encodeWrite(id, counter, pick(r.random, 0, 8, 40)))
	r.shard.stamps[at] = r.nextStamp()
	r.writes = append(r.writes, pendingWrite{id, at})
}

func (r *replica) answerWrite(applied cluster.Position) {
	for len(r.writes) > 0 && r.writes[0].at.Seq <= applied.Seq {
		if write := r.writes[0]; write.at == applied {
			r.checkWrite(write)
			r.counts[WritesAnswered]++
			r.shard.lastWrite = write.id
		}
		r.writes = r.writes[1:]
	}
}

func (r *replica) takeRead() {
	if r.chain.Serving() {
		r.reads = append(r.reads, pendingRead{r.touch().Confirm(), r.shard.committed()})
	}
}

// answerCalls answers the confirmed reads, and turns away what the replica no longer has the role for.
func (r *replica) answerCalls() {
	if !r.chain.IsHead() {
		r.writes = nil
	}
	if !r.chain.Serving() {
		r.reads = nil
	}
	for len(r.reads) > 0 && r.reads[0].round <= r.chain.Confirmed() {
		r.checkRead(r.reads[0])
		r.counts[ReadsAnswered]++
		r.shard.readsAnswered++
		r.reads = r.reads[1:]
	}
}
