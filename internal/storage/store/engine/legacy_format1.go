package engine

import (
	"bytes"
	"slices"
	"syscall"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// A database of format 1 has its large values in its rows. Such rows are read
// as they are, so it serves at once, and the values move to packs in the background.

// UpgradeKey exists until they have all moved. Its value is the first row that may still hold one.
var UpgradeKey = []byte{'q'}

// UpgradeStep is how many bytes of rows are read at a time. Flushes wait for a step.
const UpgradeStep = 8 << 20

// beginUpgrade gives a database the current format, if it has the first. After a crash it may be repeated.
func (d *Database) beginUpgrade() error {
	fs := d.shard.env.FS
	if names, err := fs.List(d.Dir); err != nil || !slices.Contains(names, FirstFormatFile) {
		return err
	}
	if err := d.Disk.Write(func(b *disk.Batch) error { return b.Set(UpgradeKey, []byte{byte(rows.Data)}) }); err != nil {
		return err
	}
	if err := fs.Rename(fs.PathJoin(d.Dir, FirstFormatFile), fs.PathJoin(d.Dir, formatFile)); err != nil {
		return err
	}
	return durable.SyncDir(fs, d.Dir)
}

// finishUpgrade moves the large values that rows still hold.
func (d *Database) finishUpgrade() error {
	var from []byte
	err := d.Disk.Read(func(r *disk.Reader) error {
		value, err := r.Get(UpgradeKey)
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
func (d *Database) upgradeInSlot(from []byte) ([]byte, error) {
	// A step needs room for a second copy of its values, which users' writes must not lack.
	if d.Disk.Cramped() {
		return from, syscall.ENOSPC
	}
	var (
		next   []byte
		failed error
	)
	step := func() <-chan struct{} {
		done := make(chan struct{})
		// As a task, a step has the rows to itself: no flush can change one that it has read.
		d.Enqueue(func() error {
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
func (d *Database) moveToPacks(from []byte) (next []byte, err error) {
	if err := d.Disk.WaitForRoom(d.ctx, d.heldUp.Raise); err != nil {
		return nil, err
	}
	var (
		keys   [][]byte
		values []wire.Value
		read   int
	)
	err = d.Disk.Read(func(r *disk.Reader) error {
		return r.Scan(from, []byte{byte(rows.Data) + 1}, func(key, stored []byte) (bool, error) {
			if read >= UpgradeStep {
				next = bytes.Clone(key)
				return false, nil
			}
			if read += len(key) + len(stored); len(stored) < packs.Least {
				return true, nil
			}
			var v wire.Value
			if err := record.DecodeValue(bytes.Clone(stored), &v); err != nil || !isLarge(key, len(v.Bytes)) {
				return true, err
			}
			keys, values = append(keys, bytes.Clone(key)), append(values, v)
			return true, nil
		})
	})
	if err != nil || len(keys) == 0 && next != nil {
		return next, err
	}
	return next, d.write(d.shard.env.Classes.upgrade.NewJob(d.ctx), nil, func(b *disk.Batch) error {
		for i, v := range values {
			pointer := d.writer.packs.Add(keys[i], v.Version, len(v.Bytes), func(*[]byte) []byte { return v.Bytes })
			if err := b.Set(keys[i], pointer.Append(nil)); err != nil {
				return err
			}
		}
		if next == nil {
			return b.Delete(UpgradeKey)
		}
		return b.Set(UpgradeKey, next)
	})
}
