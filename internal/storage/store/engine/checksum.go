package engine

import (
	"context"
	"errors"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

// checksumMemory has room for a block of every layer, and for the greatest value in its block, in its row and in the sum.
const checksumMemory = 4 * wire.MaxValue

// Checksum is the digest of the rows, IDs, meta and feed at an entry. Equal states give equal digests, however they were flushed.
type Checksum struct {
	At  cluster.Position
	Sum wire.Digest
	// Err says why there is no digest.
	Err error
}

// Checksum returns the last checksum that has ended, or the zero value. A checksum
// entry stops the work for the one before it. It may be called from any goroutine.
func (s *Tenant) Checksum() Checksum {
	d := s.Database()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.checksum
}

// EnqueueChecksum has the state at a position summed, whose flush must be the last that was queued.
func (d *Database) EnqueueChecksum(at cluster.Position) {
	d.Enqueue(func() error { d.startChecksum(at); return nil })
}

// startChecksum is the task that follows the flush of a checksum entry. It reads
// a checkpoint, which no later flush changes and no cache stands in front of.
func (d *Database) startChecksum(at cluster.Position) {
	e := d.shard.env
	dir := e.scratchDir(d.shard.dir, ForChecksum)
	ctx, cancel := context.WithCancel(d.ctx)
	d.mu.Lock()
	if d.stopChecksum != nil {
		d.stopChecksum()
	}
	d.stopChecksum = cancel
	d.mu.Unlock()
	err := d.backing.checkpoint(dir)
	// The running task keeps the count above zero, so shut is still waiting.
	d.users.Add(1)
	d.backing.start(Upkeep, func() {
		defer d.Leave()
		defer cancel()
		c := Checksum{At: at, Err: err}
		if c.Err == nil {
			c.Err = e.checksums.Take(ctx, func() error {
				return d.readCheckpoint(dir, at, func(content scanner, m record.Meta) (err error) {
					c.Sum, err = d.digest(ctx, content, &m)
					return err
				})
			})
		}
		if err := errors.Join(c.Err, d.backing.discard(dir)); err != nil {
			d.failCopy(err)
		}
		d.mu.Lock()
		if ctx.Err() == nil {
			d.checksum = c
		}
		d.mu.Unlock()
		d.shard.Wake()
	})
}

func (d *Database) digest(ctx context.Context, content scanner, m *record.Meta) (wire.Digest, error) {
	lease := d.shard.env.Ledger.Checksums.Lease()
	if err := lease.Await(ctx, checksumMemory); err != nil {
		return wire.Digest{}, err
	}
	defer lease.Release()
	var (
		sum  txn.Sum
		item []byte
	)
	content = content.paced(d.backing.checksumPace(ctx))
	err := content([]byte{0}, record.ContentEnd, func(key, value []byte) (bool, error) {
		if space := rows.Space(key[0]); space != record.SpaceStray && space != record.SpaceTimely {
			item = append(wire.AppendBytes(item[:0], key), value...)
			sum.Add(item)
			return true, nil
		}
		return record.EachExpiringID(key, value, m.Horizon.Edge, func(id *ids.Record) (bool, error) {
			item = id.Append(append(item[:0], 0))
			sum.Add(item)
			return true, nil
		})
	})
	if err == nil && m.Feed.Used() {
		err = feed.Digest(content, m.Feed.Floors.Records, sum.Add)
	}
	return sum.Digest(), err
}
