package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/wake"
)

// maxTimeout leaves a batch's answers time to be sent within callTimeout.
const maxTimeout = 100 * time.Second

// These bound the bytes in a reply: of a failure's message, which JSON may double, of what surrounds an answer, and of a counter.
const (
	failureSize    = 2 * (maxMessage + len("..."))
	answerOverhead = 2 * itemOverhead
	counterSize    = len(`"-9223372036854775808",`)
)

var (
	errReplyFull      = errors.New("the other answers leave no room for this call's; nothing happened, so send it again")
	errOutcomeLeftOut = errors.New("the other answers leave no room for this ID's outcome; resolve it again")
)

// exchange makes the calls of one batch or stream, and gathers their answers.
// One goroutine starts calls, and one takes answers. Each call gets exactly one.
type exchange struct {
	service service
	// started counts the calls. It belongs to the goroutine that starts them.
	started uint64
	// answered is raised when there are answers to take, and when no more will come.
	answered wake.Flag
	// awaitsMemory says that one of the reads does.
	awaitsMemory atomic.Bool

	mu      sync.Mutex
	claim   *claim
	running int
	closed  bool
	answers []answer
	// unsent is the cost of the calls that have ended, until their answers have left.
	unsent  int
	waiting waits
	// replyRoom is the bytes that are left of a batch's one reply, once each call has failureSize.
	replyRoom int
}

// answer comes with the memory that its call holds.
type answer struct {
	*api.Answer
	cost int
}

// openCall is a call in progress. It has space for the answer, which saves allocations.
type openCall struct {
	exchange *exchange
	index    uint64
	cost     int
	// place is zero until the call is made. queued is its part of the exchange's waiting.
	place   place
	queued  int
	answer  api.Answer
	applied api.Answer_Applied
}

func newExchange(s service, c *claim) *exchange {
	return &exchange{service: s, claim: c, answered: wake.New(), waiting: newWaits()}
}

// start begins the calls of a batch, whose cost the claim must hold.
func (x *exchange) start(ctx context.Context, b *batch) {
	x.mu.Lock()
	x.running += len(b.calls)
	x.mu.Unlock()
	arrived, caller := time.Now(), transport.CallerOf(ctx)
	usual := within(ctx, arrived.Add(catena.DefaultTimeout))
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for _, encoded := range b.calls {
		t := &openCall{exchange: x, index: x.started, cost: costOf(encoded)}
		x.started++
		call, err := b.decode(encoded, w)
		if err == nil {
			err = checkCall(call, &caller)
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

func checkCall(call *api.Call, caller *transport.Caller) error {
	req := requestOf(call)
	switch err := known(call); {
	case err != nil:
		return err
	case req == nil:
		return errors.New("the call has no commit, read or resolve")
	case timeoutOf(call) > maxTimeout:
		return fmt.Errorf("timeout_ms is %d, over the limit of %d", call.GetTimeoutMs(), maxTimeout.Milliseconds())
	}
	return permit(caller, req)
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

func (t *openCall) run(ctx context.Context, call *api.Call, txn *catena.Txn) {
	x := t.exchange
	switch request := call.GetRequest().(type) {
	case *api.Call_Commit:
		if err := t.admitCommit(ctx, request.Commit); err != nil {
			t.written(catena.Result{}, noRoom(catena.Retryable, err))
			return
		}
		x.service.commit(&t.place, request.Commit, txn, t.written)
	case *api.Call_Read:
		t.startRead(ctx, request.Read, 0)
	case *api.Call_Resolve:
		err := t.admit(ctx, request.Resolve, 0)
		if err == nil {
			err = t.grow(goroutineOverhead, 0)
		}
		if err != nil {
			// Failing to ask must not read as "the write did not happen".
			t.written(catena.Result{}, noRoom(catena.Unknown, err))
			return
		}
		go t.resolve(&t.place, request.Resolve)
	}
}

// admitCommit finds room for any answer beforehand, since the commit cannot be made again for want of it.
func (t *openCall) admitCommit(ctx context.Context, req *api.CommitRequest) error {
	gets := 0
	for _, op := range req.GetOps() {
		if op.GetGet() {
			gets++
		}
	}
	if err := t.admit(ctx, req, len(req.GetOps())*counterSize+gotSize(gets)); err != nil || gets == 0 {
		return err
	}
	return t.grow(2*gotSize(gets), 0)
}

// resolve learns the number of counters and gets only from the answer.
func (t *openCall) resolve(ctx context.Context, req *api.ResolveRequest) {
	result, err := t.exchange.service.resolve(ctx, req)
	if err == nil && t.grow(0, len(result.Counters)*counterSize+gotSize(len(result.Values))) != nil {
		result, err = catena.Result{}, noRoom(catena.Unknown, errOutcomeLeftOut)
	}
	t.written(result, err)
}

// admit gives the call its place in a line, and room for an answer of that size.
func (t *openCall) admit(ctx context.Context, req request, size int) error {
	x := t.exchange
	to := x.service.lines.targetFor(req)
	x.mu.Lock()
	defer x.mu.Unlock()
	keeps, port := t.cost, 0
	switch {
	case x.inReply(size) > x.replyRoom:
		return errReplyFull
	case x.claim.paced && to.line.calls.Load() >= fewCalls && x.waiting.isFullFor(to, x.claim.share()):
		// A stream's calls for stalled shards and held partitions have a share of their own.
		return errShardFull
	case !x.claim.paced && x.waiting.byLine[to.line] == 0:
		// A batch keeps all its memory until its last call has ended.
		keeps, port = x.claim.held(), x.claim.port
	}
	if !x.service.lines.join(ctx, &t.place, to, x.claim, t.cost, keeps, port) {
		return errShardFull
	}
	t.queued, x.replyRoom = t.cost, x.replyRoom-x.inReply(size)
	x.waiting.add(to, t.cost)
	return nil
}

// inReply is what an answer of that size takes of replyRoom. A stream has many replies.
func (x *exchange) inReply(size int) int {
	if x.claim.paced {
		return 0
	}
	return max(size-failureSize, 0)
}

// startRead takes the bytes that the call has for its answer already. If they are too few and the node has no more, it
// waits for them and reads again, as a single read does. Only one call waits at a time, since it may then get the overdraft.
func (t *openCall) startRead(ctx context.Context, req *api.ReadRequest, prepaid int) {
	if err := t.admit(ctx, req, 0); err != nil {
		t.read(failedRead(noRoom(catena.Retryable, err)))
		return
	}
	x, lacking := t.exchange, 0
	x.service.read(&t.place, req, x.claim, func(size int) bool {
		more := max(copies*size-prepaid, 0)
		err := t.grow(more, size)
		if errors.Is(err, errFull) && more > smallClaim && x.awaitsMemory.CompareAndSwap(false, true) {
			lacking = more
		}
		return err == nil
	}, func(r *api.ReadResponse) {
		if lacking == 0 {
			t.read(r)
			return
		}
		go func() {
			// The shard has answered, so the call waits outside its line. A place serves only once.
			x.mu.Lock()
			t.leaveLocked(catena.Applied)
			x.mu.Unlock()
			again := &openCall{exchange: x, index: t.index, cost: t.cost}
			granted := again.awaitMemory(ctx, lacking)
			if x.awaitsMemory.Store(false); granted {
				again.startRead(ctx, req, prepaid+lacking)
			} else {
				again.read(r)
			}
		}()
	})
}

func (t *openCall) awaitMemory(ctx context.Context, n int) bool {
	x := t.exchange
	c, lease := x.claim, x.claim.memory.GatewayLarge.Lease()
	if !c.awaitFor(ctx, &lease, n) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	c.take(&lease)
	t.cost += n
	return true
}

// grow gives the call n more bytes and room for an answer of that size, unless the answers that wait already have the exchange's share.
func (t *openCall) grow(n, size int) error {
	x := t.exchange
	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case n > 0 && x.unsent >= 2*copies*x.claim.share() || x.inReply(size) > x.replyRoom:
		return errReplyFull
	case !x.claim.reserve(x.claim.held() + n):
		return errFull
	}
	t.cost, x.replyRoom = t.cost+n, x.replyRoom-x.inReply(size)
	return nil
}

func (t *openCall) written(result catena.Result, err error) {
	if r := CommitResponse(result, t.exchange.claim.doubt(err)); err == nil {
		t.applied.Applied, t.answer.Result = r, &t.applied
	} else {
		t.fail(&api.CallFailure{Outcome: r.Outcome, Reason: r.Reason, Op: r.Op, Message: r.Message, Replay: r.Replay, BeginAtMs: r.BeginAtMs})
	}
	t.end()
}

func (t *openCall) read(r *api.ReadResponse) {
	if r.Outcome == api.Outcome_APPLIED {
		t.answer.Result = &api.Answer_Snapshot{Snapshot: r}
	} else {
		t.fail(&api.CallFailure{Outcome: r.Outcome, Reason: r.Reason, Op: r.Op, Message: r.Message})
	}
	t.end()
}

func (t *openCall) fail(f *api.CallFailure) { t.answer.Result = &api.Answer_Failure{Failure: f} }

func (t *openCall) end() {
	x, outcome := t.exchange, catena.Applied
	if f := t.answer.GetFailure(); f != nil {
		outcome = catena.Outcome(f.GetOutcome())
	}
	t.answer.Index = &t.index
	x.mu.Lock()
	defer x.mu.Unlock()
	t.leaveLocked(outcome)
	x.answers, x.unsent = append(x.answers, answer{&t.answer, t.cost}), x.unsent+t.cost
	if x.running--; len(x.answers) == 1 || x.running == 0 {
		x.answered.Raise()
	}
}

func (t *openCall) leaveLocked(outcome catena.Outcome) {
	if t.place.leave(outcome); t.place.line != nil {
		t.exchange.waiting.remove(t.place.target, t.queued, isAnswer(outcome))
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
