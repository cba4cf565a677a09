package bench

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"example.com/catena"
	"example.com/catena/api"
)

// batchesPerPipe is how many calls of Batch a pipe has in progress.
const batchesPerPipe = 32

// pipe takes trades to one node in batches, with nothing but the generated stubs.
// Each message has whatever gathered while the pipe was busy.
type pipe struct {
	*Bench
	stub api.CatenaClient

	mutex  sync.Mutex
	filled sync.Cond
	queue  []*slot
	closed bool
}

// openPipes returns what closes them, once no call is in flight.
func (b *Bench) openPipes(phase *phase) (closeAll func()) {
	var running sync.WaitGroup
	for _, stub := range b.gateways {
		p := &pipe{Bench: b, stub: stub}
		p.filled.L, phase.pipes = &p.mutex, append(phase.pipes, p)
		switch b.config.Via {
		case ViaStream:
			running.Go(func() { p.runStreams(phase.calls) })
		case ViaBatch, ViaJSONBatch:
			for range batchesPerPipe {
				running.Go(func() { p.runBatches(phase.calls) })
			}
		}
	}
	return func() {
		for _, p := range phase.pipes {
			p.mutex.Lock()
			p.closed = true
			p.mutex.Unlock()
			p.filled.Broadcast()
		}
		running.Wait()
	}
}

// flush gives the outgoing trades to the pipes in turn.
func (w *worker) flush() {
	if len(w.outgoing) == 0 {
		return
	}
	w.flushes++
	p := w.phase.pipes[(w.number+w.flushes)%len(w.phase.pipes)]
	p.mutex.Lock()
	p.queue, w.outgoing = append(p.queue, w.outgoing...), w.outgoing[:0]
	p.mutex.Unlock()
	p.filled.Signal()
}

// take waits for the trades of one message. It returns none once the pipe is closed.
func (p *pipe) take() []*slot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.queue) == 0 && !p.closed {
		p.filled.Wait()
	}
	count := min(len(p.queue), cmp.Or(p.config.Batch, mostBatch))
	slots := p.queue[:count:count]
	if p.queue = p.queue[count:]; len(p.queue) > 0 {
		p.filled.Signal()
	}
	return slots
}

// composer makes one goroutine's messages. Each lasts until the next.
type composer struct {
	trades  []*tradeMessage
	message api.Calls
}

func (c *composer) compose(w *world, slots []*slot) *api.Calls {
	c.message.Calls = c.message.Calls[:0]
	for i, s := range slots {
		if i == len(c.trades) {
			c.trades = append(c.trades, newTradeMessage())
		}
		c.message.Calls = append(c.message.Calls, c.trades[i].fill(w, &s.trade))
	}
	return &c.message
}

func (s *slot) answered(a *api.Answer) {
	if resp := a.GetApplied(); resp != nil {
		s.committed(s.trade.applied(resp), nil)
	} else {
		s.committed(catena.Result{}, s.trade.failed(a.GetFailure()))
	}
}

var errStrayAnswer = errors.New("the answers do not match the calls")

func (p *pipe) runBatches(ctx context.Context) {
	var c composer
	for slots := p.take(); len(slots) > 0; slots = p.take() {
		resp, err := p.stub.Batch(ctx, c.compose(p.world, slots))
		if err == nil && len(resp.GetAnswers()) != len(slots) {
			err = errStrayAnswer
			p.noteFlaw(err)
		}
		for i, s := range slots {
			if err == nil {
				s.answered(resp.GetAnswers()[i])
			} else {
				s.committed(catena.Result{}, s.trade.lost(err))
			}
		}
	}
}

// runStreams opens a stream when there are trades, and another after it has failed.
func (p *pipe) runStreams(ctx context.Context) {
	for slots := p.take(); len(slots) > 0; slots = p.take() {
		p.runStream(ctx, slots)
	}
}

func (p *pipe) runStream(ctx context.Context, slots []*slot) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent := &owed{slots: map[uint64]*slot{}, silence: time.AfterFunc(gatewayTimeout, cancel)}
	defer sent.silence.Stop()
	stream, err := p.stub.Stream(ctx)
	if err != nil {
		sent.add(slots)
		sent.lose(err)
		return
	}
	// Go's HTTP/2 client does not look at the context while it sends the request.
	context.AfterFunc(ctx, func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	var receiver sync.WaitGroup
	receiver.Go(func() {
		defer cancel()
		for {
			message, err := stream.Receive()
			if err == nil {
				err = sent.takeAnswers(message.GetAnswers())
			}
			if errors.Is(err, errStrayAnswer) {
				p.noteFlaw(err)
			}
			if err != nil {
				sent.lose(err)
				return
			}
		}
	})
	for c := new(composer); len(slots) > 0; slots = p.take() {
		// The receiver learns why a send failed.
		if message := c.compose(p.world, slots); !sent.add(slots) || stream.Send(message) != nil {
			break
		}
	}
	_ = stream.CloseRequest()
	receiver.Wait()
	_ = stream.CloseResponse()
}

// owed has the trades of one stream, by their index in it.
type owed struct {
	mutex sync.Mutex
	slots map[uint64]*slot
	next  uint64
	// silence ends a stream that owes answers and sends none.
	silence *time.Timer
	// failure is why the stream has ended.
	failure error
}

// add reports whether the stream still works. If not, it has ended the trades.
func (u *owed) add(slots []*slot) bool {
	u.mutex.Lock()
	if len(u.slots) == 0 {
		u.silence.Reset(gatewayTimeout)
	}
	for _, s := range slots {
		u.slots[u.next] = s
		u.next++
	}
	failure := u.failure
	u.mutex.Unlock()
	if failure != nil {
		u.lose(failure)
	}
	return failure == nil
}

func (u *owed) takeAnswers(answers []*api.Answer) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, a := range answers {
		s := u.slots[a.GetIndex()]
		if s == nil {
			return errStrayAnswer
		}
		delete(u.slots, a.GetIndex())
		s.answered(a)
	}
	if u.silence.Stop(); len(u.slots) > 0 {
		u.silence.Reset(gatewayTimeout)
	}
	return nil
}

func (u *owed) lose(failure error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, s := range u.slots {
		s.committed(catena.Result{}, s.trade.lost(failure))
	}
	clear(u.slots)
	u.failure = failure
}
