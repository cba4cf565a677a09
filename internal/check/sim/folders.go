package sim

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	server "example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store/pairs"
)

var errUnavailable = errors.New("the source is unavailable")

// folderState is what the jobs of a replica have done to its folder.
type folderState struct {
	// opened is the database that a job has open.
	opened   *database
	expected bool
	// snapshotJob numbers the copy that is under way or staged, or is zero.
	snapshotJob, snapshotJobs int
	staged                    *checkpoint
	installing                bool
}

// checkpoint is a copy of a database.
type checkpoint struct {
	cluster.Position
	content pairs.Map
}

// folders is the model of the shards' folders, and of their catalog.
type folders struct{ *process }

func (f folders) Configure(s cluster.Settings) { f.stores.SetShards(s.Shards) }

func (f folders) Starved() bool { return slices.ContainsFunc(f.replicas, (*replica).isFull) }

// MaySave holds nothing back, since the model has no large values.
func (folders) MaySave(time.Time, int) bool { return true }

func (f folders) Folders() (ids []cluster.ShardID) {
	for _, s := range slices.Concat(f.node.disk.disowned, f.node.disk.leftOver) {
		ids = append(ids, s.id)
	}
	return ids
}

func (f folders) HasFolder(id cluster.ShardID) bool {
	c := f.node.disk.copyOf(f.shards[id])
	return c != nil && c.hasDatabase || f.placeFor(id).expected || slices.Contains(f.node.disk.leftOver, f.shards[id])
}

func (f folders) Listed(id cluster.ShardID) bool {
	c := f.node.disk.copyOf(f.shards[id])
	return c != nil && c.listed
}

func (f folders) SetListed(id cluster.ShardID, listed bool) error {
	f.useFolder()
	if c := f.node.disk.copyOf(f.shards[id]); c != nil {
		c.listed = listed && c.hasDatabase
	}
	return nil
}

func (p *process) useFolder() {
	if p.open > 0 {
		p.sleep(context.Background(), p.diskDelay(p.open))
	}
}

func (f folders) Expect(id cluster.ShardID, _ cluster.Seq) error {
	f.placeFor(id).expected = true
	return nil
}

func (f folders) Open(id cluster.ShardID, wake func()) (server.Store, error) {
	r, d := f.placeFor(id), &f.node.disk
	if r.opened != nil {
		f.failf("%v opens the database of shard %d twice", f.peer, id)
	}
	db := &database{replica: r}
	r.opened = db
	f.useFolder()
	if db.disowned = db.disowned || slices.Contains(d.disowned, r.shard); db.disowned {
		d.leftOver = append(without(d.leftOver, r.shard), r.shard)
		return db, db.openWith(pairs.Map{}, wake)
	}
	c := d.ensureCopy(r.shard)
	if r.expected && !c.hasDatabase && !c.damaged {
		f.failf("%v expects a database of shard %d that it never had", f.peer, id)
	}
	if db.mustSucceed(db.openWith(c.content, wake)); db.Applied() != c.database {
		f.failf("%v opens shard %d at %v, and had flushed %v", f.peer, id, db.Applied(), c.database)
	}
	if c.damaged && (c.hasDatabase || r.expected) {
		db.Condemn()
	}
	c.hasDatabase, r.expected, r.db, r.applied = true, false, db, c.database
	return db, nil
}

func (d *database) openWith(content pairs.Map, wake func()) (err error) {
	d.medium = &medium{db: d, content: content}
	d.Shard, err = d.stores.OpenOn(d.medium, d.shard.id, wake)
	return err
}

func (f folders) Stage(ctx context.Context, id cluster.ShardID, source cluster.Peer, _ cluster.Seq, _ io.Writer) (server.Snapshot, error) {
	r := f.placeFor(id)
	if r.snapshotJob != 0 {
		f.failf("%v copies a snapshot of shard %d while it has another", f.peer, id)
	}
	r.snapshotJobs++
	r.snapshotJob = r.snapshotJobs
	at, err := r.copySnapshot(ctx, source)
	r.logf("fetched a snapshot at %v from %s (%v)", at.Position, source.Node, err)
	if err != nil {
		r.snapshotJob = 0
		return nil, err
	}
	r.checkStores(r.shard.stateAt(at.Position).level, "a snapshot")
	r.staged = &at
	return snapshot{r, at.Position}, nil
}

func (r *replica) copySnapshot(ctx context.Context, source cluster.Peer) (at checkpoint, err error) {
	if r.sleep(ctx, r.around(r.hop)); ctx.Err() != nil {
		return at, ctx.Err()
	}
	if at, err = r.source(source).checkpoint(r.shard); err == nil && r.shard.stateAt(at.Position).level > r.node.disk.levels.Pinned {
		err = errUnavailable
	} else if err == nil {
		err = r.claimRoom(r.snapshotJob)
	}
	switch r.sleep(ctx, r.around(r.copy)); {
	case ctx.Err() != nil:
		return at, ctx.Err()
	case r.source(source) == nil:
		return at, errUnavailable
	}
	return at, err
}

// checkpoint flushes p's database of s, and copies it. p may be nil.
func (p *process) checkpoint(s *shard) (checkpoint, error) {
	if p == nil {
		return checkpoint{}, errUnavailable
	}
	r := p.replica(s.id)
	if r == nil || !r.hasSoundDatabase() {
		return checkpoint{}, errUnavailable
	}
	r.absorb()
	return checkpoint{r.applied, r.stored.content}, nil
}

type snapshot struct {
	*replica
	at cluster.Position
}

func (s snapshot) At() cluster.Position { return s.at }

func (s snapshot) Replace(server.Store) error {
	if !s.opened.disowned {
		s.checkInstall()
	}
	s.installing = true
	s.sleep(context.Background(), s.diskDelay(3*s.sync))
	db := s.opened
	db.medium = &medium{db: db, content: s.staged.content}
	db.mustSucceed(db.InstallOn(db.medium))
	s.replaceDatabase()
	s.counts[Snapshots]++
	return nil
}

func (r *replica) replaceDatabase() {
	r.logf("installs the snapshot at %v", *r.staged)
	if !r.opened.disowned {
		r.applied, r.stored.database, r.stored.content = r.staged.Position, r.staged.Position, r.staged.content
		r.verdictDue = true
		r.stored.damaged = r.stored.damaged && len(r.stored.lost) > 0
	}
	r.installing, r.snapshotJob, r.staged = false, 0, nil
}

func (s snapshot) Discard() error {
	if s.installing {
		s.failf("%v drops a snapshot of shard %d that is being installed", s.peer, s.shard.id)
	}
	s.snapshotJob, s.staged = 0, nil
	return nil
}
