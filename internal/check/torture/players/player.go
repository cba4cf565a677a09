package players

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/torture/history"
)

type player struct {
	crowd  *Crowd
	ctx    context.Context // ends only when the run is abandoned
	seat   int
	random *rand.Rand
	serial int64
}

func (p *player) play() {
	p.pause()
	part := p.crowd.partitionAt(p.seat / seats)
	switch n := p.random.IntN(100); {
	case n < 35:
		r := p.newRequest(part)
		p.attempt(part, r, false)
		p.settle(part, r)
	case n < 45:
		r := p.newRequest(part)
		p.update(part, r)
		p.settle(part, r)
	case n < 50:
		p.race(part)
	case n < 55:
		p.revisit()
	default:
		p.read(part)
	}
}

func (p *player) pause() { time.Sleep(time.Duration(p.random.Int64N(int64(longestPause)))) }

// deadline is spread evenly over the orders of magnitude from 2 ms to 2 s.
func (p *player) deadline() (context.Context, context.CancelFunc) {
	return context.WithTimeout(p.ctx, time.Duration(2*float64(time.Millisecond)*math.Pow(1000, p.random.Float64())))
}

func (p *player) caller() caller {
	return []caller{p.crowd.tail, p.crowd.spread, p.crowd.http}[p.random.IntN(3)]
}

func (p *player) newRequest(part *partition) *request {
	p.serial++
	from, note := p.random.IntN(history.Accounts), p.random.IntN(history.Notes)
	r := &request{id: catena.NamedID(fmt.Sprintf("order-%d-%d", p.seat, p.serial)), until: math.MaxInt64}
	if window := p.crowd.options.IDWindow; window >= leastIDWindow && p.random.IntN(2) == 0 {
		r.id, r.until = catena.NewExpiringID(), p.crowd.now()+window*9/10
	}
	r.ID, r.Write = r.id.String(), history.Write{
		From: from, To: (from + 1 + p.random.IntN(history.Accounts-1)) % history.Accounts, Amount: 1 + p.random.Int64N(60),
		NoteOp: []history.NoteOp{history.PutNote, history.PutNote, history.PutNote, history.DeleteNote, history.MoveNote, history.DeleteNotes}[p.random.IntN(6)],
		Note:   history.FirstNote + note, Target: history.FirstNote + (note+1)%history.Notes, Text: p.serial*tables*seats + int64(p.seat),
	}
	p.crowd.locked(func() { part.Requests = append(part.Requests, &r.Request) })
	return r
}

// record makes one call under r's ID.
func (p *player) record(r *request, a history.Attempt, call func(context.Context) (catena.Result, error)) {
	ctx, cancel := p.deadline()
	defer cancel()
	a.Start = p.crowd.now()
	result, err := call(ctx)
	a.End = p.crowd.now()
	p.crowd.noteMalformed(err)
	if e, failed := errors.AsType[*catena.Error](err); failed {
		a.Result, a.Replay = history.Result{Outcome: e.Outcome, Reason: e.Reason, Op: e.Op}, e.Replay
	} else if err != nil {
		a.Result.Outcome = catena.Unknown
	} else {
		a.Result, a.Replay = history.Result{Outcome: catena.Applied, Version: result.Version}, result.Replay
		copy(a.Result.Counters[:], result.Counters)
	}
	p.crowd.locked(func() { r.Attempts = append(r.Attempts, a) })
}

func (p *player) attempt(part *partition, r *request, resolve bool) {
	via := p.caller()
	p.record(r, history.Attempt{Call: history.Call{Via: via.name()}, Resolve: resolve}, func(ctx context.Context) (catena.Result, error) {
		if resolve {
			return via.resolve(ctx, part.Name, r.id)
		}
		return via.commit(ctx, part.Name, r.id, r.Write)
	})
}

// repeat sends r's ID again. An update is only resolved, since its body depended on its reads.
func (p *player) repeat(part *partition, r *request) {
	p.attempt(part, r, r.Write.Saw != nil || p.random.IntN(2) == 0)
}

func (p *player) settle(part *partition, r *request) {
	for p.ctx.Err() == nil {
		if r.Attempts[len(r.Attempts)-1].Result.Final() {
			p.crowd.locked(func() { part.settled = append(part.settled, r) })
			return
		}
		p.pause()
		p.repeat(part, r)
	}
}

// race sends one ID from two clients at once, with the same body or as a resolve.
func (p *player) race(part *partition) {
	r, rival, done := p.newRequest(part), *p, make(chan struct{})
	rival.random = rand.New(rand.NewPCG(p.random.Uint64(), 0))
	go func() {
		defer close(done)
		rival.repeat(part, r)
	}()
	p.attempt(part, r, false)
	<-done
	p.settle(part, r)
}

// revisit repeats an old ID, which may be from before any of the faults so far.
func (p *player) revisit() {
	var part *partition
	var r *request
	p.crowd.locked(func() {
		if part = p.crowd.partitions[p.random.IntN(len(p.crowd.partitions))]; len(part.settled) > 0 {
			r = part.settled[p.random.IntN(len(part.settled))]
		}
	})
	if r != nil && p.crowd.now() < r.until {
		p.repeat(part, r)
	}
	p.read(part)
}

func (p *player) read(part *partition) {
	var q query
	for range p.random.IntN(4) {
		q.keys = append(q.keys, history.Keys[p.random.IntN(len(history.Keys))])
	}
	if len(q.keys) == 0 || p.random.IntN(2) == 0 {
		q.prefixes = []string{[]string{"", accountPrefix, notePrefix}[p.random.IntN(3)]}
	}
	ctx, cancel := p.deadline()
	defer cancel()
	if read, err := p.crowd.read(ctx, p.caller(), part, q); err == nil {
		p.crowd.locked(func() { part.Reads = append(part.Reads, read) })
	}
}

// update moves a share of what an account holds. Only the last run that reached
// its end can commit: accounts are never deleted, so a guard that has failed stays false.
func (p *player) update(part *partition, r *request) {
	w := &r.Write
	w.Saw = new([history.Accounts]history.Cell)
	client := []*goCaller{p.crowd.tail, p.crowd.spread}[p.random.IntN(2)]
	p.record(r, history.Attempt{Call: history.Call{Via: client.name()}}, func(ctx context.Context) (catena.Result, error) {
		return client.UpdateWithID(ctx, part.Name, r.id, func(run *catena.Run) error {
			// The two calls together must look like one snapshot, even in a run that will conflict.
			read, err := p.crowd.read(ctx, runReader{run}, part, query{keys: []string{history.Keys[w.From]}, prefixes: []string{accountPrefix}})
			if err != nil {
				return err
			}
			p.crowd.locked(func() { part.Reads = append(part.Reads, read) })
			copy(w.Saw[:], read.Cells[:])
			w.Amount = (w.Saw[w.From].N - history.Floor) / 3
			steps(*w, run)
			return nil
		})
	})
}
