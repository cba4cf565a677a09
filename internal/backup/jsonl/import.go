package jsonl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/progress"
	"example.com/catena/internal/base/wire"
)

const (
	// A round ends when it holds roundSize bytes. A transaction ends at txnSize, and so stays within a request's limit.
	roundSize = 16 << 20
	txnSize   = 256 << 10
	// txnOverhead is about what a transaction takes in memory beside its operations.
	txnOverhead      = 256
	partitionsAtOnce = 64
)

// Import stores each line's value, replacing what the key had, and returns how
// many it stored. The lines go into the partition into, if that is not empty.
// It reads in twice. status takes lines for people.
func Import(ctx context.Context, client *catena.Client, in io.ReadSeeker, into string, status io.Writer) (int64, error) {
	var checked, stored atomic.Int64
	stop := progress.Show(status, func() string { return fmt.Sprintf("checked %d keys", checked.Load()) })
	err := readRows(in, into, func(int64, row) error {
		checked.Add(1)
		return ctx.Err()
	})
	if stop(); err == nil {
		_, err = in.Seek(0, io.SeekStart)
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was imported: %w", err)
	}

	defer progress.Show(status, func() string { return fmt.Sprintf("imported %d of %d keys", stored.Load(), checked.Load()) })()
	w := &writer{client: client, stored: &stored, filling: newRound(), pending: new(errgroup.Group)}
	err = readRows(in, into, func(line int64, r row) error {
		if w.filling.add(line, r); w.filling.size < roundSize {
			return nil
		}
		return w.flush(ctx)
	})
	if err == nil {
		err = w.flush(ctx)
	}
	if failure := w.pending.Wait(); failure != nil {
		err = failure
	}
	if err == nil && stored.Load() != checked.Load() {
		err = errors.New("the input changed while it was read")
	}
	if err != nil {
		return 0, fmt.Errorf("%w\nThe import is not finished: the first %d lines are stored, and some later ones may be. Run it again to store all", err, w.lastLine)
	}
	return stored.Load(), nil
}

// round is consecutive lines, as each partition's transactions in order.
type round struct {
	partitions map[string][]*batch
	size       int
	lastLine   int64
}

type batch struct {
	txn       *catena.Txn
	ops, size int
}

func newRound() *round { return &round{partitions: map[string][]*batch{}} }

func (d *round) add(line int64, r row) {
	batches := d.partitions[string(r.partition)]
	if n := len(batches); n == 0 || batches[n-1].ops == wire.MaxOps || batches[n-1].size >= txnSize {
		batches = append(batches, &batch{txn: catena.NewTxn(string(r.partition))})
		d.partitions[string(r.partition)] = batches
		d.size += txnOverhead + 2*len(r.partition)
	}
	b := batches[len(batches)-1]
	if r.value.Kind == wire.Counter {
		b.txn.SetCounter(string(r.key), r.value.Counter)
	} else {
		b.txn.Put(string(r.key), r.value.Bytes)
	}
	const opOverhead = 12
	size := opOverhead + len(r.key) + len(r.value.Bytes)
	b.ops, b.size, d.size, d.lastLine = b.ops+1, b.size+size, d.size+size, line
}

// writer commits one round while the next is read. Rounds do not overlap, so of two lines for one key the later wins.
type writer struct {
	client  *catena.Client
	filling *round
	pending *errgroup.Group
	stored  *atomic.Int64
	// lastLine ends the last round that is committed. It may be read when none is pending.
	lastLine int64
}

func (w *writer) flush(ctx context.Context) error {
	if err := w.pending.Wait(); err != nil {
		return err
	}
	full := w.filling
	w.filling = newRound()
	w.pending.Go(func() error { return w.commit(ctx, full) })
	return nil
}

func (w *writer) commit(ctx context.Context, d *round) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for partition, batches := range d.partitions {
		group.Go(func() error {
			for _, b := range batches {
				if _, err := w.client.Commit(ctx, b.txn); err != nil {
					return fmt.Errorf("partition %.64q: %w", partition, err)
				}
				w.stored.Add(int64(b.ops))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	w.lastLine = max(w.lastLine, d.lastLine)
	return nil
}
