package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/diskmeter"
)

// Batch is an atomic change. It is a series of files whose ranges do not
// overlap. In a file, points come in rising order, and so do deleted ranges,
// which affect only what earlier batches wrote.
type Batch struct {
	db  *DB
	job *background.Job
	// rowWork and packWork are what the files below Apart, and those from there on, count as.
	rowWork, packWork vfs.DiskWriteCategory
	paths             []string
	file              *sstable.Writer
	// room is the file's FileRoom. Its last deleted range is held back, since MayEndFile may have to divide it.
	room      int64
	lastRange pebble.KeyRange
	// keys and keyBytes count the rows' keys.
	keys, keyBytes int64
}

// Write makes the change that build describes, durably, unless either fails.
func (d *DB) Write(build func(*Batch) error) error {
	return d.WriteAs(d.shared.flushes.NewJob(context.Background()), build)
}

// WriteAs is Write as a part of a job.
func (d *DB) WriteAs(job *background.Job, build func(*Batch) error) error {
	b := &Batch{db: d, job: job, rowWork: diskmeter.Rows, packWork: diskmeter.Packs}
	defer d.gate.poked.Raise()
	return b.commit(build, func() error { return d.db.Ingest(context.Background(), b.paths) })
}

func (b *Batch) commit(build func(*Batch) error, ingest func() error) error {
	err := build(b)
	if err = cmp.Or(err, b.EndFile()); err != nil {
		return errors.Join(err, b.discard())
	}
	if b.keys > 0 {
		b.db.keyLength.Store(b.keyBytes / b.keys)
	}
	if err = b.db.change(ingest); durable.RanOut(err) {
		// The manifest may have a part of the change, so the batch must not be tried again.
		return errors.New("ingest a batch: " + err.Error())
	}
	return err
}

// removeBatches removes the files of batches that were cut short.
func removeBatches(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	for _, name := range names {
		if IsBatch(name) {
			err = cmp.Or(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// EndFile makes what follows go to another file.
func (b *Batch) EndFile() error {
	err := b.writeLastRange()
	if b.file == nil {
		return err
	}
	file := b.file
	b.file = nil
	return cmp.Or(err, file.Close())
}

func (b *Batch) writeLastRange() error {
	r := b.lastRange
	if b.lastRange = (pebble.KeyRange{}); bytes.Compare(r.Start, r.End) >= 0 {
		return nil
	}
	if err := b.needFile(); err != nil {
		return err
	}
	return b.file.DeleteRange(r.Start, r.End)
}

func (b *Batch) needFile() error {
	if b.file != nil {
		return nil
	}
	f, err := b.create(b.rowWork, &b.db.flushedSizes[min(len(b.paths), 1)])
	if err != nil {
		return err
	}
	o := b.db.options.MakeWriterOptions(0, b.db.db.TableFormat())
	// A merge holds the index of indexes of every layer, which has a key for each block of the index.
	const leastKeysInBlock = 16
	least := leastKeysInBlock * int(b.db.keyLength.Load())
	o.BlockSize, o.IndexBlockSize = max(o.BlockSize, least), max(o.IndexBlockSize, least)
	b.file, b.room = sstable.NewWriter(objstorageprovider.NewFileWritable(f), o), b.FileRoom()
	return nil
}

func (b *Batch) nextPath() string {
	return b.db.options.FS.PathJoin(b.db.dir, fmt.Sprint(batchPrefix, b.db.batchFiles.Add(1)))
}

// create adds a file to the batch, as createTable makes it.
func (b *Batch) create(work vfs.DiskWriteCategory, size *atomic.Int64) (vfs.File, error) {
	path := b.nextPath()
	f, err := b.db.createTable(path, work, size, b.job)
	b.paths = append(b.paths, path)
	return f, err
}

// Set writes a key.
func (b *Batch) Set(key, value []byte) error {
	if key[0] < Apart {
		b.keys, b.keyBytes = b.keys+1, b.keyBytes+int64(len(key))
		b.db.gate.wrote(len(value))
		b.db.written.Add(int64(len(key) + len(value)))
	}
	if err := b.needFile(); err != nil {
		return err
	}
	return b.file.Set(key, value)
}

// Delete deletes a key.
func (b *Batch) Delete(key []byte) error {
	if err := b.needFile(); err != nil {
		return err
	}
	return b.file.Delete(key)
}

// DeleteRange deletes the keys from start up to end. It keeps both slices.
func (b *Batch) DeleteRange(start, end []byte) error {
	err := b.writeLastRange()
	b.lastRange = pebble.KeyRange{Start: start, End: end}
	return err
}
