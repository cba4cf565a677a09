package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store"
)

// The batches that one piece is split into take about BatchMemory together, each within these bounds.
const (
	BatchMemory = 8 << 20
	MinBatch    = 16 << 10
	MaxBatch    = 1 << 20
)

// lane carries the records of one of the backup's shards to one of the
// cluster's. Their order is that of the file, so a count says where to resume.
type lane struct {
	// seen counts the records so far. The shard has the first skip of them from an earlier run.
	seen, skip uint64
	filling    batch
	full       chan batch
}

// batch has the records of a lane that follow the first after, up to number through.
type batch struct {
	after, through uint64
	records        []byte
}

// Plan says where the rows of one piece go. The same plan makes the same batches, so it may be carried out any number of times.
type Plan struct {
	Backup string
	// Names has the shards that know the restore by another name.
	Names  map[cluster.ShardID]string `json:",omitempty"`
	Source cluster.ShardID
	// Owners stays as it is throughout a restore, since counts say where a lane resumes.
	Owners    cluster.Owners
	BatchSize int
	// Seen counts each lane's rows in the pieces before, and Skip those that its shard had when this run began.
	Seen, Skip RowCounts
}

// RowCounts leaves zeros out.
type RowCounts map[cluster.ShardID]uint64

// Stepper commits a step on a shard, and returns the shard's origin after it.
type Stepper func(context.Context, cluster.ShardID, store.Record) (store.Origin, error)

// loader splits one piece among the shards that its partitions now belong to.
type loader struct {
	*Plan
	take    Stepper
	senders *errgroup.Group
	lanes   map[cluster.ShardID]*lane

	// Records of one partition are mostly adjacent.
	partition string
	current   *lane
}

// load returns what Seen is for the next piece. path is for people.
func (p *Plan) load(ctx context.Context, path string, file io.Reader, want format.Counts, take Stepper) (RowCounts, error) {
	senders, ctx := errgroup.WithContext(ctx)
	l := &loader{Plan: p, take: take, senders: senders, lanes: map[cluster.ShardID]*lane{}}
	err := format.ReadBlocks(file, func(block []byte) error {
		return format.Records(block, func(record *store.Row, encoded []byte) error { return l.add(ctx, record, encoded) })
	})
	var records uint64
	seen := RowCounts{}
	maps.Copy(seen, p.Seen)
	for target, ln := range l.lanes {
		if err == nil {
			err = ln.flush(ctx)
		}
		close(ln.full)
		records, seen[target] = records+ln.seen-seen[target], ln.seen
	}
	if err == nil && records != want.Rows() {
		err = fmt.Errorf("it has %d records, and the manifest says %d", records, want.Rows())
	}
	if err != nil {
		err = retry.Final(fmt.Errorf("%s: %w", path, err))
	}
	return seen, cmp.Or(senders.Wait(), err)
}

func (l *loader) add(ctx context.Context, record *store.Row, encoded []byte) error {
	if string(record.Partition) != l.partition {
		l.partition = string(record.Partition)
		l.current = l.laneTo(ctx, l.Owners.Locate(cluster.HashOf(l.partition)))
	}
	ln := l.current
	if ln.seen++; ln.seen <= ln.skip {
		return nil
	}
	ln.filling.through, ln.filling.records = ln.seen, append(ln.filling.records, encoded...)
	if len(ln.filling.records) < l.BatchSize {
		return nil
	}
	return ln.flush(ctx)
}

func (ln *lane) flush(ctx context.Context) error {
	if len(ln.filling.records) == 0 {
		return nil
	}
	select {
	case ln.full <- ln.filling:
		ln.filling = batch{after: ln.seen, records: make([]byte, 0, min(cap(ln.filling.records), 2*MaxBatch))}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l *loader) laneTo(ctx context.Context, target cluster.ShardID) *lane {
	if ln := l.lanes[target]; ln != nil {
		return ln
	}
	seen, skip := l.Seen[target], l.Skip[target]
	ln := &lane{seen: seen, skip: skip, filling: batch{after: max(seen, skip)}, full: make(chan batch)}
	l.lanes[target] = ln
	l.senders.Go(func() error {
		for b := range ln.full {
			if err := l.send(ctx, target, b); err != nil {
				return err
			}
		}
		return nil
	})
	return ln
}

func (l *loader) send(ctx context.Context, target cluster.ShardID, b batch) error {
	step := store.LoadRows{Backup: cmp.Or(l.Names[target], l.Backup), Source: l.Source, After: b.after, Rows: b.records}
	origin, err := l.take(ctx, target, &step)
	if loaded := origin.Loaded[l.Source]; err == nil && loaded < b.through {
		return retry.Final(fmt.Errorf("shard %d has %d records from the backup's shard %d instead of %d; either it has lost some, or another restore is running", target, loaded, l.Source, b.through))
	}
	return err
}
