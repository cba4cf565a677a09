package engine

import (
	"context"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/record"
)

// Work is a kind of background work on a database.
type Work int

// The kinds of work. Only one job of Tasks is under way at a time.
const (
	Fetches Work = iota // reads for parked calls
	Tasks               // flushes, and the checkpoints between them
	Upkeep              // a checksum, or the closing of a damaged database
)

// backing keeps a database's pairs, and runs the work on them. All that decides what is stored
// and read stays above it, since the simulator has a backing of its own (see Medium).
type backing interface {
	start(kind Work, job func())
	// hurry comes before the database is shut, which waits for all jobs.
	hurry()
	// FlushSoon has the owner flush, when that suits the other shards.
	flushSoon()
	store(g *Memtable) error
	read(use func(Reader) error) error
	markDamaged(cause error) error

	// checkpoint keeps the present pairs under the name of a folder, until discard.
	checkpoint(dir string) error
	inspect(dir string, use func(content scanner, m record.Meta) error) error
	discard(dir string) error
	// checksumPace returns a function that waits until a checksum may take so many bytes.
	checksumPace(ctx context.Context) func(bytes int) error
	// movePace is the same for what a move reads.
	movePace(ctx context.Context) func(bytes int) error
}

// scanner visits the pairs from start up to end in order, until visit returns false or an error.
type scanner func(start, end []byte, visit func(key, value []byte) (more bool, err error)) error

// paced has spend told the size of each pair, before that is visited.
func (scan scanner) paced(spend func(bytes int) error) scanner {
	return func(start, end []byte, visit func(key, value []byte) (bool, error)) error {
		return scan(start, end, func(key, value []byte) (bool, error) {
			if err := spend(len(key) + len(value)); err != nil {
				return false, err
			}
			return visit(key, value)
		})
	}
}

// Reader is as a disk.Reader.
type Reader interface {
	Get(key []byte) ([]byte, error)
	Scan(start, end []byte, visit func(key, value []byte) (more bool, err error)) error
	ScanReverse(start, end []byte, visit func(key, value []byte) (more bool, err error)) error
	ScanShort(start, end []byte, forget func(), visit func(key, value []byte) (more bool, err error)) error
	Passed() int64
}

// rowWriter is as a disk.RowWriter.
type rowWriter interface {
	Set(key, value []byte) error
	Delete(key []byte) error
}

// batch is as a disk.Batch.
type batch interface {
	writeRows(prefixes [][]byte, write func(rowWriter) error) error
	Set(key, value []byte) error
	DeleteRange(start, end []byte) error
	MayEndFile(key []byte) error
	EndFile() error
	FileRoom() int64
	writeApart(size int64, fill func(set func(key, value []byte) error) error) error
}

// workForOwner runs a job in the background, and then sets done and wakes the shard's owner. An error fails the database instead.
func (d *Database) workForOwner(kind Work, done *atomic.Bool, job func() error) {
	if !d.Enter() {
		return
	}
	d.backing.start(kind, func() {
		defer d.Leave()
		err := d.ctx.Err()
		if err == nil {
			err = job()
		}
		if err != nil {
			d.Fail(err)
			return
		}
		done.Store(true)
		d.shard.Wake()
	})
}

// readCheckpoint passes use the content of a checkpoint that was made at a position.
func (d *Database) readCheckpoint(dir string, at cluster.Position, use func(content scanner, m record.Meta) error) error {
	return d.backing.inspect(dir, func(content scanner, m record.Meta) error {
		if m.Position != at {
			return record.Corrupt("the position of a checkpoint")
		}
		return use(content, m)
	})
}

// onDisk is a node's backing: Pebble, packs and goroutines.
type onDisk struct{ d *Database }

func (o onDisk) start(kind Work, job func()) {
	if kind == Fetches {
		o.d.shard.env.fetchers.submit(job)
	} else {
		go job()
	}
}

func (onDisk) hurry() {}

func (o onDisk) flushSoon() {
	if o.d.asked.Store(true); !o.d.queued.Swap(true) {
		go o.d.flushInOrder()
	}
}

func (o onDisk) store(g *Memtable) error { return o.d.flushWhenItFits(g) }

func (o onDisk) markDamaged(cause error) error { return o.d.shard.env.markDamaged(o.d.Dir, cause) }

func (o onDisk) checkpoint(dir string) error { return o.d.Disk.Checkpoint(dir) }

func (o onDisk) discard(dir string) error { return o.d.shard.env.FS.RemoveAll(dir) }

func (o onDisk) read(use func(Reader) error) error {
	return o.d.Disk.Read(func(r *disk.Reader) error { return use(r) })
}

func (o onDisk) inspect(dir string, use func(scanner, record.Meta) error) error {
	return o.d.shard.env.inspectContent(dir, use)
}

func (e *Env) inspectContent(dir string, use func(scanner, record.Meta) error) error {
	return e.inspect(dir, func(db *disk.DB, m record.Meta) error {
		return use(func(start, end []byte, visit func(key, value []byte) (bool, error)) error {
			return db.Read(func(r *disk.Reader) error { return scanContent(db, r, start, end, visit) })
		}, m)
	})
}

func (o onDisk) checksumPace(ctx context.Context) func(int) error {
	return o.d.shard.env.Classes.Checksums.NewJob(ctx).Spend
}

func (o onDisk) movePace(ctx context.Context) func(int) error {
	return o.d.shard.env.Classes.backups.NewJob(ctx).Spend
}

type diskBatch struct{ *disk.Batch }

func (b diskBatch) writeRows(prefixes [][]byte, write func(rowWriter) error) error {
	return b.WriteRows(prefixes, func(out *disk.RowWriter) error { return write(out) })
}

func (b diskBatch) writeApart(size int64, fill func(set func(key, value []byte) error) error) error {
	return b.WriteApart(size, func(f *disk.ApartFile) error { return fill(f.Set) })
}
