package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
)

// Database is a shard's Pebble instance with the background work on it. It is
// safe for concurrent use. Work enters and leaves; shut waits for it.
type Database struct {
	shard  *Tenant
	number int
	Dir    string
	// Disk is nil if the database was damaged when it was opened.
	Disk    *disk.DB
	backing backing
	damaged atomic.Bool
	// idle says that a damaged database's work has ended, so nothing reads the tables.
	idle atomic.Bool

	// ctx ends when the database is shut or the disk has failed.
	ctx    context.Context
	cancel context.CancelFunc
	users  sync.WaitGroup
	shut   func() error

	// queued says that flushInOrder is running, and asked that it owes another flush.
	queued, asked atomic.Bool

	// heldUp is raised again and again while a task waits for space or for a merge.
	heldUp wake.Flag
	// stuck says that the running flush has found no space for stuckAfter.
	stuck atomic.Bool

	// writer and pruning are used only by tasks.
	writer    flushWriter
	pruning   pruning
	pruneDue  wake.Flag
	latest    *packs.Latest
	Collector *packs.Collector

	Tail *feed.Tail
	// storedFeed is the state of the feed on disk, once it has been used. feedChanged follows each flush.
	storedFeed  atomic.Pointer[feed.State]
	feedChanged wake.Flag

	mu      sync.Mutex
	closing bool
	// tasks run one at a time, in order. The first is running.
	tasks   []func() error
	flushed FlushCount
	durable cluster.Position
	// flushWaiters ask the owner to flush, and are closed when that is done.
	flushWaiters []chan struct{}
	// checksum is the last that has ended, and stopChecksum stops the one under way.
	checksum     Checksum
	stopChecksum context.CancelFunc
}

func (s *Tenant) newDatabase() *Database {
	d := &Database{shard: s, Tail: feed.NewTail(s.env.Pool), feedChanged: wake.New(), heldUp: wake.New(), latest: packs.NewLatest(s.env.Large.Collectors)}
	d.pruning.owed, d.pruneDue = true, wake.New()
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.shut = sync.OnceValue(d.close)
	return d
}

func (s *Tenant) openDatabase(number int) (*Database, record.Meta, error) {
	d := s.newDatabase()
	d.backing, d.number, d.Dir = onDisk{d}, number, s.env.databaseDir(s.dir, number)
	d.users.Add(1)
	m, err := d.open()
	d.Leave()
	if err == nil && m.Position.Seq > 0 && m.Shard != s.ID {
		err = fmt.Errorf("%s holds shard %d, not shard %d", d.Dir, m.Shard, s.ID)
	}
	switch {
	case disk.IsCorrupt(err):
		d.Damage(err)
		m = record.Meta{}
	case err != nil:
		return nil, record.Meta{}, errors.Join(err, d.shut())
	}
	return d, m, nil
}

func (d *Database) open() (record.Meta, error) {
	e := d.shard.env
	mode, err := e.examine(d.Dir)
	if err != nil {
		return record.Meta{}, err
	}
	if d.Disk, err = e.Disk.Open(d.Dir, mode, d.Fail); err != nil {
		return record.Meta{}, err
	}
	if mode == disk.Create {
		if err := e.markComplete(d.Dir); err != nil {
			return record.Meta{}, err
		}
	}
	m, err := readMeta(d.Disk)
	if err != nil {
		return record.Meta{}, err
	}
	if err := d.startPacks(m.Feed.KeptValues()); err != nil {
		return record.Meta{}, err
	}
	d.feedStored(m.Feed)
	return m, nil
}

// Context ends when the database is shut or the disk has failed.
func (d *Database) Context() context.Context { return d.ctx }

// IsIdle reports whether the work of a damaged database has ended, so that nothing reads the shard's tables.
func (d *Database) IsIdle() bool { return d.idle.Load() }

// Ledger has the memory of the node's calls.
func (d *Database) Ledger() *ledger.Ledger { return d.shard.env.Ledger }

// Start runs a job in the background, which must have entered.
func (d *Database) Start(kind Work, job func()) { d.backing.start(kind, job) }

// Read lends use a reader of the stored pairs. It waits for the disk.
func (d *Database) Read(use func(Reader) error) error { return d.backing.read(use) }

// Enter reports whether the database can still be used. If so, leave must follow.
func (d *Database) Enter() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.closing {
		d.users.Add(1)
	}
	return !d.closing
}

// Leave ends the use that Enter has begun.
func (d *Database) Leave() { d.users.Done() }

func (d *Database) close() error {
	d.mu.Lock()
	d.closing = true
	d.mu.Unlock()
	d.cancel()
	d.users.Wait()
	d.latest.Close()
	if d.Disk == nil {
		return nil
	}
	if err := d.Disk.Close(); err != nil && !d.damaged.Load() {
		return err
	}
	return nil
}

// Fail deals with an error of background work.
func (d *Database) Fail(err error) {
	switch {
	case errors.Is(err, context.Canceled):
	case disk.IsCorrupt(err):
		d.Damage(err)
	default:
		d.cancel()
		d.shard.env.fatal(fmt.Errorf("the database of shard %d: %w", d.shard.ID, err))
	}
}

// Damage marks the database as damaged: at once in memory, and soon on disk.
// It then stays as it is until it is replaced, and does no more work.
func (d *Database) Damage(cause error) {
	// Whoever sees the damage may close the database at once, and must then wait for that file.
	entered := d.Enter()
	if d.damaged.Swap(true) {
		if entered {
			d.Leave()
		}
		return
	}
	d.cancel()
	d.shard.env.logger.Error("the shard's database is damaged", "shard", d.shard.ID, "cause", cause)
	if !entered {
		return
	}
	d.backing.start(Upkeep, func() {
		err := d.backing.markDamaged(cause)
		if err != nil && !disk.IsCorrupt(err) {
			d.Fail(err)
		}
		d.Leave()
		d.shard.Wake()
		// A compaction would meet the corruption again and again. Close reports no error for a damaged database.
		_ = d.shut()
		d.idle.Store(true)
		d.shard.Wake()
	})
}

// Enqueue runs a task after those before it, unless one has failed or the database is shut.
func (d *Database) Enqueue(task func() error) {
	if !d.Enter() {
		return
	}
	d.mu.Lock()
	d.tasks = append(d.tasks, task)
	first := len(d.tasks) == 1
	d.mu.Unlock()
	if first {
		d.backing.start(Tasks, func() { d.runTasks(task) })
	}
}

// tasksWait reports whether any are queued behind the one that is running.
func (d *Database) tasksWait() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.tasks) > 1
}

func (d *Database) runTasks(task func() error) {
	for task != nil {
		if d.ctx.Err() == nil {
			if err := task(); err != nil {
				d.Fail(err)
			}
		}
		d.mu.Lock()
		d.tasks[0], task = nil, nil
		if d.tasks = d.tasks[1:]; len(d.tasks) > 0 {
			task = d.tasks[0]
		}
		d.mu.Unlock()
		d.Leave()
	}
}

// inTurn starts work once it has one of the node's slots, and waits until the work has closed its channel.
// If the tasks are held up it gives the slot back meanwhile, since other databases may be able to go on, and to free the space.
func (d *Database) inTurn(slot *semaphore.Weighted, start func() (done <-chan struct{})) error {
	if err := slot.Acquire(d.ctx, 1); err != nil {
		return err
	}
	release := sync.OnceFunc(func() { slot.Release(1) })
	defer release()
	for done := start(); ; {
		select {
		case <-done:
			return nil
		case <-d.heldUp:
			release()
		case <-d.ctx.Done():
			return d.ctx.Err()
		}
	}
}

// readMeta gives the position of a database that has just been opened, if its files
// agree on one. It returns the zero value for a database that was never flushed.
func readMeta(db *disk.DB) (m record.Meta, err error) {
	if err := db.CheckSequence(); err != nil {
		return m, err
	}
	err = db.Read(func(r *disk.Reader) (err error) {
		m, err = metaIn(r)
		return err
	})
	return m, err
}

func metaIn(r Reader) (m record.Meta, _ error) {
	b, err := r.Get(record.MetaKey)
	if b != nil {
		err = m.Decode(b)
	}
	return m, err
}
