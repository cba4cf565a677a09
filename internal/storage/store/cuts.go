package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/durable"
	"example.com/catena/internal/base/owned"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/disk"
)

// A kept cut is a checkpoint that every replica takes at one entry. It lies beside the shards' folders, so it outlasts
// restarts, snapshots and the replica itself. It is no part of the shard's state: a node may lack it, or drop it at any time.

// MaxCuts bounds a shard's checkpoints for backups, each of which keeps old files on the disk.
const MaxCuts = 8

const (
	// cutFormat has the shard, the epoch, the sequence number, the backup's name and the copy's.
	cutFormat = "cut-%d-%d-%d-%s-%s"
	// backupPace is the bytes a second that backups read even on a busy node.
	backupPace = 100 << 20
)

var (
	cutFolders = owned.Matching(fmt.Sprintf("cut-%[1]s-%[1]s-%[1]s-%[2]s-%[2]s", owned.Decimal, randomText))

	errDropped = errors.New("the node no longer keeps this cut")
)

// CutNames are those that a KeepCut can have.
var CutNames = owned.Matching(`[A-Z2-7]{26,64}`)

// KeepCut is the record that has each replica keep its state at the entry's end. It replaces an earlier cut of that name.
type KeepCut struct{ Name string }

func (*KeepCut) kind() recordKind               { return kindKeepCut }
func (k *KeepCut) append(payload []byte) []byte { return append(payload, k.Name...) }
func (k *KeepCut) apply(r *entryReader)         { r.keep = k.Name }

func (k *KeepCut) decode(body *wire.Decoder) {
	if k.Name = string(body.Rest()); !CutNames.Has(k.Name) {
		body.Fail()
	}
}

// KeptCut is one node's copy of a shard's part in a cut.
type KeptCut struct {
	Name     string
	Shard    cluster.ShardID
	Position cluster.Position
	// Copy tells it from all others, for cursors that are not portable.
	Copy string
	// Since is when this run of the node made or found it. Found says which.
	Since time.Time
	Found bool

	cuts *Cuts
	// db is nil if it was found. Otherwise made is open until the checkpoint is there.
	db   *database
	made chan struct{}
	// ctx ends when it is dropped. files is held for reading by all who use the folder.
	ctx    context.Context
	cancel context.CancelCauseFunc
	files  sync.RWMutex
}

// Cuts is a node's kept cuts. It is safe for concurrent use.
type Cuts struct {
	env *engineEnv
	dir string
	// work counts the scans and the deletions.
	work sync.WaitGroup

	mu     sync.Mutex
	kept   []*KeptCut
	closed bool
}

// Cuts is nil until KeepCuts.
func (e *engineEnv) Cuts() *Cuts { return e.cuts }

// KeepCuts finds the cuts in the folder that has the shards' folders, and has new ones kept there. No shard may be open.
func (e *engineEnv) KeepCuts(dir string) error {
	names, err := cutFolders.List(e.fs, dir)
	if err != nil {
		return err
	}
	e.cuts = &Cuts{env: e, dir: dir}
	for _, name := range names {
		k := &KeptCut{Found: true}
		_, err := fmt.Sscanf(strings.ReplaceAll(name, "-", " "), strings.ReplaceAll(cutFormat, "-", " "), &k.Shard, &k.Position.Epoch, &k.Position.Seq, &k.Name, &k.Copy)
		if err == nil {
			e.cuts.add(k)
		}
	}
	return nil
}

// All lists the cuts, with those that are still being made.
func (c *Cuts) All() []*KeptCut {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = slices.DeleteFunc(c.kept, func(k *KeptCut) bool { return k.ctx.Err() != nil })
	return slices.Clone(c.kept)
}

// add makes way for a cut among its shard's.
func (c *Cuts) add(k *KeptCut) {
	k.cuts, k.Since = c, time.Now()
	k.ctx, k.cancel = context.WithCancelCause(context.Background())
	others := slices.DeleteFunc(c.All(), func(o *KeptCut) bool { return o.Shard != k.Shard })
	if i := slices.IndexFunc(others, func(o *KeptCut) bool { return o.Name == k.Name }); i >= 0 && !k.Found {
		others[i].Drop()
	} else if len(others) >= MaxCuts {
		others[0].Drop()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = append(c.kept, k)
}

// begin reports whether work may start. If so, c.work.Done must follow.
func (c *Cuts) begin() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.work.Add(1)
	}
	return !c.closed
}

// close ends the scans, and leaves the cuts on the disk.
func (c *Cuts) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	for _, k := range c.All() {
		k.cancel(errors.New("the node is stopping"))
	}
	c.work.Wait()
}

// keepCut returns at once: the flush and the checkpoint follow in the background, ahead of any later flush.
func (s *Shard) keepCut(name string) {
	if s.env.Cuts() != nil {
		at := s.applied.position
		s.freeze()
		s.enqueueCut(name, at)
	}
}

// enqueueCut keeps the state at a position, whose flush must be the last that was queued. The Env must have Cuts.
func (s *tenant) enqueueCut(name string, at cluster.Position) {
	d := s.database()
	k := &KeptCut{Name: name, Shard: s.id, Position: at, Copy: rand.Text(), db: d, made: make(chan struct{})}
	s.env.cuts.add(k)
	// The task never runs in a database that is shut first.
	stop := context.AfterFunc(d.ctx, k.Drop)
	d.enqueue(func() error {
		defer close(k.made)
		if stop(); k.ctx.Err() != nil {
			return nil
		}
		if err := k.make(); err != nil {
			k.Drop()
			d.failCopy(err)
		}
		return nil
	})
}

func (k *KeptCut) dir() string {
	return k.cuts.env.fs.PathJoin(k.cuts.dir, fmt.Sprintf(cutFormat, k.Shard, k.Position.Epoch, k.Position.Seq, k.Name, k.Copy))
}

// make gives the folder its name only once it is complete.
func (k *KeptCut) make() error {
	k.files.RLock()
	defer k.files.RUnlock()
	if k.ctx.Err() != nil {
		return nil
	}
	e := k.cuts.env
	scratch := e.scratchDir(k.db.shard.dir, ForBackup)
	if err := k.db.backing.checkpoint(scratch); err != nil {
		return err
	}
	if err := e.fs.Rename(scratch, k.dir()); err != nil {
		return errors.Join(err, e.fs.RemoveAll(scratch))
	}
	return durable.SyncDir(e.fs, k.cuts.dir)
}

// Drop ends the cut's scans, and deletes it in the background. One that a crash leaves half deleted fails its next scan.
func (k *KeptCut) Drop() {
	if k.cancel(errDropped); !k.cuts.begin() {
		return
	}
	go func() {
		defer k.cuts.work.Done()
		k.files.Lock()
		defer k.files.Unlock()
		e := k.cuts.env
		e.discarding.Lock()
		defer e.discarding.Unlock()
		if err := e.fs.RemoveAll(k.dir()); err != nil {
			e.logger.Warn("a cut's files stay until the next start", "shard", k.Shard, "error", err)
		}
	}()
}

// Await returns once the cut can be scanned.
func (k *KeptCut) Await(ctx context.Context) error {
	for !k.Found {
		select {
		case <-k.made:
			return context.Cause(k.ctx)
		case <-k.ctx.Done():
			return context.Cause(k.ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(writeAgainAfter):
			if k.db.stuck.Load() {
				return errStuck
			}
		}
	}
	return context.Cause(k.ctx)
}

// Scan visits the keys in order and then the IDs, as background work, until visit returns false.
// visit must not block. A copy that turns out to be damaged is dropped.
// It returns the shard's level at the cut.
func (k *KeptCut) Scan(ctx context.Context, founders int, from Cursor, visit func(*Row, Cursor) bool) (level release.Level, _ error) {
	if err := k.Await(ctx); err != nil {
		return level, err
	}
	if !k.cuts.begin() {
		return level, errDropped
	}
	defer k.cuts.work.Done()
	k.files.RLock()
	defer k.files.RUnlock()
	if k.ctx.Err() != nil {
		return level, context.Cause(k.ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(k.ctx, func() { cancel(context.Cause(k.ctx)) })()
	job := k.cuts.env.classes.backups.NewJob(ctx)
	err := k.cuts.env.inspectContent(k.dir(), func(content scanner, m meta) error {
		if m.shard != k.Shard || m.position != k.Position {
			return corrupt("the position of a checkpoint")
		}
		level = m.level
		return scanRows(&m, content.paced(job.Spend), founders, Selection{}, from, visit)
	})
	if err != nil && ctx.Err() == nil {
		k.fail(err)
	}
	return level, err
}

// fail keeps a copy that may be readable at the next attempt.
func (k *KeptCut) fail(err error) {
	if disk.IsCorrupt(err) {
		k.Drop()
	}
	if k.db != nil && k.db.enter() {
		defer k.db.leave()
		k.db.failCopy(err)
	}
}
