package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/storage/store"
)

// A standby outlives the backup in its aim, and any later one leads to the same states. But a shard's counts of loaded
// rows hold only for one backup. So before it takes rows of another, its point gets the entry that follows that one.

var errOtherBases = final{errors.New("the shards have begun to load different full backups; restore the archive into a new cluster")}

// openBase takes the backup that shards have begun to load. If none has, it takes the aim's, or a later one if that is pruned.
func (r *replay) openBase(ctx context.Context) (*reading, error) {
	var (
		begun []uint64
		times []int64
	)
	for i, o := range r.origins {
		if o.Replayed.From > 0 {
			times = append(times, o.Replayed.From)
		} else if o.Replayed.Entry > 0 || len(o.Loaded) > 0 {
			begun = append(begun, r.pointOf(i).Entry-1)
		}
	}
	if begun = slices.Compact(begun); len(begun) > 1 {
		return nil, errOtherBases
	} else if len(begun) == 1 {
		r.base.number = begun[0]
	}
	from, missing := beginReading(ctx, r.archive.baseOptions(r.base.number))
	if !errors.Is(missing, errNoManifest) || len(begun) > 0 || len(times) == 0 {
		return from, missing
	}
	later, err := r.archive.baseBefore(ctx, slices.Min(times))
	if err != nil || later.number <= r.base.number {
		return nil, cmp.Or(err, missing)
	}
	r.base.number = later.number
	return beginReading(ctx, r.archive.baseOptions(later.number))
}

// pinBase has the shards that are to load the backup remember it.
func (r *replay) pinBase(ctx context.Context, begin *store.BeginRestore) error {
	if err := r.everywhere(ctx, begin); err != nil {
		return err
	}
	pin := store.ReplayPoint{Entry: r.base.number + 1}
	return parallel.Do(ctx, len(r.origins), shardsAtOnce, func(ctx context.Context, i int) (err error) {
		if o := r.origins[i]; o.Replayed.Entry == 0 && len(o.Loaded) == 0 {
			r.origins[i], err = r.take(ctx, cluster.ShardID(i), &store.Replay{Backup: r.name, At: o.Replayed, Next: pin})
		}
		if at := r.origins[i].Replayed; err == nil && at.From == 0 && bookmarkOf(at.ReplayPoint).next != pin.Entry {
			return errOtherBases
		}
		return err
	})
}
