package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/record"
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
	// CutFolders are the names that the folders of kept cuts can have.
	CutFolders = owned.Matching(fmt.Sprintf("cut-%[1]s-%[1]s-%[1]s-%[2]s-%[2]s", owned.Decimal, randomText))

	errDropped = errors.New("the node no longer keeps this cut")
)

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
	db   *Database
	made chan struct{}
	// ctx ends when it is dropped. files is held for reading by all who use the folder.
	ctx    context.Context
	cancel context.CancelCauseFunc
	files  sync.RWMutex
}

// Cuts is a node's kept cuts. It is safe for concurrent use.
type Cuts struct {
	env *Env
	dir string
	// Work counts the scans and the deletions.
	Work sync.WaitGroup

	mu     sync.Mutex
	kept   []*KeptCut
	closed bool
}

// Cuts is nil until KeepCuts.
func (e *Env) Cuts() *Cuts { return e.cuts }

// KeepCuts finds the cuts in the folder that has the shards' folders, and has new ones kept there. No shard may be open.
func (e *Env) KeepCuts(dir string) error {
	names, err := CutFolders.List(e.FS, dir)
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
		c.Work.Add(1)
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
	c.Work.Wait()
}

// EnqueueCut keeps the state at a position, whose flush must be the last that was queued. The Env must have Cuts.
func (s *Tenant) EnqueueCut(name string, at cluster.Position) {
	d := s.Database()
	k := &KeptCut{Name: name, Shard: s.ID, Position: at, Copy: rand.Text(), db: d, made: make(chan struct{})}
	s.env.cuts.add(k)
	// The task never runs in a database that is shut first.
	stop := context.AfterFunc(d.ctx, k.Drop)
	d.Enqueue(func() error {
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

// Dir returns the cut's folder.
func (k *KeptCut) Dir() string {
	return k.cuts.env.FS.PathJoin(k.cuts.dir, fmt.Sprintf(cutFormat, k.Shard, k.Position.Epoch, k.Position.Seq, k.Name, k.Copy))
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
	if err := e.FS.Rename(scratch, k.Dir()); err != nil {
		return errors.Join(err, e.FS.RemoveAll(scratch))
	}
	return durable.SyncDir(e.FS, k.cuts.dir)
}

// Drop ends the cut's scans, and deletes it in the background. One that a crash leaves half deleted fails its next scan.
func (k *KeptCut) Drop() {
	if k.cancel(errDropped); !k.cuts.begin() {
		return
	}
	go func() {
		defer k.cuts.Work.Done()
		k.files.Lock()
		defer k.files.Unlock()
		e := k.cuts.env
		e.discarding.Lock()
		defer e.discarding.Unlock()
		if err := e.FS.RemoveAll(k.Dir()); err != nil {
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
func (k *KeptCut) Scan(ctx context.Context, founders int, from Cursor, visit func(*record.Row, Cursor) bool) (level release.Level, _ error) {
	if err := k.Await(ctx); err != nil {
		return level, err
	}
	if !k.cuts.begin() {
		return level, errDropped
	}
	defer k.cuts.Work.Done()
	k.files.RLock()
	defer k.files.RUnlock()
	if k.ctx.Err() != nil {
		return level, context.Cause(k.ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(k.ctx, func() { cancel(context.Cause(k.ctx)) })()
	job := k.cuts.env.Classes.backups.NewJob(ctx)
	err := k.cuts.env.inspectContent(k.Dir(), func(content scanner, m record.Meta) error {
		if m.Shard != k.Shard || m.Position != k.Position {
			return record.Corrupt("the position of a checkpoint")
		}
		level = m.Level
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
	if k.db != nil && k.db.Enter() {
		defer k.db.Leave()
		k.db.failCopy(err)
	}
}
