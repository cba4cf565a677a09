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
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// The batches that one piece is split into take about BatchMemory together, each within these bounds.
const (
	BatchMemory = 8 << 20
	MinBatch    = 16 << 10
	MaxBatch    = 1 << 20
)

// stream carries the records of one of the backup's shards to one of the
// cluster's. Their order is that of the file, so a count says where to resume.
type stream struct {
	// seen counts the records so far. The shard has the first skip of them from an earlier run.
	seen, skip uint64
	filling    batch
	full       chan batch
}

// batch has the records of a stream that follow the first after, up to number through.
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
	// Owners stays as it is throughout a restore, since counts say where a stream resumes.
	Owners    cluster.Owners
	BatchSize int
	// Seen counts each stream's rows in the pieces before, and Skip those that its shard had when this run began.
	Seen, Skip RowCounts
}

// RowCounts leaves zeros out.
type RowCounts map[cluster.ShardID]uint64

// Stepper commits a step on a shard, and returns the shard's origin after it.
type Stepper func(context.Context, cluster.ShardID, record.Record) (record.Origin, error)

// loader splits one piece among the shards that its partitions now belong to.
type loader struct {
	*Plan
	take    Stepper
	senders *errgroup.Group
	streams map[cluster.ShardID]*stream

	// Records of one partition are mostly adjacent.
	partition string
	current   *stream
}

// load returns what Seen is for the next piece. path is for people.
func (p *Plan) load(ctx context.Context, path string, file io.Reader, want format.Counts, take Stepper) (RowCounts, error) {
	senders, ctx := errgroup.WithContext(ctx)
	l := &loader{Plan: p, take: take, senders: senders, streams: map[cluster.ShardID]*stream{}}
	err := format.ReadBlocks(file, func(block []byte) error {
		return format.Records(block, func(rec *record.Row, encoded []byte) error { return l.add(ctx, rec, encoded) })
	})
	var records uint64
	seen := RowCounts{}
	maps.Copy(seen, p.Seen)
	for target, st := range l.streams {
		if err == nil {
			err = st.flush(ctx)
		}
		close(st.full)
		records, seen[target] = records+st.seen-seen[target], st.seen
	}
	if err == nil && records != want.Rows() {
		err = fmt.Errorf("it has %d records, and the manifest says %d", records, want.Rows())
	}
	if err != nil {
		err = retry.Final(fmt.Errorf("%s: %w", path, err))
	}
	return seen, cmp.Or(senders.Wait(), err)
}

func (l *loader) add(ctx context.Context, rec *record.Row, encoded []byte) error {
	if string(rec.Partition) != l.partition {
		l.partition = string(rec.Partition)
		l.current = l.streamTo(ctx, l.Owners.Locate(cluster.HashOf(l.partition)))
	}
	st := l.current
	if st.seen++; st.seen <= st.skip {
		return nil
	}
	st.filling.through, st.filling.records = st.seen, append(st.filling.records, encoded...)
	if len(st.filling.records) < l.BatchSize {
		return nil
	}
	return st.flush(ctx)
}

func (st *stream) flush(ctx context.Context) error {
	if len(st.filling.records) == 0 {
		return nil
	}
	select {
	case st.full <- st.filling:
		st.filling = batch{after: st.seen, records: make([]byte, 0, min(cap(st.filling.records), 2*MaxBatch))}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l *loader) streamTo(ctx context.Context, target cluster.ShardID) *stream {
	if st := l.streams[target]; st != nil {
		return st
	}
	seen, skip := l.Seen[target], l.Skip[target]
	st := &stream{seen: seen, skip: skip, filling: batch{after: max(seen, skip)}, full: make(chan batch)}
	l.streams[target] = st
	l.senders.Go(func() error {
		for b := range st.full {
			if err := l.send(ctx, target, b); err != nil {
				return err
			}
		}
		return nil
	})
	return st
}

func (l *loader) send(ctx context.Context, target cluster.ShardID, b batch) error {
	step := record.LoadRows{Backup: cmp.Or(l.Names[target], l.Backup), Source: l.Source, After: b.after, Rows: b.records}
	origin, err := l.take(ctx, target, &step)
	if loaded := origin.Loaded[l.Source]; err == nil && loaded < b.through {
		return retry.Final(fmt.Errorf("shard %d has %d records from the backup's shard %d instead of %d; either it has lost some, or another restore is running", target, loaded, l.Source, b.through))
	}
	return err
}
