package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/ship"
)

// ErrGone ends a wait for a database that will do no more work.
var ErrGone = errors.New("the shard's database was closed, replaced or found damaged")

// sendingMemory is what sending a checkpoint takes: a buffer, and the blocks of the file that is being verified.
const sendingMemory = 2 << 20

// AwaitSending reserves the memory for making and sending one checkpoint. So it bounds how many are sent at once.
func (s *Tenant) AwaitSending(ctx context.Context) (*ledger.Lease, error) {
	lease := s.env.Ledger.Copies.Lease()
	return &lease, lease.Await(ctx, sendingMemory)
}

// Checkpoint is a copy of a shard that can be sent. It keeps its files on the disk until Discard.
type Checkpoint struct {
	// Size is that of its files. The database's own may be far less a moment later.
	Size int64
	// Level is at least that of its last entry.
	Level release.Level

	env     *Env
	sender  *ship.Sender
	discard func() error
}

// Checkpoint makes a copy with at least all that was applied when it was called. If the flush of that finds no space, a
// copy up to least will do, unless that is zero. The log keeps the rest.
// It may be called from any goroutine but the owner, whose next Poll it waits for.
func (s *Tenant) Checkpoint(ctx context.Context, least cluster.Seq) (*Checkpoint, error) {
	d := s.Database()
	flushed, err := d.awaitFlushOr(ctx, least)
	if err != nil {
		return nil, err
	}
	// Erase must remove nothing meanwhile.
	if !d.Enter() {
		return nil, ErrGone
	}
	defer d.Leave()
	c := &Checkpoint{env: s.env}
	if flushed && !s.env.Disk.Full() {
		err = c.link(d)
	} else {
		// Each small file would use a piece of the reserve up, which deletes need.
		err = c.image(d)
	}
	if err == nil {
		err = c.readLevel(d)
	}
	if err != nil {
		d.failCopy(err)
		return nil, err
	}
	return c, nil
}

func (d *Database) awaitFlushOr(ctx context.Context, least cluster.Seq) (flushed bool, _ error) {
	enough := func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return least > 0 && d.durable.Seq >= least
	}
	for done := d.askForFlush(); d.shard.NoSpace() == nil || !enough(); {
		select {
		case <-done:
			return true, nil
		case <-time.After(writeAgainAfter):
		case <-d.ctx.Done():
			return false, ErrGone
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, nil
}

// link makes the copy in a folder of its own, which takes no memory.
func (c *Checkpoint) link(d *Database) error {
	e := c.env
	dir := e.scratchDir(d.shard.dir, ForSending)
	if err := d.Disk.Checkpoint(dir); err != nil {
		return err
	}
	names, err := e.FS.List(dir)
	c.Size, c.sender = e.SizeOf(dir), ship.NewSender(e.FS, dir, names, d.verifyForCopy)
	c.discard = func() error { return e.FS.RemoveAll(dir) }
	return err
}

func (c *Checkpoint) image(d *Database) error {
	image, err := d.Disk.Image()
	if err != nil {
		return err
	}
	lease := c.env.Ledger.Copies.Lease()
	lease.Set(int(image.Memory))
	c.Size, c.sender = image.Size, ship.NewSender(image, d.Dir, image.Names, d.verifyForCopy)
	c.discard = func() error {
		defer lease.Release()
		return image.Discard()
	}
	return nil
}

func (c *Checkpoint) readLevel(d *Database) error {
	err := d.Disk.Read(func(r *disk.Reader) error {
		m, err := metaIn(r)
		c.Level = m.Level
		return err
	})
	if err != nil {
		return errors.Join(err, c.Discard())
	}
	return nil
}

// verifyForCopy keeps damage from spreading to the replica that gets the copy.
func (d *Database) verifyForCopy(path string) error {
	if !d.Enter() {
		return ErrGone
	}
	defer d.Leave()
	err := d.shard.env.Disk.Verify(path)
	if err != nil {
		d.failCopy(err)
	}
	return err
}

// Send writes the copy's stream to w, but for its first from bytes, which an earlier call has written.
// If a file is corrupt it fails, and the shard is damaged.
func (c *Checkpoint) Send(ctx context.Context, w io.Writer, from int64) error {
	return c.sender.Send(ctx, io.MultiWriter(w, c.env.Classes.sending.NewJob(ctx)), from)
}

// Discard deletes the copy.
func (c *Checkpoint) Discard() error { return c.discard() }

// MakeWay deletes the tables of a damaged database, for a snapshot that has no room beside them, and reports whether
// it had any. One that only failed to be read may be sound at the next start, so it stays unless evenUnread is set.
// Any goroutine may call it, but not during Install or Erase.
func (s *Tenant) MakeWay(evenUnread bool) (freed bool, _ error) {
	e, d := s.env, s.Database()
	if !d.damaged.Load() {
		return false, nil
	}
	if err := d.shut(); err != nil {
		return false, err
	}
	names, err := e.FS.List(d.Dir)
	if err != nil || !evenUnread && !slices.Contains(names, DamagedFile) || !slices.ContainsFunc(names, IsTable) {
		return false, err
	}
	// Without its tables and this file, a start could take the folder for a new database.
	if !slices.Contains(names, DamagedFile) {
		if err := e.markDamaged(d.Dir, errors.New("its tables have made way for a snapshot")); err != nil {
			return false, err
		}
	}
	for _, name := range names {
		if IsTable(name) {
			err = errors.Join(err, e.FS.Remove(e.FS.PathJoin(d.Dir, name)))
		}
	}
	return true, err
}

// TablesSize is about what MakeWay would free. It waits for the disk.
func (s *Tenant) TablesSize() int64 { return s.env.SizeOf(s.Database().Dir) }

// Snapshot is a complete copy of a shard, staged on disk.
type Snapshot struct {
	// Position is the last entry in it.
	Position cluster.Position

	env   *Env
	shard cluster.ShardID
	dir   string
}

// Discard deletes a snapshot that was not installed.
func (s *Snapshot) Discard() error { return s.env.FS.RemoveAll(s.dir) }

// ReceiveSnapshot stages and syncs what a Checkpoint has sent, in the folder of the shard that is to install it.
func (e *Env) ReceiveSnapshot(ctx context.Context, shardDir string, r io.Reader) (*Snapshot, error) {
	// It must not wait for memory: its sender holds some, and two nodes may be sending to each other.
	lease := e.Ledger.Copies.Lease()
	lease.Set(ship.BufferSize)
	defer lease.Release()
	s := &Snapshot{env: e, dir: e.scratchDir(shardDir, ForReceiving)}
	if err := s.receive(ctx, r); err != nil {
		return nil, errors.Join(fmt.Errorf("receive a snapshot: %w", err), s.Discard())
	}
	return s, nil
}

func (s *Snapshot) receive(ctx context.Context, r io.Reader) error {
	e := s.env
	if err := durable.MakeDir(e.FS, s.dir); err != nil {
		return err
	}
	if err := ship.Receive(ctx, e.FS, s.dir, io.TeeReader(r, e.Classes.receiving.NewJob(ctx))); err != nil {
		return err
	}
	if err := e.markComplete(s.dir); err != nil {
		return err
	}
	return e.inspect(s.dir, func(_ *disk.DB, m record.Meta) error {
		s.shard, s.Position = m.Shard, m.Position
		if m.Level == release.Level0 {
			return nil
		}
		return e.markTagged(s.dir)
	})
}

// inspect opens a copy of a database for reading.
func (e *Env) inspect(dir string, use func(*disk.DB, record.Meta) error) error {
	db, err := e.Disk.Open(dir, disk.Inspect, func(error) {})
	if err != nil {
		return err
	}
	m, err := readMeta(db)
	if err == nil {
		err = use(db, m)
	}
	return errors.Join(err, db.Close())
}
