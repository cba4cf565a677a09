package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/durable"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/ship"
)

var errGone = errors.New("the shard's database was closed, replaced or found damaged")

// WriteSnapshot writes a copy of the shard to w, with at least all that was
// applied when it was called. It may be called from any goroutine but the
// owner, whose next Poll it waits for. If a file is corrupt it fails, and the shard is damaged.
func (s *Shard) WriteSnapshot(ctx context.Context, w io.Writer) (err error) {
	e, d := s.env, s.db.Load()
	if err := d.awaitFlush(ctx); err != nil {
		return err
	}
	dir := e.scratchDir(s.dir, ForSending)
	names, err := d.checkpoint(dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.fs.RemoveAll(dir)) }()
	// Damage must not spread to the replica that gets the copy.
	return ship.Send(ctx, e.fs, dir, names, io.MultiWriter(w, e.classes.sending.NewJob(ctx)), func(path string) error {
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
}

// checkpoint makes a copy in dir and lists it, before Erase can remove any of it.
func (d *database) checkpoint(dir string) (names []string, err error) {
	if !d.enter() {
		return nil, errGone
	}
	defer d.leave()
	if err = d.disk.Checkpoint(dir); err == nil {
		names, err = d.shard.env.fs.List(dir)
	}
	if err != nil {
		d.failCopy(err)
	}
	return names, err
}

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

// ReceiveSnapshot stages and syncs what WriteSnapshot wrote, in the folder of the shard that is to install it.
func (e *Env) ReceiveSnapshot(ctx context.Context, shardDir string, r io.Reader) (*Snapshot, error) {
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
		return nil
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
