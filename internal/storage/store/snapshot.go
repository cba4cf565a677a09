package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/durable"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/ship"
)

var errGone = errors.New("the shard's database was closed, replaced or found damaged")

// sendingMemory is what sending a checkpoint takes: a buffer, and the blocks of the file that is being verified.
const sendingMemory = 2 << 20

// AwaitSending reserves the memory for making and sending one checkpoint. So it bounds how many are sent at once.
func (s *Shard) AwaitSending(ctx context.Context) (*ledger.Lease, error) {
	lease := s.env.ledger.Copies.Lease()
	return &lease, lease.Await(ctx, sendingMemory)
}

// Checkpoint is a copy of a shard that can be sent. It keeps its files on the disk until Discard.
type Checkpoint struct {
	// Size is that of its files. The database's own may be far less a moment later.
	Size int64
	// Level is at least that of its last entry.
	Level release.Level

	env    *Env
	dir    string
	sender *ship.Sender
}

// Checkpoint makes a copy with at least all that was applied when it was called. It
// may be called from any goroutine but the owner, whose next Poll it waits for.
func (s *Shard) Checkpoint(ctx context.Context) (*Checkpoint, error) {
	e, d := s.env, s.db.Load()
	if err := d.awaitFlush(ctx); err != nil {
		return nil, err
	}
	dir := e.scratchDir(s.dir, ForSending)
	names, level, err := d.checkpoint(dir)
	if err != nil {
		return nil, err
	}
	// Damage must not spread to the replica that gets the copy.
	sender := ship.NewSender(e.fs, dir, names, func(path string) error {
		if !d.enter() {
			return errGone
		}
		defer d.leave()
		err := e.disk.Verify(path)
		if err != nil {
			d.failCopy(err)
		}
		return err
	})
	return &Checkpoint{e.sizeOf(dir), level, e, dir, sender}, nil
}

// Send writes the copy's stream to w, but for its first from bytes, which an earlier call has written.
// If a file is corrupt it fails, and the shard is damaged.
func (c *Checkpoint) Send(ctx context.Context, w io.Writer, from int64) error {
	return c.sender.Send(ctx, io.MultiWriter(w, c.env.classes.sending.NewJob(ctx)), from)
}

// Discard deletes the copy.
func (c *Checkpoint) Discard() error { return c.env.fs.RemoveAll(c.dir) }

// checkpoint makes a copy in dir and lists it, before Erase can remove any of it.
func (d *database) checkpoint(dir string) (names []string, level release.Level, err error) {
	if !d.enter() {
		return nil, 0, errGone
	}
	defer d.leave()
	if err = d.disk.Checkpoint(dir); err == nil {
		names, err = d.shard.env.fs.List(dir)
	}
	if err == nil {
		err = d.disk.Read(func(r *disk.Reader) error {
			m, err := metaIn(r)
			level = m.level
			return err
		})
	}
	if err != nil {
		d.failCopy(err)
	}
	return names, level, err
}

// MakeWay deletes the tables of a damaged database, for a snapshot that has no room beside them, and reports whether
// it had any. One that only failed to be read may be sound at the next start, so it stays unless evenUnread is set.
// Any goroutine may call it, but not during Install or Erase.
func (s *Shard) MakeWay(evenUnread bool) (freed bool, _ error) {
	e, d := s.env, s.db.Load()
	if !d.damaged.Load() {
		return false, nil
	}
	if err := d.shut(); err != nil {
		return false, err
	}
	names, err := e.fs.List(d.dir)
	if err != nil || !evenUnread && !slices.Contains(names, damagedFile) || !slices.ContainsFunc(names, IsTable) {
		return false, err
	}
	// Without its tables and this mark, a start could take the folder for a new database.
	if err := e.markDamaged(d.dir, errors.New("its tables have made way for a snapshot")); err != nil {
		return false, err
	}
	for _, name := range names {
		if IsTable(name) {
			err = errors.Join(err, e.fs.Remove(e.fs.PathJoin(d.dir, name)))
		}
	}
	return true, err
}

// TablesSize is about what MakeWay would free. It waits for the disk.
func (s *Shard) TablesSize() int64 { return s.env.sizeOf(s.db.Load().dir) }

// Snapshot is a complete copy of a shard, staged on disk.
type Snapshot struct {
	// Position is the last entry in it.
	Position cluster.Position

	env   *Env
	shard cluster.ShardID
	dir   string
}

// Discard deletes a snapshot that was not installed.
func (s *Snapshot) Discard() error { return s.env.fs.RemoveAll(s.dir) }

// ReceiveSnapshot stages and syncs what a Checkpoint has sent, in the folder of the shard that is to install it.
func (e *Env) ReceiveSnapshot(ctx context.Context, shardDir string, r io.Reader) (*Snapshot, error) {
	// It must not wait for memory: its sender holds some, and two nodes may be sending to each other.
	lease := e.ledger.Copies.Lease()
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
	if err := durable.MakeDir(e.fs, s.dir); err != nil {
		return err
	}
	if err := ship.Receive(ctx, e.fs, s.dir, io.TeeReader(r, e.classes.receiving.NewJob(ctx))); err != nil {
		return err
	}
	if err := e.markComplete(s.dir); err != nil {
		return err
	}
	return e.inspect(s.dir, func(_ *disk.DB, m meta) error {
		s.shard, s.Position = m.shard, m.position
		if m.level == release.Level0 {
			return nil
		}
		return e.markTagged(s.dir)
	})
}

// inspect opens a copy of a database for reading.
func (e *Env) inspect(dir string, use func(*disk.DB, meta) error) error {
	db, err := e.disk.Open(dir, disk.Inspect, func(error) {})
	if err != nil {
		return err
	}
	m, err := readMeta(db)
	if err == nil {
		err = use(db, m)
	}
	return errors.Join(err, db.Close())
}
