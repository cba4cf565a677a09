package restore

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// lead is the point of a shard that has begun the latest round, and furthest that round's end.
func (r *replay) lead() record.ReplayPoint {
	return slices.MaxFunc(r.origins, func(a, b record.Origin) int { return cmp.Compare(a.Replayed.To, b.Replayed.To) }).Replayed.ReplayPoint
}

func (r *replay) furthest() int64 { return r.lead().To }

// settle brings all shards to that time, with what they have staged.
func (r *replay) settle(ctx context.Context) error {
	return r.Persist(ctx, func() error {
		if err := r.everywhere(ctx, nil); err != nil {
			return err
		}
		to := r.lead()
		return parallel.Do(ctx, len(r.origins), r.Parallel, func(ctx context.Context, i int) error {
			switch r.origins[i].Replayed.From {
			case 0:
				return load.ErrNotStaged
			case to.To:
				return nil
			}
			return r.replayStaged(ctx, cluster.ShardID(i), to)
		})
	})
}

func (r *replay) replayStaged(ctx context.Context, shard cluster.ShardID, lead record.ReplayPoint) error {
	cut, err := r.Cut(ctx, []cluster.ShardID{shard})
	if err != nil {
		return err
	}
	defer cut.Close()
	at, to := r.origins[shard].Replayed, lead.To
	round := record.ReplayPoint{From: at.From, To: to, Entry: bookmark{bookmarkOf(at.ReplayPoint).next, bookmarkOf(lead).seal}.stored()}
	b := &load.ReplayBatch{ReplayJob: r.newJob(shard, round)}
	b.Pending = b.Step
	var run []byte
	take := func(row *record.Row, _ []byte) error {
		var k load.StagedKey
		if _, err := binary.Decode(row.Name, binary.BigEndian, &k); err != nil || k.From != at.From || k.To != to || b.End != nil {
			return err
		} else if k.First > b.Seen {
			return load.ErrNotStaged
		}
		if run = append(run, row.Value.Bytes...); k.Part+1 < k.Parts {
			return nil
		}
		b.Seen = k.First
		err := changes.Each(run, func(r *changes.Record) { b.Add(r) })
		if run = run[:0]; err != nil {
			return retry.Final(err)
		} else if k.First == k.Last {
			b.Pending.Edge, b.End = k.Edge, &record.ReplayPoint{From: to, To: to, Entry: round.Entry}
		}
		return b.Finish(ctx, r.take)
	}
	err = cut.Parts[0].Scan(ctx, engine.Selection{KeysOnly: true, Partition: b.Staging}, func(block []byte) error { return format.Records(block, take) })
	if r.origins[shard].Replayed = b.Pending.At; err == nil && b.End == nil {
		return load.ErrNotStaged
	}
	return err
}
