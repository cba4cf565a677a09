package catena

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/catena/internal/base/wire"
)

// call is one request on its way. It belongs to one lane from the time it is
// accepted until that lane hands it to exactly one goroutine, which finishes it.
type call struct {
	ctx      context.Context
	deadline instant
	// halfTime is halfway from the start of the call to its deadline.
	halfTime instant
	kind     wire.Kind
	// inDoubt says that an attempt may have arrived whose outcome is not known.
	inDoubt bool
	// deliberate is the field of that name in wire.Request.
	deliberate bool
	request    []byte
	id         ID

	// A call with neither callback is a blocking one, whose caller waits on finished.
	onResult   func(Result, error)
	onSnapshot func(Snapshot, error)
	finished   chan struct{}

	// A finished call has a reply or a failure.
	reply   []byte
	failure *Error

	// Space for what the callbacks get.
	counters []int64
	values   []Value
}

const (
	// callOverhead stands for a call's memory beside its request.
	callOverhead = 128
	// maxPooledRequest keeps a large value's buffer from serving small calls for good.
	maxPooledRequest = 16 << 10
	// maxWait keeps sums of instants from overflowing.
	maxWait = 100 * 365 * 24 * time.Hour
)

var calls = sync.Pool{New: func() any { return &call{finished: make(chan struct{}, 1)} }}

func newCall() *call { return calls.Get().(*call) }

func (k *call) release() {
	if cap(k.request) > maxPooledRequest {
		k.request = nil
	}
	clear(k.values)
	*k = call{request: k.request[:0], finished: k.finished, counters: k.counters[:0], values: k.values[:0]}
	calls.Put(k)
}

func (k *call) cost() int      { return len(k.request) + callOverhead }
func (k *call) isRead() bool   { return k.kind == wire.KindRead }
func (k *call) blocking() bool { return k.onResult == nil && k.onSnapshot == nil }

// start checks and encodes a request, and queues the call. After an error the call is gone.
func (c *Client) start(ctx context.Context, k *call, b *body, now time.Time) error {
	request := wire.Request{
		Kind: k.kind, Deliberate: k.deliberate, Partition: view(b.partition), Name: view(k.id.name), Expiring: k.id.uuid,
		Guards: b.guards, Ops: b.ops,
	}
	if err := request.Check(); err != nil {
		return invalid(k.id, err.Error())
	}
	if err := ctx.Err(); err != nil {
		return k.unanswered(ReasonDeadline, err, "")
	}
	wait, at := c.options.Timeout, now.Sub(c.started)
	if deadline, ok := ctx.Deadline(); ok {
		wait = deadline.Sub(now)
	}
	wait = min(wait, maxWait)
	k.ctx, k.deadline, k.halfTime, k.request = ctx, at+wait, at+wait/2, request.Append(k.request)
	if err := c.enqueue(b.partition, k, at); err != nil {
		k.release()
		return err
	}
	return nil
}

// overdue returns why the call must end now, or nil.
func (k *call) overdue(now instant) error {
	if now >= k.deadline {
		return context.DeadlineExceeded
	}
	return k.ctx.Err()
}

// unanswered returns the error of a call that ends without a final answer.
func (k *call) unanswered(reason Reason, cause error, detail string) *Error {
	e := &Error{Outcome: Retryable, Reason: reason, Op: -1, ID: k.id, Message: detail, cause: cause}
	if errors.Is(cause, ErrWrongCluster) {
		e.Outcome, e.Reason = Invalid, ReasonBadRequest
	}
	if k.inDoubt && !k.isRead() {
		e.Outcome = Unknown
	}
	if cause != nil {
		if e.Message = cause.Error(); detail != "" {
			e.Message += ": " + detail
		}
	}
	return e
}

// giveUp finishes a call for a cause, or without one because it was shed.
func (k *call) giveUp(cause error, detail string) {
	if cause == nil {
		k.failure = k.unanswered(ReasonOverloaded, nil, "the call spent half of its time in the client's queue")
	} else {
		k.failure = k.unanswered(ReasonDeadline, cause, detail)
	}
	k.finish()
}

func (k *call) finish() {
	switch {
	case k.onResult != nil:
		k.onResult(k.result())
	case k.onSnapshot != nil:
		s := Snapshot{Values: k.values}
		err := k.snapshot(&s)
		k.values = s.Values
		k.onSnapshot(s, err)
	default:
		k.finished <- struct{}{}
		return
	}
	k.release()
}

// result decodes a finished write, into the call's own space.
func (k *call) result() (Result, error) {
	d, o := wire.NewDecoder(k.reply), wire.Outcome{Counters: k.counters}
	o.Decode(&d)
	k.counters = o.Counters
	if err := k.judge(&o, &d); err != nil {
		return Result{}, err
	}
	return Result{ID: k.id, Version: Version(o.Version), Counters: o.Counters, Replay: o.Replay}, nil
}

// snapshot decodes a finished read, into the space of s.
func (k *call) snapshot(s *Snapshot) error {
	d, o := wire.NewDecoder(k.reply), wire.Outcome{}
	if o.Decode(&d); o.Status == wire.Applied {
		s.Version = Version(o.Version)
		s.decode(k.decoded().Ops, &d)
	}
	if err := k.judge(&o, &d); err != nil {
		*s = Snapshot{}
		return err
	}
	return nil
}

// judge returns what to report, given what d decoded from the reply. It is nil for applied.
func (k *call) judge(o *wire.Outcome, d *wire.Decoder) *Error {
	switch {
	case k.failure != nil:
		return k.failure
	case d.Err() != nil:
		k.inDoubt = true
		return k.unanswered(ReasonNone, nil, "the node's reply is malformed")
	case o.Status == wire.Applied:
		return nil
	}
	e := &Error{Outcome: Outcome(o.Status), Reason: Reason(o.Reason), Op: -1, Replay: o.Replay, ID: k.id, Message: o.Message}
	switch {
	case e.Outcome == Conflict:
		e.Op, e.Key = o.Op, keyOf(k.decoded().Guards, o.Op)
	case e.Outcome == Refused && e.Reason != ReasonCancelled:
		// A replayed run may have had other operations than this one.
		if e.Op = o.Op; k.kind == wire.KindCommit || !o.Replay {
			e.Key = keyOf(k.decoded().Ops, o.Op)
		}
	}
	// These answers are not recorded under the ID, so they say nothing about an
	// earlier attempt that is still on its way.
	unrecorded := e.Outcome == Conflict || e.Outcome == Retryable || e.Outcome == Invalid && e.Reason != ReasonIDReused
	if unrecorded && k.inDoubt && !k.isRead() {
		unknown := k.unanswered(e.Reason, nil, "an earlier attempt may have arrived, and the last one got: "+e.Error())
		unknown.conflicted = e.Outcome == Conflict
		return unknown
	}
	return e
}

func (k *call) decoded() (r wire.Request) {
	_ = r.Decode(k.request) // start encoded it
	return r
}

// keyOf returns the key of one of the encoded operations, if there are that many.
func keyOf(ops []byte, index int) string {
	var op wire.Op
	for d := wire.NewDecoder(ops); d.More(); index-- {
		if op.Decode(&d); index == 0 {
			return string(op.Key)
		}
	}
	return ""
}
