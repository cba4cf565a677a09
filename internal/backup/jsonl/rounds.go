package jsonl

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/wire"
)

const (
	// A round ends when it holds roundSize bytes. A batch ends at batchSize, and so stays within a request's limit.
	roundSize = 16 << 20
	batchSize = 256 << 10
	// rowOverhead and batchOverhead are about what those take in memory beside their bytes.
	rowOverhead   = 160
	batchOverhead = 256
	batchesAtOnce = 64
)

// batch is rows of one partition that fit a transaction.
type batch struct {
	partition        string
	rows             []row
	size, operations int
	// number is the same in each reading of one input.
	number int64
}

// rounds gathers rows into batches, and works on one round of them while the
// next is read. The batches of a round run in any order, so no key may come twice.
type rounds struct {
	work func(context.Context, *batch) error

	batches []*batch
	// open has each partition's newest batch.
	open map[string]*batch
	size int
	// made counts the batches of all rounds.
	made int64

	pending errgroup.Group
	// doneLine ends the last round that is done. It may be read after finish.
	doneLine int64
	lastLine int64
}

func (d *rounds) add(ctx context.Context, r row) error {
	b := d.open[string(r.partition)]
	if b == nil || b.operations+r.operations() > wire.MaxOps || b.size >= batchSize {
		if d.open == nil {
			d.open = map[string]*batch{}
		}
		d.made++
		b = &batch{partition: string(r.partition), number: d.made}
		d.batches, d.open[b.partition] = append(d.batches, b), b
		d.size += batchOverhead
	}
	size := len(r.key) + len(r.value.Bytes)
	b.rows, b.size, b.operations = append(b.rows, r), b.size+size, b.operations+r.operations()
	d.size, d.lastLine = d.size+rowOverhead+len(r.partition)+size, r.line
	if d.size < roundSize {
		return nil
	}
	return d.flush(ctx)
}

func (d *rounds) flush(ctx context.Context) error {
	if err := d.pending.Wait(); err != nil {
		return err
	}
	batches, lastLine := d.batches, d.lastLine
	d.batches, d.open, d.size = nil, nil, 0
	d.pending.Go(func() error {
		err := parallel.Do(ctx, len(batches), batchesAtOnce, func(ctx context.Context, i int) error {
			if err := d.work(ctx, batches[i]); err != nil {
				return fmt.Errorf("partition %.64q: %w", batches[i].partition, err)
			}
			return nil
		})
		if err == nil {
			d.doneLine = lastLine
		}
		return err
	})
	return nil
}

// finish works on the rest unless reading has failed, and returns when no work is left running.
func (d *rounds) finish(ctx context.Context, reading error) error {
	if reading == nil {
		reading = d.flush(ctx)
	}
	return cmp.Or(d.pending.Wait(), reading)
}
