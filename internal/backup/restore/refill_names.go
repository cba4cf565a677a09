package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// A shard resumes a restore by its counts of rows and records, which hold only for one full backup and one set of ranges.
// A refill may need others than the first restore had. The shard then knows the restore by a longer name, which says
// so. It gets that with its first step and takes no step of another name, so no count is ever applied to other rows.

// variant is what the longer name adds. The zero value is for the restore's own backup and the shard's founding range.
type variant struct {
	// base is the number of a later full backup, or zero.
	base uint64
	// ranges is a digest of the shard's.
	ranges uint64
}

const (
	variantMark   = " refill "
	variantFormat = "%d %x"
)

func (v variant) in(name string) string {
	if v == (variant{}) {
		return name
	}
	return name + variantMark + fmt.Sprintf(variantFormat, v.base, v.ranges)
}

// splitName returns the name of a shard's restore, and its variant.
func splitName(o record.Origin) (name string, v variant) {
	name, rest, found := strings.Cut(o.Backup, variantMark)
	if _, err := fmt.Sscanf(rest, variantFormat, &v.base, &v.ranges); found && err != nil {
		return o.Backup, variant{}
	}
	return name, v
}

// nameIn returns what a shard knows the restore by.
func (r *restore) nameIn(shard cluster.ShardID) string { return cmp.Or(r.names[shard], r.name) }

// digestOfRanges does not depend on the moves by which the shard has come to them.
func digestOfRanges(owners cluster.Owners, shard cluster.ShardID) uint64 {
	var joined []cluster.HashRange
	for _, hashes := range owners.RangesOf(shard, cluster.AllHashes) {
		if last := len(joined) - 1; last >= 0 && joined[last].Last+1 == hashes.First {
			joined[last].Last = hashes.Last
		} else {
			joined = append(joined, hashes)
		}
	}
	return xxh3.HashString(fmt.Sprint(joined))
}

// nameShards needs the targets, and the origins from before any step.
func (r *restore) nameShards() error {
	r.names = map[cluster.ShardID]string{}
	for i, o := range r.origins {
		shard := cluster.ShardID(i)
		ranges := digestOfRanges(r.targets, shard)
		switch _, begun := splitName(o); {
		case o.Stage == record.Empty && (r.laterBase != 0 || ranges != digestOfRanges(r.founders(), shard)):
			r.names[shard] = variant{r.laterBase, ranges}.in(r.name)
		case o.Stage != record.Restoring || begun == (variant{}):
		case begun.ranges != ranges:
			return fmt.Errorf("another loss has changed the ranges of shard %d since its refill began, so that cannot go on; restore into a new cluster", shard)
		default:
			r.names[shard] = o.Backup
		}
	}
	return nil
}

var errOtherBases = retry.Final(errors.New("the shards have begun to load different full backups; restore the archive into a new cluster"))

// chooseBase settles on the full backup that shards have begun to load. If none has, it takes the aim's, or a later one if
// that is pruned: a standby outlives its backup, and any other from before its time leads to the same states.
func (r *replay) chooseBase(ctx context.Context) error {
	var (
		begun []uint64
		times []int64
	)
	for _, o := range r.origins {
		if _, v := splitName(o); o.Replayed.From > 0 {
			times = append(times, o.Replayed.From)
		} else if o.Stage == record.Restoring {
			begun = append(begun, v.base)
		}
	}
	switch begun = slices.Compact(begun); {
	case len(begun) > 1:
		return errOtherBases
	case len(begun) == 1:
		r.laterBase = begun[0]
	case len(times) > 0 && len(times) < len(r.origins):
		if _, err := format.ReadManifest(ctx, r.archive.BaseOptions(r.base.Number).Target); errors.Is(err, format.ErrNoManifest) {
			later, err := r.archive.BaseBefore(ctx, slices.Min(times))
			if err != nil {
				return err
			} else if later.Number > r.base.Number {
				r.laterBase = later.Number
			}
		}
	}
	r.base.Number = max(r.base.Number, r.laterBase)
	return r.nameShards()
}
