package catena

import (
	"context"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// Commit runs t and returns its result if it was applied, or else an *Error.
// It retries until the context's deadline, or for the client's timeout if the
// context has none. Until t is Reset or gets another ID, all its commits are attempts of one call.
func (c *Client) Commit(ctx context.Context, t *Txn) (Result, error) {
	t = t.root()
	result, err := c.write(ctx, t, t.kind())
	t.past.add(pastOf(err))
	return result, err
}

// CommitAsync starts a Commit and returns at once; t may then be reused.
//
// If it returns nil, done is called exactly once, on one of the client's
// goroutines. It must not block, but may start asynchronous calls. The
// Result's slices are valid only until it returns.
//
// If it returns an error, such as ErrRetryable for a full queue, nothing was
// sent and done is not called. Calls in progress together run in any order.
func (c *Client) CommitAsync(ctx context.Context, t *Txn, done func(Result, error)) error {
	t = t.root()
	k := newCall(&t.body)
	k.onResult = done
	if t.ends == nil {
		t.ends = new(asyncEnds)
	}
	k.ends, k.request = t.ends, t.request
	err := c.startWrite(ctx, k, t, t.kind())
	if err == nil {
		t.unseen++
	}
	return err
}

// Resolve settles an ID whose outcome is unknown, in the home of its commit. It returns what Commit
// returned or would have, or else cancels the ID for good and returns
// ErrRefused with ReasonCancelled. After ErrUnknown, call it again.
func (c *Client) Resolve(ctx context.Context, partition string, id ID) (Result, error) {
	return c.ask(ctx, partition, id, wire.KindResolve)
}

// ResolveTxn is Resolve for the ID of t and the call that t belongs to: see BegunAt. If that call
// has a beginning, the cancellation of an ID with KeptFor ends as any other outcome would have.
func (c *Client) ResolveTxn(ctx context.Context, t *Txn) (Result, error) {
	t = t.root()
	if err := t.id.check(); err != nil {
		return Result{}, err
	}
	resolve := &Txn{body: body{partition: t.partition}, id: t.id, past: past{inDoubt: true}, dated: true}
	if t.takeEnds(); !t.undated {
		resolve.began = t.began
	}
	// The resolve stops the call only at this beginning.
	t.answered = true
	return c.write(ctx, resolve, wire.KindResolve)
}

// Peek is a Resolve that cancels nothing. For an ID without an outcome it returns
// ErrUnknown with ReasonNoOutcome, since a write with that ID may be on its way.
func (c *Client) Peek(ctx context.Context, partition string, id ID) (Result, error) {
	return c.ask(ctx, partition, id, wire.KindPeek)
}

func (c *Client) ask(ctx context.Context, partition string, id ID, kind wire.Kind) (Result, error) {
	if err := id.check(); err != nil {
		return Result{}, err
	}
	// Failing to ask must not read as "the write did not happen".
	return c.write(ctx, &Txn{body: body{partition: partition}, id: id, past: past{inDoubt: true}}, kind)
}

func (t *Txn) kind() wire.Kind {
	if t.isRun {
		return wire.KindUpdate
	}
	return wire.KindCommit
}

func (c *Client) write(ctx context.Context, t *Txn, kind wire.Kind) (Result, error) {
	k := newCall(&t.body)
	if err := c.startWrite(ctx, k, t, kind); err != nil {
		return Result{}, err
	}
	c.dispatcher.Await(ctx, k.finished)
	defer k.release()
	result, err := k.result()
	t.began, t.moved = k.lastBegan(), t.moved || k.hasMoved()
	result.Counters = append([]int64(nil), result.Counters...)
	return result, err
}

func (c *Client) startWrite(ctx context.Context, k *call, t *Txn, kind wire.Kind) error {
	now := time.Now()
	if t.id.IsZero() {
		t.id = expiringIDAt(c.dispatcher.Date(now))
	}
	if err := t.id.check(); err != nil {
		return err
	}
	if t.takeEnds(); t.began == 0 && !t.dated && !kind.AsksForOutcome() {
		t.began = c.dispatcher.Date(now).UnixMilli()
	}
	k.began, k.Dated, k.undated = t.began, t.dated || t.answered || t.moved || t.unseen > 0, t.undated
	k.Kind, k.id, k.InDoubt, k.deliberate = kind, t.id, t.inDoubt, t.meant && !t.blankPrefix
	return c.start(ctx, k, &t.body, now)
}
