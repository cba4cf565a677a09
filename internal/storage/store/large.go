package store

import (
	"bytes"
	"sync/atomic"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// isLarge reports whether a value of this length belongs in a pack, given its stored key.
func isLarge(key []byte, length int) bool { return isLargeValue(rows.Space(key[0]), length) }

func isLargeValue(space rows.Space, length int) bool {
	return length >= packs.Least && space == rows.Data
}

// largeCounts are a node's figures on large values.
type largeCounts struct {
	applied, flushed atomic.Uint64
	collectors       *packs.Shared
}

// LargeValues returns how many large values the node's shards have applied, and how many
// they have written to their databases. The others were replaced before their flush.
func (e *engineEnv) LargeValues() (applied, flushed uint64) {
	return e.large.applied.Load(), e.large.flushed.Load()
}

// put applies a change to a row.
func (s *Shard) put(k *rows.Key, v *wire.Value) {
	if isLargeValue(k.Space, len(v.Bytes)) {
		s.env.countLargeValue()
	}
	s.rows.Put(k, v)
}

// startPacks prepares an open database for large values, and starts their collection.
func (d *database) startPacks(kept packs.Kept) (err error) {
	if d.writer.packs, err = packs.NewWriter(d.disk, d.latest); err != nil {
		return err
	}
	d.collector = packs.NewCollector(d.disk, d.latest, kept)
	if err := d.whenItFits(d.beginUpgrade); err != nil {
		return err
	}
	collect := func() error { return d.whenItFits(func() error { return d.collector.Run(d.ctx) }) }
	for _, work := range []func() error{collect, d.finishUpgrade, d.keepPruning} {
		d.users.Go(func() {
			if err := work(); err != nil {
				d.fail(err)
			}
		})
	}
	return nil
}

// write makes one atomic change: what build writes, and the large values that it adds to the writer. Only a task may call it.
func (d *database) write(job *background.Job, drafts []packs.Draft, build func(*disk.Batch) error) error {
	var (
		count int
		size  int64
	)
	before := d.writer
	err := d.disk.WriteAs(job, func(b *disk.Batch) (err error) {
		if err = build(b); err == nil {
			count, size, err = d.writer.packs.Write(b, drafts)
		}
		return err
	})
	if err != nil {
		d.writer = before
		return err
	}
	d.writer.packs.Stored()
	d.shard.env.large.flushed.Add(uint64(count))
	d.collector.Changed(size)
	return nil
}

// readRow passes use the value of a stored row, whose bytes are valid until use
// returns. Unless content is set, a large value is partial: it has no bytes.
//
// So is one that has been collected since the row was read. A later flush has
// then changed the key, and memory has that change for any parked call.
func readRow(db *disk.DB, key, stored []byte, content bool, use func(v wire.Value, partial bool)) error {
	if !packs.IsPointer(stored) {
		var v wire.Value
		if err := decodeValue(stored, &v); err != nil {
			return err
		}
		partial := !content && isLarge(key, len(v.Bytes))
		if partial {
			v.Bytes = nil
		}
		use(v, partial)
		return nil
	}
	var p packs.Pointer
	if err := p.Decode(stored); err != nil {
		return err
	}
	with := func(value []byte) {
		use(wire.Value{Kind: wire.Bytes, Version: p.Version, Bytes: value, Deadline: p.Deadline}, value == nil)
	}
	if !content {
		with(nil)
		return nil
	}
	return packs.Read(db, key, &p, with)
}

// readRow is the function of that name, for a row of this database.
func (d *database) readRow(key, stored []byte, content bool, use func(v wire.Value, partial bool)) error {
	return readRow(d.disk, key, stored, content, use)
}

// scanContent is Scan on a database that does not change, with each large value
// in its row. What it visits does not depend on where a replica keeps its values.
func scanContent(db *disk.DB, r *disk.Reader, start, end []byte, visit func(key, stored []byte) (more bool, err error)) error {
	var whole []byte
	return r.Scan(start, end, func(key, stored []byte) (bool, error) {
		if bytes.Equal(key, upgradeKey) {
			return true, nil
		}
		if rows.Space(key[0]) != rows.Data || !packs.IsPointer(stored) {
			return visit(key, stored)
		}
		if err := readRow(db, key, stored, true, func(v wire.Value, _ bool) { whole = v.Append(whole[:0]) }); err != nil {
			return false, err
		}
		return visit(key, whole)
	})
}

// countLargeValue notes that a shard has applied one.
func (e *engineEnv) countLargeValue() { e.large.applied.Add(1) }
