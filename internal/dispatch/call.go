package dispatch

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Call is one request on its way. From the time it is accepted it belongs to one lane
// at a time, until the last hands it to exactly one goroutine, which finishes it.
type Call struct {
	Kind wire.Kind
	// InDoubt says that an attempt may have arrived whose outcome is not known.
	InDoubt bool
	// Dated says that attempts from elsewhere may have the request's Began, which must then stay.
	Dated bool
	// Blocking says that a goroutine waits for the call. That bounds the number
	// of such calls, so they are neither turned away nor shed.
	Blocking bool
	// Within, unless zero, bounds the call whatever its deadline.
	Within time.Duration
	// Request is an encoded wire.Request.
	Request []byte
	Owner   Owner

	Reply   []byte
	Failure *Failure

	ctx       context.Context
	deadline  instant
	startedAt instant
	sentAt    instant
	// polled says that only a tick can tell whether the context has ended.
	polled bool
	// onlyGets says that it is a small read with no scan, and withWrites that it may take the link of small writes.
	onlyGets, withWrites bool
	// expendable says that lighter calls of its shard were being shed when it began.
	expendable bool
	// held says that its last answer was ReasonHeld.
	held bool
	// aside says that its lane has set it aside. shards and resumeAt are only for that.
	aside    bool
	shards   cluster.ShardSet
	resumeAt instant
	// refusals counts up to mostRefusals.
	refusals uint8
	// hops counts the answers of "moved", up to one more than quickHops.
	hops uint8
	// frame is the number of the last attempt's on its connection.
	frame uint32
}

// Owner takes a call back. Neither method may block.
type Owner interface {
	// Prepare may come shortly before Finish, to prefetch what that needs.
	Prepare()
	// Finish finds a Reply or a Failure in the call.
	Finish()
}

// Failure is why a call ended without a final answer.
type Failure struct {
	Reason wire.Reason
	// Cause, if there is one, is the error of the context or of the Dispatcher.
	Cause  error
	Detail string
}

var (
	errFull = &Failure{Reason: wire.ReasonOverloaded, Detail: "the client's queue for this shard is full"}
	errShed = &Failure{Reason: wire.ReasonOverloaded, Detail: "the shard is overloaded, and the call has waited too long in the client's queue"}
)

const (
	// callOverhead stands for a call's memory beside its request.
	callOverhead = 128
	// maxWait keeps sums of instants from overflowing.
	maxWait = 100 * 365 * 24 * time.Hour
)

// Start accepts a call, which then ends by the context's deadline or else the
// timeout. If it returns a failure, nothing was sent and Finish is not called.
func (d *Dispatcher) Start(ctx context.Context, partition string, k *Call, now time.Time) *Failure {
	if err := ctx.Err(); err != nil {
		return &Failure{Reason: wire.ReasonDeadline, Cause: err}
	}
	wait, at := d.options.Timeout, now.Sub(d.started)
	if deadline, ok := ctx.Deadline(); ok {
		wait = deadline.Sub(now)
	}
	wait = min(wait, cmp.Or(k.Within, maxWait))
	k.ctx, k.deadline, k.startedAt = ctx, at+wait, at
	k.polled = !k.Blocking && ctx.Done() != nil
	d.bulk.sort(k)
	return d.enqueue(partition, k, at)
}

// Await returns when a blocking call's Finish has sent on finished. It watches
// the context meanwhile, which spares the watcher its ticks.
func (d *Dispatcher) Await(ctx context.Context, finished <-chan struct{}) {
	if cancelled := ctx.Done(); cancelled != nil {
		select {
		case <-finished:
			return
		case <-cancelled:
			d.watcher.cancelled.Store(true)
			now := d.now()
			d.watcher.tickBy(now, now)
		}
	}
	<-finished
}

// Do makes a blocking call, and returns its final outcome.
func (d *Dispatcher) Do(ctx context.Context, r *wire.Request) (outcome wire.Outcome, _ error) {
	finished := make(waiter, 1)
	k := &Call{Kind: r.Kind, Blocking: true, Request: r.Append(nil), Owner: finished}
	failure := d.Start(ctx, string(r.Partition), k, time.Now())
	if failure == nil {
		d.Await(ctx, finished)
		failure = k.Failure
	}
	if failure != nil {
		return outcome, errors.Join(failure.Cause, errors.New(failure.Detail))
	}
	reply := wire.NewDecoder(k.Reply)
	outcome.Decode(&reply)
	return outcome, reply.Err()
}

type waiter chan struct{}

func (waiter) Prepare()  {}
func (w waiter) Finish() { w <- struct{}{} }

// Decoded returns the call's request.
func (k *Call) Decoded() (r wire.Request) {
	_ = r.Decode(k.Request) // the client encoded it
	return r
}

func (k *Call) cost() int { return len(k.Request) + callOverhead }

// due returns when the call next needs a tick.
func (k *Call) due(now instant) instant {
	if k.polled {
		return now
	}
	return k.deadline
}

// overdue returns why the call must end now, or nil.
func (k *Call) overdue(now instant) error {
	if now >= k.deadline {
		return context.DeadlineExceeded
	}
	return k.ctx.Err()
}

// giveUp finishes a call for a cause, or without one because it was shed.
func (k *Call) giveUp(cause error, detail string) {
	if k.held {
		detail = "it waited for a call over several partitions, or for the check after a forced recovery; a shard may be unavailable; see `catena status`"
	}
	if cause == nil {
		k.fail(errShed)
	} else {
		k.fail(&Failure{Reason: wire.ReasonDeadline, Cause: cause, Detail: detail})
	}
}

func (k *Call) fail(f *Failure) {
	k.Failure = f
	k.Owner.Finish()
}
