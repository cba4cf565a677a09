package sim

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// In some runs clients use a few names over and over, with IDs that end, while an operator forgets them.
// Attempts of their calls keep coming for seconds. nameuse.go has the checks.

const namesInUse = 4

// names is what those clients have done.
type names struct {
	lostIDs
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

func (app *application) keepUsingNames() {
	if !app.nemesis.active {
		return
	}
	app.after(app.upTo(2*app.nameGap), app.keepUsingNames)
	if len(app.reused) < namesInUse {
		s := pick(app.random, app.shards...)
		name := reusedName{s, s.newRequest()}
		name.first().Partition, app.reused = app.drawPartition(s), append(app.reused, name)
		*name.first() = *app.drawCallWith(name)
		app.sendAttempts(name, name.first())
		return
	}
	switch name := pick(app.random, app.reused...); app.random.IntN(16) {
	case 0:
		app.forget(name)
	case 1:
		app.forget(reusedName{name.shard, requestID(1 + app.random.IntN(len(name.shard.requests)))})
	default:
		app.sendAttempts(name, app.drawCallWith(name))
	}
}

// drawCallWith returns a new call, from a client whose clock may be wrong.
func (app *application) drawCallWith(name reusedName) *wire.Request {
	r := &wire.Request{Kind: pick(app.random, wire.KindCommit, wire.KindUpdate, wire.KindUpdate), Partition: name.first().Partition, Name: name.first().Name}
	switch {
	case app.chance(app.spanning):
		app.drawSpanning(r)
	case app.chance(0.3):
		app.drawLocal(app.shardOf(r.Partition), r)
	default:
		ops(add(mint, -1), add(gold(0), 1)).encodeInto(r)
	}
	if app.chance(0.03) {
		return r
	}
	wrong := pick(app.random, 0, 0, 0, pick(app.random, -2*time.Second, -300*ms, 300*ms, 2*time.Second, 59*time.Second, 61*time.Second))
	r.Began, r.Undated = int64(app.trueTime())+wrong.Milliseconds(), app.chance(0.1)
	r.Keep = pick[int64](app.random, 1, 1, wire.LeastKeep, app.drawLongKeep())
	return r
}

func (app *application) drawLongKeep() int64 {
	return pick(app.random, 0, 1500, 2500, 48*time.Hour.Milliseconds())
}

// sendAttempts sends a call now, and again or as a resolve at any later time, with any keep.
func (app *application) sendAttempts(name reusedName, call *wire.Request) {
	app.sendAttempt(name, *call)
	for range app.random.IntN(4) {
		again := *call
		if !call.Kind.EditsID() && app.chance(0.2) {
			again.Kind, again.Spans, again.Guards, again.Ops = wire.KindResolve, false, nil, nil
		}
		if !call.Kind.EditsID() && call.Began != 0 && app.chance(0.2) {
			again.Keep = pick(app.random, 1, app.drawLongKeep())
		}
		app.after(app.upTo(pick(app.random, 4*app.hop, time.Second, 3*time.Second, app.faultTime)), func() { app.sendAttempt(name, again) })
	}
}

func (app *application) sendAttempt(name reusedName, r wire.Request) {
	if r.Undated {
		r.Began = int64(app.trueTime())
	}
	app.latestBegan[name.first()] = max(app.latestBegan[name.first()], r.Began, name.first().Began)
	if s := app.shardOf(r.Partition); app.nemesis.active && len(s.heads) > 0 {
		app.send(s, app.drawHead(s), name.id, &r)
	}
}

// beginAgain takes the time that an answer names. That makes a new call, since other attempts of this one are on their way.
func (r *replica) beginAgain(a *attempt, reply []byte) {
	if at := wire.BeginAt(reply); at != 0 && r.chance(0.25) {
		call := *a.request
		call.Began, call.Undated = at, false
		r.application.sendAttempts(reusedName{r.shard, a.id}, &call)
	}
}

// forget does for one ID what `catena forget-ids` does.
func (app *application) forget(name reusedName) {
	first := name.first()
	listed := app.shardOf(first.Partition).newest()
	if v := listed.verdict(name.id); v != nil && len(first.Name) > 0 {
		app.sendAttempts(name, &wire.Request{Kind: wire.KindForgetID, Partition: first.Partition, Name: first.Name, Began: int64(listed.time), Verdict: new(v.row)})
	}
}
