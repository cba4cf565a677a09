package sim

import (
	"time"

	"example.com/catena/internal/base/wire"
)

// In some runs clients use a few names over and over, with IDs that end, while an operator forgets them.
// Attempts of their calls keep coming for seconds. nameuse.go has the checks.

const namesInUse = 4

// names is what those clients have done.
type names struct {
	lostIDs
	reused []reusedName
	// latestBegan has the highest beginning that a call has been sent with, for each name's first request.
	latestBegan map[*wire.Request]int64
	// latestFence is past every call that a departure or an upgrade may have made a shard forget. It is one for all, since it moves with their ranges.
	latestFence int64
}

// reusedName stands for all calls with it. They share the number of the first, in the book of a shard.
type reusedName struct {
	shard *shard
	id    requestID
}

func (n reusedName) first() *wire.Request { return n.shard.request(n.id) }

func (w *world) keepUsingNames() {
	if !w.faulty {
		return
	}
	w.after(w.upTo(2*w.nameGap), w.keepUsingNames)
	if len(w.reused) < namesInUse {
		s := pick(w.random, w.shards...)
		name := reusedName{s, s.newRequest()}
		name.first().Partition, w.reused = w.drawPartition(s), append(w.reused, name)
		*name.first() = *w.drawCallWith(name)
		w.sendAttempts(name, name.first())
		return
	}
	switch name := pick(w.random, w.reused...); w.random.IntN(16) {
	case 0:
		w.forget(name)
	case 1:
		w.forget(reusedName{name.shard, requestID(1 + w.random.IntN(len(name.shard.requests)))})
	default:
		w.sendAttempts(name, w.drawCallWith(name))
	}
}

// drawCallWith returns a new call, from a client whose clock may be wrong.
func (w *world) drawCallWith(name reusedName) *wire.Request {
	r := &wire.Request{Kind: pick(w.random, wire.KindCommit, wire.KindUpdate, wire.KindUpdate), Partition: name.first().Partition, Name: name.first().Name}
	switch {
	case w.chance(w.spanning):
		w.drawSpanning(r)
	case w.chance(0.3):
		w.drawTransaction(w.drawSeen(w.shardOf(r.Partition), r.Partition)).encodeInto(r)
	default:
		ops(add(mint, -1), add(gold(0), 1)).encodeInto(r)
	}
	if w.chance(0.03) {
		return r
	}
	wrong := pick(w.random, 0, 0, 0, pick(w.random, -2*time.Second, -300*ms, 300*ms, 2*time.Second, 59*time.Second, 61*time.Second))
	r.Began, r.Undated = int64(w.trueTime())+wrong.Milliseconds(), w.chance(0.1)
	r.Keep = pick[int64](w.random, 1, 1, wire.LeastKeep, w.drawLongKeep())
	return r
}

func (w *world) drawLongKeep() int64 {
	return pick(w.random, 0, 1500, 2500, 48*time.Hour.Milliseconds())
}

// sendAttempts sends a call now, and again or as a resolve at any later time, with any keep.
func (w *world) sendAttempts(name reusedName, call *wire.Request) {
	w.sendAttempt(name, *call)
	for range w.random.IntN(4) {
		again := *call
		if !call.Kind.EditsID() && w.chance(0.2) {
			again.Kind, again.Spans, again.Guards, again.Ops = wire.KindResolve, false, nil, nil
		}
		if !call.Kind.EditsID() && call.Began != 0 && w.chance(0.2) {
			again.Keep = pick(w.random, 1, w.drawLongKeep())
		}
		w.after(w.upTo(pick(w.random, 4*w.hop, time.Second, 3*time.Second, w.faultTime)), func() { w.sendAttempt(name, again) })
	}
}

func (w *world) sendAttempt(name reusedName, r wire.Request) {
	if r.Undated {
		r.Began = int64(w.trueTime())
	}
	w.latestBegan[name.first()] = max(w.latestBegan[name.first()], r.Began, name.first().Began)
	if s := w.shardOf(r.Partition); w.faulty && len(s.heads) > 0 {
		w.send(s, w.drawHead(s), name.id, &r)
	}
}

// beginAgain takes the time that an answer names. That makes a new call, since other attempts of this one are on their way.
func (r *replica) beginAgain(a *attempt, reply []byte) {
	if at := wire.BeginAt(reply); at != 0 && r.chance(0.25) {
		call := *a.request
		call.Began, call.Undated = at, false
		r.sendAttempts(reusedName{r.shard, a.id}, &call)
	}
}

// forget does for one ID what `catena forget-ids` does.
func (w *world) forget(name reusedName) {
	first := name.first()
	listed := w.shardOf(first.Partition).newest()
	if v := listed.verdict(name.id); v != nil && len(first.Name) > 0 {
		w.sendAttempts(name, &wire.Request{Kind: wire.KindForgetID, Partition: first.Partition, Name: first.Name, Began: int64(listed.time), Verdict: new(v.row)})
	}
}
