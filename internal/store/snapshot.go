package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"example.com/catena/internal/cluster"
	"example.com/catena/internal/durable"
	"example.com/catena/internal/store/disk"
	"example.com/catena/internal/store/ship"
)

var errGone = errors.New("the shard's database was closed, replaced or found damaged")

// WriteSnapshot writes a copy of the shard to w, with at least all that was
// applied when it was called. It may be called from any goroutine but the
// owner, whose next Poll it waits for.
func (s *Shard) WriteSnapshot(ctx context.Context, w io.Writer) (err error) {
	e, d, flushed := s.env, s.db.Load(), make(chan struct{})
	d.mu.Lock()
	d.flushWaiters = append(d.flushWaiters, flushed)
	d.mu.Unlock()
	s.wake()
	select {
	case <-flushed:
	case <-d.ctx.Done():
		return errGone
	case <-ctx.Done():
		return ctx.Err()
	}
	if !d.enter() {
		return errGone
	}
	dir := e.scratchDir(s.dir)
	err = d.disk.Checkpoint(dir)
	if err != nil {
		d.fail(err)
	}
	d.leave()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.fs.RemoveAll(dir)) }()
	// Erase may remove the files while they are listed. Then the copy must not look whole.
	return ship.Send(ctx, e.fs, dir, w, func() error {
		if d.ctx.Err() != nil {
			return errGone
		}
		return nil
	})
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
	s := &Snapshot{env: e, dir: e.scratchDir(shardDir)}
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
	if err := ship.Receive(ctx, e.fs, s.dir, r); err != nil {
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
