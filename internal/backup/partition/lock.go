package partition

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// door is a command's way to one partition's lock, on whichever shard that is. See record.LockStep.
type door struct {
	*control.Cluster
	http *http.Client
	name []byte
}

func doorOf(c *control.Cluster, partition string) door {
	return door{c, c.Network.HTTPClient(), []byte(partition)}
}

func (d *door) shard() cluster.ShardID { return d.Owners().Locate(cluster.HashOfBytes(d.name)) }

// look makes one attempt to get the locks of the shard that has the partition.
func (d *door) look(ctx context.Context) (cluster.ShardID, *record.Locks, error) {
	var answer protocol.RestoreAnswer
	shard := d.shard()
	err := d.Post(ctx, d.http, shard, nil, &answer)
	if err == nil && answer.Locks == nil {
		err = control.ErrNoLocks
	} else if err == nil && (cluster.Owners{Founders: d.Settings.Shards, Moved: answer.Locks.Ranges}).Locate(cluster.HashOfBytes(d.name)) != shard {
		err = errors.New("it does not have the partition")
	}
	return shard, answer.Locks, control.OnShard(shard, err)
}

func (d *door) encode(step *record.LockStep, size int) []byte {
	step.Partition = d.name
	return record.EncodeStepIn(make([]byte, size+len(d.name)+protocol.MaxSwitch), step, time.Now())
}

// postTo makes one attempt.
func (d *door) postTo(ctx context.Context, shard cluster.ShardID, step []byte) error {
	return control.OnShard(shard, d.Post(ctx, d.http, shard, step, new(protocol.RestoreAnswer)))
}

func (d *door) send(ctx context.Context, step []byte) error {
	return d.Persist(ctx, func() error { return d.postTo(ctx, d.shard(), step) })
}

// giveUp ends the partition's lock unless check objects to it. It returns the lock that it has asked to end, or nil if there was none.
func (d *door) giveUp(ctx context.Context, check func(record.Lock) error) (ended *record.Lock, _ error) {
	// A request for the lock may still be on its way.
	err := d.Persist(ctx, func() error {
		shard, locks, err := d.look(ctx)
		if err != nil {
			return err
		}
		return d.postTo(ctx, shard, d.encode(&record.LockStep{Act: record.CallOff, Seen: locks.Version}, 0))
	})
	if err != nil {
		return nil, err
	}
	err = d.Persist(ctx, func() error {
		shard, locks, err := d.look(ctx)
		if err != nil {
			return err
		}
		lock, closed := locks.Of(d.name)
		if !closed {
			// An attempt whose answer was lost may have ended it, but so may another command.
			ended = nil
			return nil
		} else if ended != nil && lock.Owner != ended.Owner {
			return retry.Final(record.ErrOvertaken)
		} else if err := check(lock); err != nil {
			return retry.Final(err)
		}
		ended = &lock
		return d.postTo(ctx, shard, d.encode(&record.LockStep{Act: record.GiveUpLock, Lock: lock}, 0))
	})
	return ended, err
}

// Reopen ends a partition's restore without finishing it, and returns the lock that it had, or nil if it is open.
// One that has lost keys to the restore is opened only if mayEmpty is set.
func Reopen(ctx context.Context, c *control.Cluster, partition string, mayEmpty bool) (*record.Lock, error) {
	d := doorOf(c, partition)
	defer d.http.CloseIdleConnections()
	return d.giveUp(ctx, func(lock record.Lock) error {
		if lock.Content == record.Torn && !mayEmpty {
			return fmt.Errorf("a restore may have deleted keys of %q; run that restore again, or use --empty to open the partition with no keys at all", partition)
		}
		return nil
	})
}

// ClosedPartitions lists those that have a lock.
func ClosedPartitions(ctx context.Context, c *control.Cluster) ([]record.Closed, error) {
	byShard := make([][]record.Closed, c.Shards)
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var answer protocol.RestoreAnswer
		if err := c.Post(ctx, client, shard, nil, &answer); err != nil {
			return err
		} else if answer.Locks == nil {
			return control.ErrNoLocks
		}
		byShard[shard] = answer.Locks.Closed
		return nil
	})
	return slices.Concat(byShard...), err
}
