package replica

import (
	"context"
	"fmt"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// folder is a shard's place on the disk, which outlasts the replica's copies.
// All that changes it is a job. Jobs run one at a time, in order, and never in
// the replica's step: a stalled disk holds up only the jobs that follow.
//
// The replica owns the store from the event that ends a job which opened it,
// until it starts a job that replaces, erases or closes it.
type folder struct {
	set   *Set
	shard cluster.ShardID
	wake  func()

	// lastJob is closed when the newest job has ended. It is for the replica's steps.
	lastJob chan struct{}
	// So is makeWayAt, the earliest time for the next job of makeWayOutside.
	makeWayAt time.Duration

	// The rest is for jobs.

	// db is nil while no database is open.
	db     Store
	staged Snapshot
}

// start queues a job. An error stops the node, and what says what the job does to the shard.
func (f *folder) start(what string, job func() error) {
	before, done := f.lastJob, make(chan struct{})
	f.lastJob = done
	f.set.start(func() {
		defer close(done)
		if before != nil {
			f.set.Scheduler.Receive(context.Background(), before)
		}
		if err := job(); err != nil {
			f.set.Fatal(fmt.Errorf("%s shard %d: %w", what, f.shard, err))
		}
	})
}

// load opens the database that an earlier run left, if there is one.
func (f *folder) load(log ShardLog) error {
	if log.Disowned() {
		if err := f.open(); err != nil {
			return err
		}
		// The start goes on like any other, since a loss of power may have left the copy's entries in the log.
		if err := f.erase(log); err != nil {
			return err
		}
	}
	// floor is the last entry for which the log relies on the database.
	listed, floor := f.set.Stores.Listed(f.shard), log.Floor()
	if history, _ := log.Held(); listed && history.Promised > 0 || floor > 0 {
		if err := f.set.Stores.Expect(f.shard, floor); err != nil {
			return err
		}
	}
	if !listed && !f.set.Stores.HasFolder(f.shard) {
		return nil
	}
	err := f.open()
	if err == nil && f.db.Durable().Seq < floor {
		// A read may have failed for Expect, and not for Open.
		f.db.Condemn()
	}
	return err
}

// open makes the database if need be.
func (f *folder) open() (err error) {
	if f.db, err = f.set.Stores.Open(f.shard, f.wake); err != nil {
		return err
	}
	return f.set.Stores.SetListed(f.shard, true)
}

// erase deletes the open database, which log has durably disowned. The log must
// take that back before the folder gets another, which a start would delete too.
func (f *folder) erase(log ShardLog) error {
	db := f.db
	f.db = nil
	if err := db.Erase(); err != nil {
		return err
	}
	if err := f.set.Stores.SetListed(f.shard, false); err != nil {
		return err
	}
	f.set.Log.Await(log.Disown(false))
	return nil
}

func (f *folder) close() error {
	if f.db == nil {
		return nil
	}
	return f.db.Close()
}
