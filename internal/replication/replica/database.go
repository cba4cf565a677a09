package replica

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// A new copy is only a log until it has something to apply, install or serve.
// Making a database takes a dozen syncs, which a failover would wait for, and
// memory that a stand-in would never use.

// load starts the copy that an earlier run left, and then calls done. After a failure the node stops instead.
func (r *replica) load(done func()) {
	f := &r.folder
	f.start("open", func() error {
		if err := f.load(r.set.Log.Shard(r.shard)); err != nil {
			return err
		}
		db := f.db
		r.inbox.do(func() {
			r.begin(db)
			done()
		})
		return nil
	})
}

// begin starts a copy from what the log holds, and from db unless that is nil.
func (r *replica) begin(db Store) {
	log := r.set.Log.Shard(r.shard)
	log.Notify(r.inbox.wake)
	history, spans := log.Held()
	disk := chain.Disk{History: history, Log: spans, Floor: log.Floor(), Proven: log.Proven()}
	if db != nil {
		disk.Database, disk.Damaged = db.Durable(), db.Damaged()
	}
	if disk.Damaged {
		r.logger.Error("the database is damaged; the replica will be rebuilt")
	}
	log.Absorbed(disk.Database.Seq)
	r.shardCopy = shardCopy{log: log, usesFolder: db != nil, absorbed: disk.Database, damaged: disk.Damaged}
	r.chain = chain.New(r.shard, r.set.Self, disk, host{r}, r.set.Sizes.Chain)
	if o := r.set.Observer; o != nil {
		o.Began(r.shard, r.chain)
	}
	r.attach(db)
	r.expectReplay(spans)
	r.hasCopy.Store(true)
	r.set.open.Add(1)
}

// wantStore has a database made, unless the copy has one or has asked for one.
func (r *replica) wantStore() {
	if r.usesFolder {
		return
	}
	r.usesFolder = true
	f, asker := &r.folder, r.chain
	f.start("open", func() error {
		// An erase that failed has stopped the node, and left its database here.
		if r.set.ctx.Err() != nil {
			return nil
		}
		if err := f.open(); err != nil {
			return err
		}
		db := f.db
		r.finish(asker, func() { r.attach(db) })
		return nil
	})
}

// attach gives the copy its store, and the configuration that has waited for one.
func (r *replica) attach(db Store) {
	r.store = db
	shared, _ := db.(*store.Shard)
	r.shared.Store(shared)
	if r.waiting != nil {
		r.configure(r.waiting)
	}
}

// eraseCopy ends the copy at once, so that another can begin while the database is
// being deleted. The log disowns that first, since it has no epoch table any more.
func (r *replica) eraseCopy() {
	r.hasCopy.Store(false)
	r.shared.Store(nil)
	r.leases.stuck.Store(false)
	r.set.open.Add(-1)
	r.discardSnapshot()
	r.follower.turnedAway = 0
	f, log, usedFolder := &r.folder, r.log, r.usesFolder
	if usedFolder {
		log.Disown(true)
	}
	erased := log.Erase()
	r.lastTicket.Store(uint64(erased))
	r.shardCopy = shardCopy{}
	r.set.start(func() {
		r.set.Log.Await(erased)
		r.inbox.do(func() { r.reportErased(erased) })
	})
	if !usedFolder {
		return
	}
	f.start("erase", func() error {
		db := f.db
		if db == nil {
			return nil
		}
		// The job of an earlier erase may have taken the disowning back since.
		r.set.Log.Await(log.Disown(true))
		err := f.erase(log)
		parked := db.Warmed()
		r.inbox.do(func() { r.refuse(parked, front.WrongNode) })
		return err
	})
}

// reportErased follows the sync of an erase. A copy that has begun since reports for itself.
func (r *replica) reportErased(erased chain.Ticket) {
	r.logger.Info("copy erased")
	if r.chain == nil && chain.Ticket(r.lastTicket.Load()) == erased {
		r.set.Report(cluster.Report{Shard: r.shard, Erased: true})
	}
}

func (r *replica) close() {
	r.noteReplay(false)
	r.discardSnapshot()
	r.folder.start("close", func() error {
		if err := r.folder.close(); err != nil {
			r.logger.Error("close the database", "error", err)
		}
		return nil
	})
}
