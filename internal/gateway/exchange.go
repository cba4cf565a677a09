package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wake"
)

// maxTimeout leaves a batch's answers time to be sent within callTimeout.
const maxTimeout = 100 * time.Second

// exchange makes the calls of one batch or stream, and gathers their answers.
// One goroutine starts calls, and one takes answers. Each call gets exactly one.
type exchange struct {
	service service
	// started counts the calls. It belongs to the goroutine that starts them.
	started uint64
	// answered is raised when there are answers to take, and when no more will come.
	answered wake.Flag

	mu      sync.Mutex
	claim   *claim
	running int
	closed  bool
	answers []answer
	// unsent is the cost of the calls that have ended, until their answers have left.
	unsent int
}

// answer comes with the memory that its call holds.
type answer struct {
	*api.Answer
	cost int
}

// ticket is a call in progress. It has space for the answer, which saves allocations.
type ticket struct {
	exchange *exchange
	index    uint64
	cost     int
	answer   api.Answer
	applied  api.Answer_Applied
}

func newExchange(s service, c *claim) *exchange {
	return &exchange{service: s, claim: c, answered: wake.New()}
}

// start begins the calls of a batch, whose cost the claim must hold.
func (x *exchange) start(ctx context.Context, b *batch) {
	x.mu.Lock()
	x.running += len(b.calls)
	x.mu.Unlock()
	arrived, forbidden := time.Now(), transport.Require(ctx, transport.Writer)
	usual := within(ctx, arrived.Add(catena.DefaultTimeout))
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for _, encoded := range b.calls {
		t := &ticket{exchange: x, index: x.started, cost: costOf(encoded)}
		x.started++
		call, err := b.decode(encoded, w)
		if err == nil {
			err = checkCall(call, forbidden)
		}
		switch {
		case err != nil:
			t.written(catena.Result{}, invalid(err))
		case call.GetTimeoutMs() == 0:
			t.run(usual, call, &w.txn)
		default:
			t.run(within(ctx, arrived.Add(timeoutOf(call))), call, &w.txn)
		}
	}
}

func timeoutOf(call *api.Call) time.Duration {
	return time.Duration(call.GetTimeoutMs()) * time.Millisecond
}

// checkCall takes the reason, if any, why the caller may not write.
func checkCall(call *api.Call, forbidden error) error {
	switch err := known(call); {
	case err != nil:
		return err
	case call.GetRequest() == nil:
		return errors.New("the call has no commit, read or resolve")
	case timeoutOf(call) > maxTimeout:
		return fmt.Errorf("timeout_ms is %d, over the limit of %d", call.GetTimeoutMs(), maxTimeout.Milliseconds())
	case call.GetRead() == nil:
		return forbidden
	}
	return nil
}

// timed is a context only for the client, which ends a call at its deadline by
// itself. So it needs no timer, and nothing has to cancel it.
type timed struct {
	context.Context
	deadline time.Time
}

func (t *timed) Deadline() (time.Time, bool) { return t.deadline, true }

func within(ctx context.Context, deadline time.Time) context.Context {
	if own, ok := ctx.Deadline(); ok && own.Before(deadline) {
		return ctx
	}
	return &timed{ctx, deadline}
}

func (t *ticket) run(ctx context.Context, call *api.Call, txn *catena.Txn) {
	x := t.exchange
	switch request := call.GetRequest().(type) {
	case *api.Call_Commit:
		x.service.commit(ctx, request.Commit, txn, t.written)
	case *api.Call_Read:
		x.service.read(ctx, request.Read, x.claim.isJSON, t.grow, t.read)
	case *api.Call_Resolve:
		if !t.grow(goroutineOverhead) {
			// Failing to ask must not read as "the write did not happen".
			t.written(catena.Result{}, noRoom(catena.Unknown))
			return
		}
		go func() { t.written(x.service.resolve(ctx, request.Resolve)) }()
	}
}

// grow gives the call n more bytes, unless the answers that wait already have the exchange's share.
func (t *ticket) grow(n int) bool {
	x := t.exchange
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.unsent >= 2*copies*x.claim.share() || !x.claim.reserve(x.claim.held()+n) {
		return false
	}
	t.cost += n
	return true
}

func (t *ticket) written(result catena.Result, err error) {
	if r := CommitResponse(result, err); err == nil {
		t.applied.Applied, t.answer.Result = r, &t.applied
	} else {
		t.fail(&api.CallFailure{Outcome: r.Outcome, Reason: r.Reason, Op: r.Op, Message: r.Message, Replay: r.Replay})
	}
	t.end()
}

func (t *ticket) read(r *api.ReadResponse) {
	if r.Outcome == api.Outcome_APPLIED {
		t.answer.Result = &api.Answer_Snapshot{Snapshot: r}
	} else {
		t.fail(&api.CallFailure{Outcome: r.Outcome, Reason: r.Reason, Op: r.Op, Message: r.Message})
	}
	t.end()
}

func (t *ticket) fail(f *api.CallFailure) { t.answer.Result = &api.Answer_Failure{Failure: f} }

func (t *ticket) end() {
	x := t.exchange
	t.answer.Index = &t.index
	x.mu.Lock()
	defer x.mu.Unlock()
	x.answers, x.unsent = append(x.answers, answer{&t.answer, t.cost}), x.unsent+t.cost
	if x.running--; len(x.answers) == 1 || x.running == 0 {
		x.answered.Raise()
	}
}

// close says that no more calls will start.
func (x *exchange) close() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.closed = true
	x.answered.Raise()
}

// await returns the answers that have gathered, in exchange for the space of old ones.
// It returns none only when all have been taken and no more will come.
func (x *exchange) await(old []answer) []answer {
	clear(old)
	for ; ; <-x.answered {
		x.mu.Lock()
		if taken := x.answers; len(taken) > 0 || x.closed && x.running == 0 {
			x.answers = old[:0]
			x.mu.Unlock()
			return taken
		}
		x.mu.Unlock()
	}
}

// awaitAll returns the answers once every call has ended.
func (x *exchange) awaitAll() []answer {
	for ; ; <-x.answered {
		x.mu.Lock()
		all, ended := x.answers, x.running == 0
		x.mu.Unlock()
		if ended {
			return all
		}
	}
}
