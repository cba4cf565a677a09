package catena

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
)

// Update runs fn as a serializable transaction whose home is a partition, and runs it
// again after each conflict, until the deadline. At most one run commits.
//
// If fn returns an error, its changes are dropped and Update returns that
// error. Update reports a failure only when no run can commit any more, and
// otherwise ErrUnknown with the ID to Resolve.
//
// The function should have no effects beyond its Run. If Result.Replay is set,
// the run that committed may not have been the last one.
func (c *Client) Update(ctx context.Context, partition string, fn func(*Run) error) (Result, error) {
	u := update{client: c, partition: partition, id: NewExpiringID()}
	return u.loop(ctx, fn)
}

// UpdateWithID is Update under the caller's ID, so that it can be repeated
// from any process. If the ID has an outcome already, that is returned,
// whatever fn does now. Otherwise an error from fn, other than ErrInvalid, cancels the ID for as long as that is kept.
// A call that ends before it has learnt whether there is one returns ErrUnknown.
// The zero ID is invalid, and fn does not run.
func (c *Client) UpdateWithID(ctx context.Context, partition string, id ID, fn func(*Run) error) (Result, error) {
	if err := id.check(); err != nil {
		return Result{}, err
	}
	if limit := id.limit(); limit > 0 {
		if _, has := ctx.Deadline(); !has {
			limit = min(limit, c.timeout)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	u := update{client: c, partition: partition, id: id, shared: true}
	return u.loop(ctx, fn)
}

// update is what the runs of one Update have in common.
type update struct {
	client    *Client
	partition string
	id        ID
	// shared says that other calls may have sent runs under the ID.
	shared bool
	// inDoubt says that one of this call's runs may still commit.
	inDoubt bool
	// runBegan is the wire.Request.Began of all runs. Only the cluster moves it, once, and only while none is in doubt.
	runBegan int64
	moved    bool
	// seenFree says that the head has found the ID without an outcome since this call began.
	seenFree bool
}

// The wait before a rerun is random, below a bound that doubles from the time
// that a run takes. It stays within a few runs' time, or a call that has lost
// often would keep losing to newcomers, who do not wait.
const (
	maxRerunRuns = 8
	maxRerunWait = 250 * time.Millisecond
)

func (u *update) loop(ctx context.Context, fn func(*Run) error) (Result, error) {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, u.client.timeout)
		defer cancel()
	}
	var lost lostRuns
	first := time.Now()
	u.runBegan = first.UnixMilli()
	for bound := time.Duration(0); ; {
		began := time.Now()
		result, conflict, err := u.once(ctx, fn)
		took := max(time.Since(began), time.Microsecond)
		if !conflict {
			// The deadline mostly falls within a run. The conflicts are to blame if they took more of the time.
			if errors.Is(err, ErrRetryable) && errors.Is(err, context.DeadlineExceeded) && lost.count > 0 && began.Sub(first) > took {
				err = lost.explain(context.DeadlineExceeded)
			}
			return result, err
		}
		lost.last, _ = errors.AsType[*Error](err)
		lost.count++
		bound = min(max(2*bound, took), maxRerunRuns*took, maxRerunWait)
		if !sleep.For(ctx, rand.N(bound)) {
			return u.fail(ctx, lost.explain(ctx.Err()))
		}
	}
}

// lostRuns are those that met a conflict.
type lostRuns struct {
	count int
	last  *Error
}

// explain returns the error of an update that ends with no run left that could commit.
func (l *lostRuns) explain(cause error) *Error {
	e := *l.last
	e.Outcome, e.cause, e.conflicted = Conflict, cause, false
	e.Message = fmt.Sprintf("%v: starved by writers, who changed what was read in each of %d runs: %v", e.Reason, l.count, cause)
	return &e
}

// once makes one run, and says whether it met a conflict.
func (u *update) once(ctx context.Context, fn func(*Run) error) (result Result, conflict bool, err error) {
	run := newRun(ctx, u.client, u.partition)
	if err = fn(run); err == nil {
		run.finish()
	}
	mistake, _ := errors.AsType[*Error](err)
	switch {
	case run.failure != nil && run.failure.Outcome == Conflict:
		// If every run lost in its reads, none would meet the ID's outcome, and the deadline leaves no time to ask.
		if result, recorded, err := u.look(ctx); recorded {
			return result, false, err
		}
		return Result{}, true, run.failure
	case run.failure != nil:
		// The function did not get to decide, so the ID stays free for another try.
		result, err = u.fail(ctx, run.failure)
	case mistake != nil && mistake.Outcome == Invalid:
		// Nor is a bad argument a decision. If the failure stands, it keeps what the function has wrapped around it.
		if result, ended := u.fail(ctx, mistake); ended != error(mistake) {
			return result, false, ended
		}
	case err == nil && len(run.txn.ops) == 0 && run.txn.flaw == "" && !u.inDoubt && !u.shared:
		// The last read revalidated all the others, so it is the transaction's place in the order.
		result = Result{Version: run.version}
	case err == nil:
		return u.commit(ctx, run)
	case u.inDoubt || u.shared:
		result, err = u.settle(ctx, err)
	}
	return result, false, err
}

func (u *update) commit(ctx context.Context, run *Run) (_ Result, conflict bool, err error) {
	txn := run.txn
	txn.WithID(u.id).AsRun()
	txn.inDoubt, txn.began, txn.moved = u.inDoubt, u.runBegan, u.moved
	// A function that has decided to do nothing has that decision recorded.
	txn.meant = txn.meant || txn.isEmpty()
	result, err := u.client.Commit(ctx, txn)
	u.runBegan, u.moved = txn.began, txn.moved
	e, failed := errors.AsType[*Error](err)
	switch {
	case !failed || e.recorded():
	case e.Outcome == Conflict || e.conflicted:
		u.inDoubt, u.seenFree = e.conflicted, true
		return Result{}, true, err
	case e.Outcome != Unknown && !e.foundIDFree():
		result, err = u.fail(ctx, e)
	}
	return result, false, err
}

// fail is the only way out for a failure that the ID's record had no part in. Such a failure
// says that nothing has changed, so it stands only if no run has committed and none of this call's can.
func (u *update) fail(ctx context.Context, failure *Error) (Result, error) {
	if u.inDoubt {
		return u.settle(ctx, failure)
	}
	result, recorded, err := u.look(ctx)
	e, _ := errors.AsType[*Error](err)
	switch {
	case recorded:
		return result, err
	case !u.shared || u.seenFree:
		return Result{}, failure
	case e.Outcome == Invalid && e.cause == nil && e.Reason != ReasonClockAhead:
		// No request can be made with this partition, ID or certificate. With a better clock one can.
		return Result{}, e
	}
	return Result{}, &Error{
		Outcome: Unknown, Reason: e.Reason, Op: -1, ID: u.id, cause: e.cause,
		Message: fmt.Sprintf("the ID may have an outcome from another call, and this one could not find out; it ended as %v", failure),
	}
}

// look asks for a shared ID's outcome, and unlike Resolve leaves an ID without one free.
// It sends a run whose guards cannot both hold, since the head replays before it checks any.
func (u *update) look(ctx context.Context) (_ Result, recorded bool, _ error) {
	if !u.shared {
		return Result{}, false, nil
	}
	probe := NewTxn(u.partition).WithID(u.id).AsRun().Guard(Exists("k"), Absent("k"))
	probe.began, probe.dated = u.runBegan, u.inDoubt || u.moved
	result, err := u.client.Commit(ctx, probe)
	e, failed := errors.AsType[*Error](err)
	if !failed || e.recorded() {
		return result, true, err
	}
	u.seenFree = u.seenFree || e.foundIDFree()
	return Result{}, false, err
}

// settle returns failure once it is sure that no run commits, or else what it found out.
func (u *update) settle(ctx context.Context, failure error) (Result, error) {
	resolve := &Txn{body: body{partition: u.partition}, id: u.id, past: past{inDoubt: true}, began: u.runBegan, dated: u.inDoubt || u.moved}
	result, err := u.client.write(ctx, resolve, wire.KindResolve)
	e, failed := errors.AsType[*Error](err)
	switch {
	case !failed || e.Reason != ReasonCancelled:
		return result, err
	case !u.shared || !e.Replay:
		return Result{}, failure
	}
	// The cancellation is the ID's outcome. A lost attempt of this call may have made it,
	// so the function's error stays in reach, unless it would name a second outcome.
	if _, isOutcome := errors.AsType[*Error](failure); !isOutcome {
		e.cause = failure
	}
	return Result{}, e
}
