package load

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A standby's archive can vanish in the middle of a round, and a replay cannot be undone. So no shard begins
// a round until each has staged its own records of it: as values in a partition that the round's end deletes.

// ErrNotStaged says that the shards do not hold all of a round's records.
var ErrNotStaged = retry.Final(errors.New("the standby's shards cannot come to one time without the archive"))

// StagingPrefix starts the names of those partitions. The archived cluster has never heard of the standby's ID.
func StagingPrefix(standby cluster.ID) []byte { return fmt.Appendf(nil, "staged by %s ", standby) }

// StagingPartitions has one for each shard.
func StagingPartitions(standby cluster.ID, shards int) [][]byte {
	names, prefix := make([][]byte, shards), StagingPrefix(standby)
	for n, missing := 0, shards; missing > 0; n++ {
		name := fmt.Sprintf("%s%d", prefix, n)
		if shard := cluster.ShardOf(name, shards); names[shard] == nil {
			names[shard], missing = []byte(name), missing-1
		}
	}
	return names
}

// StagedKey names a part of the run that has a round's records after First and up to Last. An empty run ends the round.
type StagedKey struct {
	From, To    int64
	First, Last uint64
	Part, Parts uint16
	// Edge is that of the round's steps.
	Edge ids.Millis
}

// stage turns the records of the step into one that stores them.
func (b *ReplayBatch) stage(endsRound bool) {
	r := changes.Record{Cause: changes.Internal, Partition: b.Staging}
	put := func(k StagedKey, value []byte) {
		k.From, k.To, k.Last = b.Round.From, b.Round.To, b.Seen
		key, _ := binary.Append(nil, binary.BigEndian, k) // it has a fixed size
		r.Changes = append(r.Changes, changes.Change{Space: changes.Keys, Key: key, Value: wire.Value{Kind: wire.Bytes, Bytes: value}})
	}
	first, parts := b.Seen-uint64(changes.Count(b.Pending.Records)), slices.Collect(slices.Chunk(b.Pending.Records, wire.MaxValue))
	for i, part := range parts {
		put(StagedKey{First: first, Part: uint16(i), Parts: uint16(len(parts))}, part)
	}
	if endsRound {
		put(StagedKey{First: b.Seen, Parts: 1, Edge: b.Pending.Edge}, nil)
	}
	// A pack knows a value by its key and version, so one that is staged again needs another.
	b.Pending.Records = new(changes.Run).Append(nil, wire.Version(1+rand.Uint32N(1<<31)), 0, r.AppendBody(nil))
}

// unstage adds a record that deletes all that is staged.
func (b *ReplayBatch) unstage() {
	r := changes.Record{Cause: changes.Internal, Partition: b.Staging, Changes: []changes.Change{{Space: changes.Keys, Prefix: true}}}
	b.Pending.Records = b.run.Append(b.Pending.Records, 1, 0, r.AppendBody(nil))
}
