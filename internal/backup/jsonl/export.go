package jsonl

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"example.com/catena/internal/backup"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/progress"
	"example.com/catena/internal/storage/store"
)

// Export writes a partition's keys, or all if partition is empty, as they were
// at one instant. It returns how many. status takes lines for people.
func Export(ctx context.Context, c *backup.Cluster, partition string, out, status io.Writer) (int64, error) {
	shards := c.AllShards()
	if partition != "" {
		shards = []cluster.ShardID{cluster.ShardOf(partition, len(shards))}
	}
	cut, err := c.Cut(ctx, shards)
	if err != nil {
		return 0, err
	}
	defer cut.Close()
	if err := cut.CheckWhole(); err != nil {
		return 0, err
	}
	var keys, finished atomic.Int64
	defer progress.Show(status, func() string {
		return fmt.Sprintf("exported %d keys, %d of %d shards", keys.Load(), finished.Load(), len(shards))
	})()
	lines := &lineWriter{out: out}
	for _, part := range cut.Parts {
		err := part.Scan(ctx, store.Selection{KeysOnly: true, Partition: []byte(partition)}, func(block []byte) error {
			count, err := lines.write(block)
			keys.Add(count)
			return err
		})
		if err != nil {
			return 0, fmt.Errorf("the export is incomplete: %w", err)
		}
		finished.Add(1)
	}
	return keys.Load(), lines.finish()
}

// lineWriter keeps the end of its last line back until finish. An export that
// dies so ends in a bad line, and an import at the other end of a pipe refuses it.
type lineWriter struct {
	out     io.Writer
	pending []byte
}

func (w *lineWriter) write(block []byte) (count int64, _ error) {
	err := backup.Records(block, func(r *store.Record, _ []byte) error {
		w.pending = appendLine(w.pending, r)
		count++
		return nil
	})
	if err != nil || count == 0 {
		return 0, err
	}
	_, err = w.out.Write(w.pending[:len(w.pending)-len(lineEnd)])
	w.pending = append(w.pending[:0], lineEnd...)
	return count, err
}

func (w *lineWriter) finish() error {
	_, err := w.out.Write(w.pending)
	return err
}
