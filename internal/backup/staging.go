package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
)

// A standby's archive can vanish in the middle of a round, and a replay cannot be undone. So no shard begins
// a round until each has staged its own records of it: as values in a partition that the round's end deletes.

var errNotStaged = finalErr(errors.New("the standby's shards cannot come to one time without the archive"))

// stagingPrefix starts the names of those partitions. The archived cluster has never heard of the standby's ID.
func stagingPrefix(standby cluster.ID) []byte { return fmt.Appendf(nil, "staged by %s ", standby) }

// stagingPartitions has one for each shard.
func stagingPartitions(standby cluster.ID, shards int) [][]byte {
	names, prefix := make([][]byte, shards), stagingPrefix(standby)
	for n, missing := 0, shards; missing > 0; n++ {
		name := fmt.Sprintf("%s%d", prefix, n)
		if shard := cluster.ShardOf(name, shards); names[shard] == nil {
			names[shard], missing = []byte(name), missing-1
		}
	}
	return names
}

// stagedKey names a part of the run that has a round's records after First and up to Last. An empty run ends the round.
type stagedKey struct {
	From, To    int64
	First, Last uint64
	Part, Parts uint16
	// Edge is that of the round's steps.
	Edge ids.Millis
}

// stage turns the records of the step into one that stores them.
func (b *replayBatch) stage(endsRound bool) {
	r := changes.Record{Cause: changes.Internal, Partition: b.Staging}
	put := func(k stagedKey, value []byte) {
		k.From, k.To, k.Last = b.Round.From, b.Round.To, b.seen
		key, _ := binary.Append(nil, binary.BigEndian, k) // it has a fixed size
		r.Changes = append(r.Changes, changes.Change{Space: changes.Keys, Key: key, Value: wire.Value{Kind: wire.Bytes, Bytes: value}})
	}
	first, parts := b.seen-uint64(changes.Count(b.step.Records)), slices.Collect(slices.Chunk(b.step.Records, wire.MaxValue))
	for i, part := range parts {
		put(stagedKey{First: first, Part: uint16(i), Parts: uint16(len(parts))}, part)
	}
	if endsRound {
		put(stagedKey{First: b.seen, Parts: 1, Edge: b.step.Edge}, nil)
	}
	// A pack knows a value by its key and version, so one that is staged again needs another.
	b.step.Records = new(changes.Run).Append(nil, wire.Version(1+rand.Uint32N(1<<31)), 0, r.AppendBody(nil))
}

// unstage adds a record that deletes all that is staged.
func (b *replayBatch) unstage() {
	r := changes.Record{Cause: changes.Internal, Partition: b.Staging, Changes: []changes.Change{{Space: changes.Keys, Prefix: true}}}
	b.step.Records = b.run.Append(b.step.Records, 1, 0, r.AppendBody(nil))
}

// lead is the point of a shard that has begun the latest round, and furthest that round's end.
func (r *replay) lead() store.ReplayPoint {
	return slices.MaxFunc(r.origins, func(a, b store.Origin) int { return cmp.Compare(a.Replayed.To, b.Replayed.To) }).Replayed.ReplayPoint
}

func (r *replay) furthest() int64 { return r.lead().To }

// settle brings all shards to that time, with what they have staged.
func (r *replay) settle(ctx context.Context) error {
	return r.persist(ctx, func() error {
		if err := r.everywhere(ctx, nil); err != nil {
			return err
		}
		to := r.lead()
		return parallel.Do(ctx, len(r.origins), r.Parallel, func(ctx context.Context, i int) error {
			switch r.origins[i].Replayed.From {
			case 0:
				return errNotStaged
			case to.To:
				return nil
			}
			return r.replayStaged(ctx, cluster.ShardID(i), to)
		})
	})
}

func (r *replay) replayStaged(ctx context.Context, shard cluster.ShardID, lead store.ReplayPoint) error {
	cut, err := r.Cut(ctx, []cluster.ShardID{shard})
	if err != nil {
		return err
	}
	defer cut.Close()
	at, to := r.origins[shard].Replayed, lead.To
	round := store.ReplayPoint{From: at.From, To: to, Entry: bookmark{bookmarkOf(at.ReplayPoint).next, bookmarkOf(lead).seal}.stored()}
	b := &replayBatch{replayJob: r.newJob(shard, round)}
	b.step = b.Step
	var run []byte
	take := func(row *store.Row, _ []byte) error {
		var k stagedKey
		if _, err := binary.Decode(row.Name, binary.BigEndian, &k); err != nil || k.From != at.From || k.To != to || b.End != nil {
			return err
		} else if k.First > b.seen {
			return errNotStaged
		}
		if run = append(run, row.Value.Bytes...); k.Part+1 < k.Parts {
			return nil
		}
		b.seen = k.First
		err := changes.Each(run, func(r *changes.Record) { b.add(r) })
		if run = run[:0]; err != nil {
			return finalErr(err)
		} else if k.First == k.Last {
			b.step.Edge, b.End = k.Edge, &store.ReplayPoint{From: to, To: to, Entry: round.Entry}
		}
		return b.finish(ctx, r.take)
	}
	err = cut.Parts[0].Scan(ctx, store.Selection{KeysOnly: true, Partition: b.Staging}, func(block []byte) error { return Records(block, take) })
	if r.origins[shard].Replayed = b.step.At; err == nil && b.End == nil {
		return errNotStaged
	}
	return err
}

// wantsStaged reports whether a scan is only for what a standby has staged.
func (s *server) wantsStaged(request []byte) bool {
	var wanted scanRequest
	return json.Unmarshal(request, &wanted) == nil && bytes.HasPrefix(wanted.Partition, stagingPrefix(s.Newest().Cluster))
}
