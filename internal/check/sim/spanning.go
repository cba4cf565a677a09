package sim

import (
	"bytes"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// The clients also trade between partitions. Gold leaves through one mint and arrives through another, so each partition's
// economy stays whole by itself. Gifts move, and each has the value that its name gives it.
const gifts = 3

func gift(n int) []byte { return numbered("gift/", n) }

// giftValue makes one gift too large for the room that a hold has at first.
func giftValue(key []byte) []byte {
	layers := 1
	if bytes.Equal(key, gift(0)) {
		layers = 600
	}
	return append(bytes.Repeat([]byte("wrapped "), layers), key...)
}

func credit(key []byte, n int64) wire.Op { return wire.Op{Code: wire.OpCredit, Key: key, N: n} }

// drawPartitions returns the home and some guests. The busiest partitions come often, so that calls meet.
func (app *application) drawPartitions(home []byte) [][]byte {
	partitions := [][]byte{home}
	for guests := pick(app.random, 1, 1, 2, 4); len(partitions) <= min(guests, len(app.moves.partitions)-1); {
		s := pick(app.random, app.shards[0], pick(app.random, app.shards...))
		if p := app.drawPartition(s); !slices.ContainsFunc(partitions, func(other []byte) bool { return bytes.Equal(other, p) }) {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// in puts a body into a partition of a request, and adds it to b.
func (b *body) in(r *wire.Request, partition []byte, part body) {
	if bytes.Equal(partition, r.Partition) {
		partition = nil
	}
	for _, op := range part.guards {
		op.Partition = partition
		b.guards = append(b.guards, op)
	}
	for _, op := range part.ops {
		op.Partition = partition
		b.ops = append(b.ops, op)
	}
}

// drawSpanning gives a write a body over several partitions.
func (app *application) drawSpanning(r *wire.Request) {
	partitions := app.drawPartitions(r.Partition)
	app.random.Shuffle(len(partitions), func(i, j int) { partitions[i], partitions[j] = partitions[j], partitions[i] })
	var b body
	price, wrapped := 1+app.random.Int64N(9), gift(app.random.IntN(gifts))
	for i, p := range partitions {
		seen, player := app.drawSeen(app.shardOf(p), p), gold(app.random.IntN(players))
		switch app.random.IntN(8) {
		case 0:
			b.in(r, p, ops(spend(player, price), credit(mint, price)))
		case 1, 2:
			b.in(r, p, ops(credit(mint, -price), pick(app.random, credit, credit, add)(player, price)))
		case 3:
			b.in(r, p, body{[]wire.Op{pick(app.random, unchanged(seen, player), unchangedUnder(seen, "gift/"))}, []wire.Op{get(player)}})
		case 4, 5:
			b.in(r, p, pick(app.random, app.drawTransaction(seen), app.drawTransaction(seen), ops(credit(numbered("mail/", app.random.IntN(letters)), 1))))
		default:
			if _, has := seen[string(wrapped)]; !has {
				b.in(r, p, ops(wire.Op{Code: wire.OpPut, Key: wrapped, Value: giftValue(wrapped)}))
			} else if i > 0 {
				b.in(r, p, ops(wire.Op{Code: wire.OpMove, Key: wrapped, Value: wrapped, ToPartition: partitions[i-1]}))
			} else {
				b.in(r, p, ops(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("gift/")}))
			}
		}
		b.in(r, p, app.drawExtras(seen))
	}
	b.encodeInto(r)
}

func (app *application) drawSpanningRead(r *wire.Request) {
	var b body
	for _, p := range app.drawPartitions(r.Partition) {
		b.in(r, p, app.drawQueries(app.drawSeen(app.shardOf(p), p)))
	}
	b.encodeInto(r)
	r.Queued = true
}

// changesIn returns a commit of what a request, once it has applied, changes in one of its partitions.
func changesIn(r *wire.Request, partition []byte) *wire.Request {
	all, _, _ := r.Parse(nil)
	var b body
	for _, op := range all {
		own := bytes.Equal(r.In(&op), partition)
		switch op.Partition = nil; {
		case bytes.Equal(op.ToPartition, partition):
			b.ops = append(b.ops, wire.Op{Code: wire.OpPut, Key: op.Value, Value: giftValue(op.Key)})
		case own && op.ToPartition != nil:
			b.ops = append(b.ops, wire.Op{Code: wire.OpDelete, Key: op.Key})
		case own && op.Code.IsChange():
			b.ops = append(b.ops, op)
		}
	}
	part := &wire.Request{Kind: wire.KindCommit, Partition: partition, Name: []byte("part")}
	b.encodeInto(part)
	return part
}

// sendBids sends a few commits of one home that change the same keys of a guest, so that their holds follow each other.
func (app *application) sendBids(s *shard, head *node) {
	home := app.drawPartition(s)
	guest, player, letter := app.drawPartitions(home)[1], gold(app.random.IntN(players)), numbered("mail/", app.random.IntN(letters))
	for range 2 + app.random.IntN(3) {
		id, price := s.newRequest(), 1+app.random.Int64N(9)
		r := s.requests[id-1]
		r.Partition = home
		b := pick(app.random, body{}, body{}, ops(spend(player, price), credit(mint, price)))
		b.in(r, guest, pick(app.random, ops(spend(player, price), credit(mint, price)), ops(credit(mint, -price), pick(app.random, credit, add)(player, price))))
		put := wire.Op{Code: wire.OpPut, Key: letter, Value: app.drawValue()}
		b.in(r, guest, pick(app.random, body{}, ops(put), ops(wire.Op{Code: wire.OpDelete, Key: letter}), ops(credit(letter, 1)), ops(get(player))))
		b.encodeInto(r)
		app.sendWrite(s, head, id)
	}
}

// sendPayment sends a commit that credits keys of a guest, and at about the time of its vote calls that use those keys there.
func (app *application) sendPayment(s *shard, head *node) {
	id, price := s.newRequest(), 1+app.random.Int64N(9)
	r, player, letter := s.requests[id-1], gold(app.random.IntN(players)), numbered("mail/", app.random.IntN(letters))
	guest := app.drawPartitions(r.Partition)[1]
	var b body
	b.in(r, guest, ops(credit(mint, -price), credit(player, price)))
	b.in(r, guest, pick(app.random, body{}, body{}, ops(credit(letter, 1))))
	b.encodeInto(r)
	app.sendWrite(s, head, id)
	there := app.shardOf(guest)
	for range 3 {
		app.after(app.upTo(8*app.hop+2*app.sync), func() {
			if !app.nemesis.active || len(there.heads) == 0 {
				return
			}
			id := there.newRequest()
			local := there.requests[id-1]
			local.Partition = guest
			put := ops(wire.Op{Code: wire.OpPut, Key: letter, Value: app.drawValue()})
			pick(app.random, ops(spend(player, price), add(mint, price)), ops(add(mint, -price), add(player, price)), put).encodeInto(local)
			app.sendWrite(there, there.heads[len(there.heads)-1], id)
		})
	}
}

// wasDecided reports whether a commit over several partitions has applied under a request's ID, in any history.
func (w *world) wasDecided(r *wire.Request) bool {
	for _, earlier := range w.serial.decided {
		if bytes.Equal(earlier.request.Name, r.Name) && earlier.request.Expiring == r.Expiring {
			return true
		}
	}
	return false
}

// settled is a list of commits, the newest first.
type settled struct {
	call    *wire.Request
	earlier *settled
}

// checkPaidOnce sees that a guest makes the changes of a call only once, even if the home has lost the first outcome.
func (d *database) checkPaidOnce(x *execution, guest []byte, call *wire.Request) {
	if len(changesIn(call, guest).Ops) == 0 {
		return
	}
	last := x.after.settled[string(guest)]
	for s := last; s != nil; s = s.earlier {
		if c := s.call; isSameCall(c, call) {
			d.failf("%v applies a second part in %s of the call %+v with the ID %x %x of %s", d.peer, guest, callerOf(c), c.Name, c.Expiring, c.Partition)
		}
	}
	x.after.settled = with(x.after.settled, string(guest), &settled{call, last})
}

// retryLost repeats the decisions among some lost entries, once their shard is open again.
func (app *application) retryLost(s *shard, lost []committed) {
	if !s.config.Open {
		app.after(tick, func() { app.retryLost(s, lost) })
		return
	}
	for _, c := range lost {
		for _, step := range c.steps {
			if step.attempts != nil && step.reply != nil {
				r := app.serial.decided[step.attempts[0]].request
				for _, again := range [...]*wire.Request{r, app.drawOtherRun(r)} {
					app.after(app.upTo(pick(app.random, 4*tick, time.Second)), func() { app.send(s, s.heads[len(s.heads)-1], requestIDIn(r), again) })
				}
			}
		}
	}
}

// drawOtherRun returns a resolve of a call, or another run of an update.
func (app *application) drawOtherRun(call *wire.Request) *wire.Request {
	again := *call
	if again.Kind, again.Spans, again.Guards, again.Ops = wire.KindResolve, false, nil, nil; call.Kind == wire.KindUpdate && app.chance(0.7) {
		again.Kind = wire.KindUpdate
		app.drawSpanning(&again)
	}
	return &again
}

func requestIDIn(r *wire.Request) requestID {
	if len(r.Name) == 0 {
		return requestIDOf(r.Expiring[:])
	}
	return requestIDOf(r.Name)
}
