package promises

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/catena/api"
)

// A bundleRoute carries the calls of all workers to one node, many in a message: by
// gRPC's Batch, or on one Stream that lasts until it breaks.
type bundleRoute struct {
	grpcRoute
	streams bool
	history *history
	// life ends the stream and the batches under way.
	life context.Context

	mu        sync.Mutex
	gathering []*passenger
	stream    *callStream
}

// A passenger is one call in a bundle.
type passenger struct {
	request *api.Call
	// verdict takes the first of its answer and the end of the bundle.
	verdict chan verdict
}

type verdict struct {
	answer *api.Answer
	reply  reply // if there is no answer
}

func (p *passenger) end(v verdict) {
	select {
	case p.verdict <- v:
	default:
	}
}

func fail(outcome string, cause any, passengers ...*passenger) {
	for _, p := range passengers {
		p.end(verdict{reply: reply{Outcome: outcome, Op: -1, Message: fmt.Sprint(cause)}})
	}
}

func (b *bundleRoute) name() string {
	return map[bool]string{false: "batch://", true: "stream://"}[b.streams] + b.address
}

func (b *bundleRoute) send(ctx context.Context, c *call) {
	p := &passenger{new(api.Call), make(chan verdict, 1)}
	deadline, _ := ctx.Deadline()
	// The node gives up first, so that its own verdict usually arrives.
	if !encode(c, object{c.Kind: requestOf(c), "timeout_ms": 1 + max(0, time.Until(deadline).Milliseconds()*3/4)}, p.request) {
		return
	}
	b.mu.Lock()
	if b.gathering = append(b.gathering, p); len(b.gathering) == 1 {
		time.AfterFunc(time.Millisecond, b.depart)
	}
	b.mu.Unlock()
	select {
	case v := <-p.verdict:
		if c.Reply = v.reply; v.answer != nil {
			recordAnswer(c, v.answer)
		}
	case <-ctx.Done():
		c.Reply = reply{Outcome: unknown, Op: -1, Message: ctx.Err().Error()}
	}
}

// recordAnswer demands that only an applied write or an answered read is outside the field for failures.
func recordAnswer(c *call, answer *api.Answer) {
	var result proto.Message = answer.GetFailure()
	switch {
	case answer.GetApplied() != nil && c.Kind != readCall:
		result = answer.GetApplied()
	case answer.GetSnapshot() != nil && c.Kind == readCall:
		result = answer.GetSnapshot()
	}
	recordMessage(c, result, func(outcome string) bool {
		return outcome != "" && (outcome == applied) == (answer.GetFailure() == nil)
	})
}

func (b *bundleRoute) depart() {
	b.mu.Lock()
	passengers, calls := b.gathering, new(api.Calls)
	b.gathering = nil
	for _, p := range passengers {
		calls.Calls = append(calls.Calls, p.request)
	}
	if b.streams && (b.stream == nil || b.stream.broken.Err() != nil) {
		b.stream = b.openStream()
	}
	stream := b.stream
	b.mu.Unlock()
	if b.streams {
		stream.carry(calls, passengers)
		return
	}
	ctx, cancel := context.WithTimeout(b.life, patience)
	defer cancel()
	answers, err := b.client.Batch(ctx, calls)
	if err != nil {
		fail(unknown, err, passengers...)
		return
	}
	for i, p := range passengers {
		if all := answers.GetAnswers(); len(all) != len(passengers) || all[i].Index == nil || all[i].GetIndex() != uint64(i) {
			fail("MISPLACED", answers, p)
		} else {
			p.end(verdict{answer: all[i]})
		}
	}
}

// A callStream matches the answers on one Stream with its calls.
type callStream struct {
	broken context.Context

	departures chan departure

	mu      sync.Mutex
	waiting map[uint64]*passenger
}

type departure struct {
	calls      *api.Calls
	passengers []*passenger
}

func (s *callStream) carry(calls *api.Calls, passengers []*passenger) {
	select {
	case s.departures <- departure{calls, passengers}:
	case <-s.broken.Done():
		fail(unknown, context.Cause(s.broken), passengers...)
	}
}

func (b *bundleRoute) openStream() *callStream {
	ctx, end := context.WithCancelCause(b.life)
	s := &callStream{broken: ctx, departures: make(chan departure), waiting: map[uint64]*passenger{}}
	stream, err := b.client.Stream(ctx)
	if err != nil {
		end(err)
		return s
	}
	go func() {
		defer func() { _ = stream.CloseResponse() }() // the stream has already failed
		for ctx.Err() == nil {
			answers, err := stream.Receive()
			if err != nil {
				end(err)
			}
			for _, answer := range answers.GetAnswers() {
				b.deliver(s, answer)
			}
		}
	}()
	go func() {
		var sent uint64
		for ctx.Err() == nil {
			select {
			case d := <-s.departures:
				s.mu.Lock()
				for _, p := range d.passengers {
					s.waiting[sent] = p
					sent++
				}
				s.mu.Unlock()
				if err := stream.Send(d.calls); err != nil {
					end(err)
				}
			case <-ctx.Done():
			}
		}
		_ = stream.CloseRequest() // the stream has already failed
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, p := range s.waiting {
			fail(unknown, context.Cause(ctx), p)
		}
	}()
	return s
}

// deliver records an answer that no call waits for, such as a second one, as a call with no valid outcome.
func (b *bundleRoute) deliver(s *callStream, answer *api.Answer) {
	s.mu.Lock()
	p := s.waiting[answer.GetIndex()]
	delete(s.waiting, answer.GetIndex())
	s.mu.Unlock()
	if p == nil || answer.Index == nil {
		b.history.finish(&call{Kind: readCall, Via: b.name(), Reply: reply{Outcome: "MISPLACED", Op: -1, Message: fmt.Sprint(answer)}})
		return
	}
	p.end(verdict{answer: answer})
}

// bundle sends writes, their repeats and reads of several partitions at once, so that they share a message.
func (w *worker) bundle() {
	route := pick(w, w.bundles)
	var group sync.WaitGroup
	for range 5 {
		p := w.partition()
		write := w.newCommit(p)
		calls := []*call{write, {Kind: readCall, Partition: p.name, Guards: w.guards(p), Looks: w.looks(p)}}
		if w.chance(30) {
			calls = append(calls, write.again(pick(w, []string{commitCall, resolveCall})))
		}
		for _, c := range calls {
			timeout := w.timeout()
			group.Go(func() { w.do(route, c, timeout) })
		}
	}
	group.Wait()
}
