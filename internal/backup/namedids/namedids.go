// Package namedids changes the named request IDs of a running cluster: it forgets them, or gives it another's.
package namedids

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/dispatch"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// atOnce is how many changes are under way.
const atOnce = 512

// Editor makes changes side by side. Each can be repeated.
type Editor struct {
	dispatcher *dispatch.Dispatcher
	ctx        context.Context
	calls      *errgroup.Group
	began      atomic.Bool
	// Done counts the IDs that are as wanted, and Others those that were left since they have another outcome. Remnants counts the fences, which are no IDs.
	Done, Others, Remnants atomic.Int64
	// Overruled, if it is set, is told of each ID whose refusal an applied outcome has replaced. It may be called from any goroutine.
	Overruled func(partition string, name []byte)
}

// NewEditor returns one that the caller must Finish.
func NewEditor(ctx context.Context, options dispatch.Options) *Editor {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	return &Editor{dispatcher: dispatch.New(options), ctx: ctx, calls: calls}
}

// Adopt gives an ID an outcome unless it has one, other than a refusal of what was applied. The row is not kept.
func (e *Editor) Adopt(id *record.Row) error { return e.start(wire.KindAdoptID, id, 0) }

// AdoptFirst is Adopt for a row that its shard must have before any later one. It waits for the answer.
func (e *Editor) AdoptFirst(id *record.Row) error { return e.call(wire.KindAdoptID, id, 0)() }

// Forget deletes the IDs that start with prefix in a partition, as far as they had an outcome when it began.
func (e *Editor) Forget(c *control.Cluster, partition, prefix string) error {
	cut, err := c.CutPartition(e.ctx, partition)
	if err != nil {
		return err
	}
	defer cut.Close()
	if err := cut.CheckWhole(); err != nil {
		return err
	}
	for _, part := range cut.Parts {
		if err := each(e.ctx, part, partition, prefix, func(id *record.Row) error { return e.start(wire.KindForgetID, id, int64(part.Time)) }); err != nil {
			return err
		}
	}
	return nil
}

func each(ctx context.Context, part *control.Part, partition, prefix string, visit func(*record.Row) error) error {
	wanted := engine.Selection{KeysOnly: true, OnlyNamed: true, Partition: []byte(partition), Prefix: []byte(prefix)}
	return part.Scan(ctx, wanted, func(block []byte) error {
		return format.Records(block, func(r *record.Row, _ []byte) error {
			if r.Kind != record.NamedIDRow || !bytes.HasPrefix(r.Name, wanted.Prefix) {
				return errors.New("a node has sent something else than the IDs that were asked for")
			}
			return visit(r)
		})
	})
}

// Began reports whether any change may have been sent.
func (e *Editor) Began() bool { return e.began.Load() }

// Finish waits for all changes. failed is the caller's own error, which one of theirs may have caused.
func (e *Editor) Finish(failed error) error {
	defer e.dispatcher.Close()
	return cmp.Or(e.calls.Wait(), failed)
}

func (e *Editor) start(kind wire.Kind, id *record.Row, listedAt int64) error {
	e.calls.Go(e.call(kind, id, listedAt))
	return e.ctx.Err()
}

func (e *Editor) call(kind wire.Kind, id *record.Row, listedAt int64) func() error {
	e.began.Store(true)
	row := id.Value
	row.Bytes = bytes.Clone(row.Bytes)
	request := &wire.Request{Kind: kind, Partition: bytes.Clone(id.Partition), Name: bytes.Clone(id.Name), Began: listedAt, Verdict: &row}
	done := &e.Done
	if id.IsFence() {
		done = &e.Remnants
	}
	return func() error {
		outcome, err := e.dispatcher.Do(e.ctx, request)
		if err != nil {
			return err
		}
		switch outcome.Status {
		case wire.Applied:
			if done.Add(1); len(outcome.Counters) > 0 && e.Overruled != nil {
				e.Overruled(string(request.Partition), request.Name)
			}
		case wire.Conflict:
			e.Others.Add(1)
		default:
			return fmt.Errorf("the ID %q: %s", request.Name, outcome.Message)
		}
		return nil
	}
}
