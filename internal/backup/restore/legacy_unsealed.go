package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// A standby that release 0.6.0 has filled has bookmarks without seals.

// endUnsealed sees to it that no count without a seal is applied to the archive, which may have the records in
// another order by now. Shards that have staged such a round take it from there. It reports whether any has.
func (r *replay) endUnsealed(ctx context.Context, shards []cluster.ShardID, from, to int64) (bool, error) {
	var ended atomic.Bool
	lead := r.lead()
	staged := r.staging != nil && from > 0 && to == lead.To && slices.ContainsFunc(r.origins, func(o record.Origin) bool {
		return o.Replayed.To == to && bookmarkOf(o.Replayed.ReplayPoint).seal == 0
	})
	err := parallel.Do(ctx, len(shards), r.Parallel, func(ctx context.Context, i int) error {
		at := r.origins[shards[i]].Replayed.ReplayPoint
		if at.Count > 0 && bookmarkOf(at).seal != 0 {
			return nil
		}
		if staged {
			if err := r.replayStaged(ctx, shards[i], lead); !errors.Is(err, load.ErrNotStaged) {
				ended.Store(true)
				return err
			}
		}
		if at = r.origins[shards[i]].Replayed.ReplayPoint; at.Count == 0 {
			return nil
		}
		// Another command may have ended the round, and so deleted what was staged.
		if now, err := r.take(ctx, shards[i], nil); err != nil || now.Replayed.ReplayPoint != at {
			return cmp.Or(err, load.ErrMoved)
		}
		return retry.Final(fmt.Errorf("shard %d was left amid some changes, as by the command of release 0.6.0, and nothing shows that the archive still has them in that order; take a new cluster", shards[i]))
	})
	return ended.Load(), err
}

// proveUnsealed checks what release 0.6.0 may have replayed into a standby, as far as the archive still has it.
func (r *replay) proveUnsealed(ctx context.Context) error {
	lead := r.lead()
	if lead.To == 0 || bookmarkOf(lead).seal != 0 {
		return nil
	}
	// Pruning keeps all entries after the oldest backup.
	numbers, err := r.archive.NumbersIn(ctx, format.BasesFolder)
	i, _ := slices.BinarySearch(numbers, r.base.Number)
	if err != nil || i == len(numbers) || numbers[i] >= lead.Entry {
		return err
	}
	after, replayed := numbers[i], format.Period{Before: lead.To}
	if b, err := r.archive.ReadBase(ctx, r.base.Number); err == nil {
		replayed = b.UpTo(lead.To)
	} else if !retry.IsMarkedFinal(err) {
		return err
	}
	last, err := r.archive.LastNumber(ctx)
	if err != nil {
		return err
	}
	return r.archive.ProveRemains(ctx, after, last, replayed)
}
