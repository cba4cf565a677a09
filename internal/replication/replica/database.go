package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store"
)

// A new copy is only a log until it has something to apply, install or serve.
// Making a database takes a dozen syncs, which a failover would wait for, and
// memory that a stand-in would never use.

// creation is a database that is being made in the background.
type creation struct {
	done chan struct{}
	// db is nil after a failure, which stops the node.
	db *store.Shard
}

// openExisting returns nil if the copy has never had a database. logged says that
// the log knows the shard, and floor is the last entry for which it relies on the database.
func (r *replica) openExisting(logged bool, floor cluster.Seq) (*store.Shard, error) {
	listed := r.set.catalog.has(r.shard)
	if listed && logged || floor > 0 {
		if err := r.set.Stores.Expect(r.dir, floor); err != nil {
			return nil, err
		}
	}
	if _, err := r.set.FS.Stat(r.dir); !listed && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	db, err := r.openDatabase()
	if err == nil && db.Durable().Seq < floor {
		// A read may have failed for Expect, and not for Open.
		db.Condemn()
	}
	return db, err
}

func (r *replica) openDatabase() (*store.Shard, error) {
	db, err := r.set.Stores.Open(r.dir, r.shard, r.inbox.wake)
	if err != nil {
		return nil, err
	}
	if err := r.set.catalog.set(r.shard, true); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// wantStore starts to make the database unless that has been done, and returns
// a channel that is closed once it is there. A later step attaches it.
func (r *replica) wantStore() <-chan struct{} {
	if r.creation != nil {
		return r.creation.done
	}
	c := &creation{done: make(chan struct{}), db: r.store}
	if r.creation = c; c.db != nil {
		close(c.done)
		return c.done
	}
	go func() {
		defer r.inbox.wake()
		defer close(c.done)
		var err error
		if c.db, err = r.openDatabase(); err != nil {
			r.set.Fatal(fmt.Errorf("open shard %d: %w", r.shard, err))
		}
	}()
	return c.done
}

// hasStore reports whether the copy has a database, and attaches one that has just been made.
func (r *replica) hasStore() bool {
	if r.store == nil && r.creation != nil {
		select {
		case <-r.creation.done:
			r.store = r.creation.db
			r.shared.Store(r.store)
		default:
		}
	}
	return r.store != nil
}

// awaitStore blocks until the copy has a database. It returns false if the node is stopping for the lack of one.
func (r *replica) awaitStore() bool {
	<-r.wantStore()
	return r.hasStore()
}

// settleStore is hasStore after any creation has ended.
func (r *replica) settleStore() bool { return r.store != nil || r.creation != nil && r.awaitStore() }

// eraseStore deletes the database, if there is one.
func (r *replica) eraseStore() error {
	if !r.settleStore() {
		return nil
	}
	r.shared.Store(nil)
	err := r.store.Erase()
	r.refuse(r.store.Warmed(), wrongNode)
	if err != nil {
		return err
	}
	return r.set.catalog.set(r.shard, false)
}
