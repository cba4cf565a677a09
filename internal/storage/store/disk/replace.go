package disk

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/diskmeter"
)

// Apart is the first byte from which keys lie in tables that overlap no other.
// Such tables are never merged, and only Replace gives their space back.
const Apart = 'v'

// Table is the bounds of one file's keys, which must not be changed, and its length.
type Table struct {
	First, Last []byte
	Size        int64
}

// Tables returns the tables with keys from start up to end, level by level and
// in order within a level. A Reader that is made later sees all of them.
func (d *DB) Tables(start, end []byte) (tables []Table, _ error) {
	levels, err := d.tables.List(d.db)
	for _, level := range levels {
		for i := range level {
			if first, last := level[i].Smallest.UserKey, level[i].Largest.UserKey; bytes.Compare(first, end) < 0 && bytes.Compare(last, start) >= 0 {
				tables = append(tables, Table{slices.Clip(first), slices.Clip(last), int64(level[i].Size)})
			}
		}
	}
	return tables, err
}

// Replace puts what build writes in place of all keys from start up to end,
// atomically and durably. The files that lie within that range are deleted
// unread.
func (d *DB) Replace(ctx context.Context, start, end []byte, class *background.Class, build func(*Batch) error) error {
	if err := d.shared.slots.replacing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.shared.slots.replacing.Release(1)
	b := &Batch{db: d, rowWork: diskmeter.Collection, packWork: diskmeter.Collection, job: class.NewJob(ctx)}
	return b.commit(build, func() error {
		_, err := d.db.IngestAndExcise(ctx, b.paths, nil, nil, pebble.KeyRange{Start: start, End: end})
		return err
	})
}
