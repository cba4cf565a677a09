package store

import (
	"bytes"
	"slices"
	"syscall"

	"example.com/catena/internal/base/durable"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// A database of format 1 has its large values in its rows. Such rows are read
// as they are, so it serves at once, and the values move to packs in the background.

// upgradeKey exists until they have all moved. Its value is the first row that may still hold one.
var upgradeKey = []byte{'q'}

// upgradeStep is how many bytes of rows are read at a time. Flushes wait for a step.
const upgradeStep = 8 << 20

// beginUpgrade gives a database the current format, if it has the first. After a crash it may be repeated.
func (d *database) beginUpgrade() error {
	fs := d.shard.env.fs
	if names, err := fs.List(d.dir); err != nil || !slices.Contains(names, firstFormatFile) {
		return err
	}
	if err := d.disk.Write(func(b *disk.Batch) error { return b.Set(upgradeKey, []byte{byte(rows.Data)}) }); err != nil {
		return err
	}
	if err := fs.Rename(fs.PathJoin(d.dir, firstFormatFile), fs.PathJoin(d.dir, formatFile)); err != nil {
		return err
	}
	return durable.SyncDir(fs, d.dir)
}

// finishUpgrade moves the large values that rows still hold.
func (d *database) finishUpgrade() error {
	var from []byte
	err := d.disk.Read(func(r *disk.Reader) error {
		value, err := r.Get(upgradeKey)
		from = bytes.Clone(value)
		return err
	})
	for err == nil && from != nil {
		err = d.whenItFits(func() (err error) {
			from, err = d.upgradeInSlot(from)
			return err
		})
	}
	return err
}

// upgradeInSlot takes one step, and returns where the next starts. A node takes one at a time.
func (d *database) upgradeInSlot(from []byte) ([]byte, error) {
	// A step needs room for a second copy of its values, which users' writes must not lack.
	if d.disk.Cramped() {
		return from, syscall.ENOSPC
	}
	var (
		next   []byte
		failed error
	)
	step := func() <-chan struct{} {
		done := make(chan struct{})
		// As a task, a step has the rows to itself: no flush can change one that it has read.
		d.enqueue(func() error {
			defer close(done)
			next, failed = d.moveToPacks(from)
			return nil
		})
		return done
	}
	if err := d.inTurn(d.shard.env.upgradeSlot, step); err != nil {
		return from, err
	}
	if failed != nil {
		return from, failed
	}
	return next, nil
}

// moveToPacks takes one step. It returns where the next starts, or nil after the last.
func (d *database) moveToPacks(from []byte) (next []byte, err error) {
	if err := d.disk.WaitForRoom(d.ctx, d.heldUp.Raise); err != nil {
		return nil, err
	}
	var (
		keys   [][]byte
		values []wire.Value
		read   int
	)
	err = d.disk.Read(func(r *disk.Reader) error {
		return r.Scan(from, []byte{byte(rows.Data) + 1}, func(key, stored []byte) (bool, error) {
			if read >= upgradeStep {
				next = bytes.Clone(key)
				return false, nil
			}
			if read += len(key) + len(stored); len(stored) < packs.Least {
				return true, nil
			}
			var v wire.Value
			if err := decodeValue(bytes.Clone(stored), &v); err != nil || !isLarge(key, len(v.Bytes)) {
				return true, err
			}
			keys, values = append(keys, bytes.Clone(key)), append(values, v)
			return true, nil
		})
	})
	if err != nil || len(keys) == 0 && next != nil {
		return next, err
	}
	return next, d.write(d.shard.env.classes.upgrade.NewJob(d.ctx), nil, func(b *disk.Batch) error {
		for i, v := range values {
			pointer := d.writer.packs.Add(keys[i], v.Version, len(v.Bytes), func(*[]byte) []byte { return v.Bytes })
			if err := b.Set(keys[i], pointer.Append(nil)); err != nil {
				return err
			}
		}
		if next == nil {
			return b.Delete(upgradeKey)
		}
		return b.Set(upgradeKey, next)
	})
}
