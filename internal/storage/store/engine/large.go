package engine

import (
	"bytes"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// isLarge reports whether a value of this length belongs in a pack, given its stored key.
func isLarge(key []byte, length int) bool { return record.IsLargeValue(rows.Space(key[0]), length) }

// largeCounts are a node's figures on large values.
type largeCounts struct {
	applied, flushed atomic.Uint64
	Collectors       *packs.Shared
}

// LargeValues returns how many large values the node's shards have applied, and how many
// they have written to their databases. The others were replaced before their flush.
func (e *Env) LargeValues() (applied, flushed uint64) {
	return e.Large.applied.Load(), e.Large.flushed.Load()
}

// startPacks prepares an open database for large values, and starts their collection.
func (d *Database) startPacks(kept packs.Kept) (err error) {
	if d.writer.packs, err = packs.NewWriter(d.Disk, d.latest); err != nil {
		return err
	}
	d.Collector = packs.NewCollector(d.Disk, d.latest, kept)
	if err := d.whenItFits(d.beginUpgrade); err != nil {
		return err
	}
	collect := func() error { return d.whenItFits(func() error { return d.Collector.Run(d.ctx) }) }
	for _, work := range []func() error{collect, d.finishUpgrade, d.keepPruning} {
		d.users.Go(func() {
			if err := work(); err != nil {
				d.Fail(err)
			}
		})
	}
	return nil
}

// write makes one atomic change: what build writes, and the large values that it adds to the writer. Only a task may call it.
func (d *Database) write(job *background.Job, drafts []packs.Draft, build func(*disk.Batch) error) error {
	var (
		count int
		size  int64
	)
	before := d.writer
	err := d.Disk.WriteAs(job, func(b *disk.Batch) (err error) {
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
	d.shard.env.Large.flushed.Add(uint64(count))
	d.Collector.Changed(size)
	return nil
}

// ReadRow passes use the value of a stored row, whose bytes are valid until use
// returns. Unless content is set, a large value is partial: it has no bytes.
//
// So is one that has been collected since the row was read. A later flush has
// then changed the key, and memory has that change for any parked call.
func ReadRow(db *disk.DB, key, stored []byte, content bool, use func(v wire.Value, partial bool)) error {
	if !packs.IsPointer(stored) {
		var v wire.Value
		if err := record.DecodeValue(stored, &v); err != nil {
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

// ReadRow is the function of that name, for a row of this database.
func (d *Database) ReadRow(key, stored []byte, content bool, use func(v wire.Value, partial bool)) error {
	return ReadRow(d.Disk, key, stored, content, use)
}

// scanContent is Scan on a database that does not change, with each large value
// in its row. What it visits does not depend on where a replica keeps its values.
func scanContent(db *disk.DB, r *disk.Reader, start, end []byte, visit func(key, stored []byte) (more bool, err error)) error {
	var whole []byte
	return r.Scan(start, end, func(key, stored []byte) (bool, error) {
		if bytes.Equal(key, UpgradeKey) {
			return true, nil
		}
		if rows.Space(key[0]) != rows.Data || !packs.IsPointer(stored) {
			return visit(key, stored)
		}
		if err := ReadRow(db, key, stored, true, func(v wire.Value, _ bool) { whole = v.Append(whole[:0]) }); err != nil {
			return false, err
		}
		return visit(key, whole)
	})
}

// CountLargeValue notes that a shard has applied one.
func (e *Env) CountLargeValue() { e.Large.applied.Add(1) }

// MaySave is as packs.Shared.MaySave.
func (e *Env) MaySave(now time.Time, taken int) bool {
	return e.Large.Collectors.MaySave(now, taken)
}
