package sim

import (
	"encoding/binary"
	"iter"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

// A shard's data is one counter. A write adds one to it, and its entry carries
// the result, as the real head's entries carry effects. So an entry that was
// executed against the wrong state, or twice, shows in the history.

// requestID numbers a shard's writes from one.
type requestID uint32

// write is one execution of a request.
type write struct {
	id      requestID
	counter uint32
	stamp   stampID
}

const writeSize = 12

// encodeWrites makes a payload, which begins with their number.
func encodeWrites(writes []write, padding int) []byte {
	payload := append(make([]byte, 0, 1+len(writes)*writeSize+padding), byte(len(writes)))
	for _, w := range writes {
		for _, n := range [...]uint32{uint32(w.id), w.counter, uint32(w.stamp)} {
			payload = binary.LittleEndian.AppendUint32(payload, n)
		}
	}
	return payload[:len(payload)+padding]
}

func writesIn(payload []byte) int {
	if len(payload) == 0 {
		return 0
	}
	return int(payload[0])
}

func writeAt(payload []byte, i int) write {
	number := func(n int) uint32 { return binary.LittleEndian.Uint32(payload[1+i*writeSize+4*n:]) }
	return write{requestID(number(0)), number(1), stampID(number(2))}
}

func writesOf(payload []byte) iter.Seq[write] {
	return func(yield func(write) bool) {
		for i := 0; i < writesIn(payload) && yield(writeAt(payload, i)); i++ {
		}
	}
}

// attempt is one sending of a call to a replica. Its tag is its place in the process's list.
type attempt struct {
	to     *replica
	client *client
	// id is zero for a read.
	id requestID
	// committed is the shard's true commit point when the call arrived, in the history since cutAt.
	committed cluster.Seq
	cutAt     cluster.Epoch

	parked, executed bool
	// answer is zero until there is one.
	answer wire.Status
}

// client is one of a process's connections. An answer counts from the moment that it is sent.
type client struct {
	*process
	submit func(cluster.ShardID, []byte, *buffer.Buffer)
}

func (p *process) connect() *client {
	c := &client{process: p}
	c.submit = p.set.Connect(c, func() { p.failf("%v hangs up on a client", p.peer) })
	return c
}

func (*client) Adopt(*ledger.Lease)      {}
func (*client) Closed() bool             { return false }
func (*client) Backlog() int             { return 0 }
func (*client) Drained() <-chan struct{} { return nil }

func (c *client) Send(id cluster.ShardID, encode func([]byte) []byte) bool {
	c.frame = encode(c.frame[:0])
	for d := wire.NewDecoder(c.frame); d.More(); {
		tag, reply := wire.DecodeAnswer(&d)
		if tag >= wire.Tag(len(c.attempts)) || c.attempts[tag].client != c || c.attempts[tag].to.shard.id != id || c.attempts[tag].answer != 0 {
			c.failf("%v answers call %d of shard %d twice, or to the wrong client", c.peer, tag, id)
		}
		var o wire.Outcome
		o.Decode(new(wire.NewDecoder(reply)))
		c.attempts[tag].to.takeAnswer(c.attempts[tag], &o)
	}
	return true
}

func (r *replica) takeAnswer(a *attempt, o *wire.Outcome) {
	if r.trace != nil {
		r.logf("answers request %d with %+v", a.id, *o)
	}
	a.answer, r.unanswered = o.Status, r.unanswered-1
	r.checkAnswer(a, o)
	switch {
	case o.Status == wire.Unknown:
		r.counts[UnknownOutcomes]++
	case o.Status != wire.Applied:
		r.counts[CallsTurnedAway]++
	case a.id == 0:
		r.counts[ReadsAnswered]++
		r.shard.readsAnswered++
	case o.Replay:
		r.counts[ReplaysAnswered]++
	default:
		r.counts[WritesAnswered]++
		r.shard.lastWrite = a.id
	}
}

// attemptOf finds a call by the number in its request, and checks that it has not run or ended.
func (r *replica) attemptOf(call *store.Call) *attempt {
	if len(call.Request) < requestSize || wire.Tag(binary.LittleEndian.Uint32(call.Request[requestSize-4:])) != call.Tag {
		r.failf("%v gives shard %d a call whose bytes have changed", r.peer, r.shard.id)
	}
	a := r.attempts[call.Tag]
	if a.executed || a.answer != 0 {
		r.failf("%v runs a call of shard %d that has run or been answered", r.peer, r.shard.id)
	}
	return a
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

func (w *world) sendRead(s *shard, to *node) { w.sendWrite(s, to, 0) }

func (w *world) sendWrite(s *shard, to *node, id requestID) {
	p := to.latest
	p.after(w.upTo(2*w.hop), func() {
		if p.set != nil {
			p.placeFor(s.id).submit(id)
		}
	})
}

// requestSize covers a kind, a partition of one byte and a tag. A large request has padding after that.
const requestSize = 7

// submit gives the replica a write, or a read if id is zero.
func (r *replica) submit(id requestID) *attempt {
	a := &attempt{to: r, client: pick(r.random, r.clients[:]...), id: id, committed: r.shard.committed(), cutAt: r.shard.cutAt}
	tag, kind, size, patience := wire.Tag(len(r.attempts)), wire.KindRead, requestSize, forever
	r.attempts, r.unanswered = append(r.attempts, a), r.unanswered+1
	if id != 0 {
		kind = wire.KindCommit
	}
	if id != 0 && r.faulty && r.chance(0.01) {
		size = wire.Large
	}
	if r.faulty && r.chance(0.1) {
		patience = r.upTo(4 * r.sync)
	}
	request := binary.LittleEndian.AppendUint32(append(r.request[:0], byte(kind), 1, byte(r.random.IntN(3))), uint32(tag))
	body, in := buffer.New(size + 32)
	a.client.submit(r.shard.id, wire.AppendCall(body, tag, patience, request[:size]), in)
	in.Release()
	return a
}
