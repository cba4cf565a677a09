package sim

import (
	"bytes"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// attempt is one sending of a call to a replica. Its tag is its place in the process's list.
type attempt struct {
	to     *replica
	client *client
	// id is zero for a read.
	id      requestID
	request *wire.Request
	encoded []byte
	// committed is the shard's true commit point when the call arrived, in the history since cutAt.
	committed cluster.Seq
	cutAt     cluster.Epoch
	// states counts those that its partition had had in the serial history.
	states int
	// changes and exhaustedRuns are that history's counts for the whole cluster.
	changes, exhaustedRuns int

	// executed says that the store has given a reply that is not retryable. That of a write waits for entry.
	executed bool
	reply    []byte
	entry    cluster.Position
	// answer is zero until there is one.
	answer wire.Status
	// relayed says that it came from the tail. The head then gives its own too.
	relayed bool
}

// client is one of a process's connections. An answer counts from the moment that it is sent.
type client struct {
	*process
	submit func(cluster.ShardID, []byte, *buffer.Buffer)
}

func (p *process) connect() *client {
	c := &client{process: p}
	c.submit = p.set.Front.Connect(c, transport.Caller{}, func() { p.failf("%v hangs up on a client", p.peer) }).Submit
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
		if tag == wire.LatchedTag {
			continue
		}
		if tag < wire.Tag(len(c.attempts)) && c.attempts[tag].relayed {
			c.attempts[tag].relayed = false
			c.attempts[tag].to.checkSecondAnswer(c.attempts[tag], reply)
			continue
		}
		if tag >= wire.Tag(len(c.attempts)) || c.attempts[tag].client != c || c.attempts[tag].to.shard.id != id || c.attempts[tag].answer != 0 {
			c.failf("%v answers call %d of shard %d twice, or to the wrong client", c.peer, tag, id)
		}
		c.attempts[tag].to.checkAnswer(c.attempts[tag], reply)
		c.attempts[tag].to.takeAnswer(c.attempts[tag], reply)
	}
	return true
}

func (r *replica) takeAnswer(a *attempt, reply []byte) {
	o := outcomeOf(reply)
	if r.trace != nil {
		r.logf("answers request %d with %+v", a.id, o)
	}
	a.answer, r.unanswered = o.Status, r.unanswered-1
	if a.isOfCheck() {
		return
	}
	r.beginAgain(a, reply)
	switch {
	case o.Status == wire.Unknown:
		r.counts[UnknownOutcomes]++
	case o.Reason == wire.ReasonHeld && a.id == 0 && !a.request.Queued:
		r.counts[HeldReads]++
		queued := *a.request
		queued.Queued = true
		r.application.send(r.shard, r.shard.heads[len(r.shard.heads)-1], 0, &queued)
	case o.Status == wire.Retryable:
		r.counts[CallsTurnedAway]++
	case a.id == 0:
		r.counts[ReadsAnswered]++
		r.shard.readsAnswered++
	case o.Replay:
		r.counts[ReplaysAnswered]++
	case o.Status == wire.Applied:
		r.counts[WritesAnswered]++
		r.pairs.note(a.request, r.trueTime())
		r.shard.lastWrite = a.id
	case o.Reason == wire.ReasonCancelled:
		r.counts[Cancellations]++
	default:
		r.counts[counterOf[o.Status]]++
	}
}

var counterOf = map[wire.Status]Counter{wire.Refused: Refusals, wire.Conflict: Conflicts, wire.Invalid: InvalidIDs, wire.TooOld: ExpiredIDs}

// attemptOf finds a call that the store answers, and checks that it is intact, and has not run or ended.
func (r *replica) attemptOf(call *store.Call) *attempt {
	a := r.attempts[call.Tag]
	if !bytes.Equal(call.Request, a.encoded) {
		r.failf("%v gives shard %d a call whose bytes have changed", r.peer, r.shard.id)
	}
	if a.executed || a.answer != 0 {
		r.failf("%v runs a call of shard %d that has run or been answered", r.peer, r.shard.id)
	}
	if call.Slow() {
		r.counts[LongCalls]++
	}
	return a
}

// application draws the clients' calls, and sends them.
type application struct {
	*world
	// reused has the names that it uses again and again.
	reused []reusedName
}

// startClients makes calls for as long as faults are injected. They go to any
// node that has the shard, as from clients with maps of any age.
func (app *application) startClients() {
	// A large cluster gets more calls, though fewer for each shard.
	gap := app.callGap / time.Duration(1+len(app.shards)/10)
	var loop func()
	loop = func() {
		s := pick(app.random, app.shards...)
		for range pick(app.random, 1, 1, 2, 5) {
			app.call(s)
		}
		if app.nemesis.active {
			app.after(app.upTo(2*gap), loop)
		}
	}
	app.after(gap, loop)
}

func (app *application) call(s *shard) {
	if len(s.heads) == 0 {
		return
	}
	head := s.heads[len(s.heads)-1-pick(app.random, 0, 0, app.random.IntN(min(len(s.heads), 3)))]
	if app.consuming {
		app.consume(s, head)
	}
	switch {
	case app.chance(0.2) && app.operator.thaw(s):
	case app.chance(app.commanding):
		app.operator.sendCommand(s, head)
	case app.chance(app.spanning / 10):
		app.sendBids(s, head)
	case app.spanning > 0 && app.chance(app.spanning/10):
		app.sendPayment(s, head)
	case app.chance(app.spanning / 5):
		read := app.drawRead(s)
		app.drawSpanningRead(read)
		app.send(s, head, 0, read)
	case app.chance(0.35):
		app.send(s, pick(app.random, s.readers...), 0, app.drawRead(s))
	case app.chance(0.3) && len(s.requests) > 0:
		made := len(s.requests)
		id := requestID(made - app.random.IntN(min(pick(app.random, 1, 8, 8, made), made)))
		if owner := app.shardOf(s.request(id).Partition); owner != s && len(owner.heads) > 0 && app.chance(0.9) {
			s, head = owner, owner.heads[len(owner.heads)-1]
		}
		app.send(s, head, id, app.drawRepeat(s, id))
	default:
		app.sendWrite(s, head, app.drawRequest(s))
	}
}

func (app *application) sendRead(s *shard, to *node) { app.sendWrite(s, to, 0) }

func (app *application) sendWrite(s *shard, to *node, id requestID) {
	app.send(s, to, id, s.request(id))
}

func (app *application) send(s *shard, to *node, id requestID, request *wire.Request) {
	p := to.latest
	p.after(app.upTo(2*app.hop), func() {
		if p.set != nil {
			p.placeFor(s.id).submitAs(id, request)
		}
	})
}

func (r *replica) submitAs(id requestID, request *wire.Request) *attempt {
	a := &attempt{
		to: r, client: pick(r.random, r.clients[:]...), id: id, request: request, encoded: request.Append(nil),
		committed: r.shard.committed(), cutAt: r.shard.cutAt, states: len(r.serial.history[string(request.Partition)]),
		changes: len(r.serial.changed), exhaustedRuns: r.serial.exhaustedRuns,
	}
	tag, patience := wire.Tag(len(r.attempts)), forever
	r.attempts, r.unanswered = append(r.attempts, a), r.unanswered+1
	if r.nemesis.active && r.chance(0.1) {
		patience = r.upTo(4 * r.sync)
	}
	frame, in := buffer.New(len(a.encoded) + 32)
	a.client.submit(r.shard.id, wire.AppendCall(frame, tag, patience, a.encoded), in)
	in.Release()
	return a
}
