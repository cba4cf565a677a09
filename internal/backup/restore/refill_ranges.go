package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

// An emptied shard has lost its table of ranges, and only the other shards' tables say what it owned. A refill gives it the rows
// of all that, and then has it claim the ranges that had moved to it, as `open-lost-ranges` does. A claim keeps rows.

func (r *restore) founders() cluster.Owners { return cluster.Owners{Founders: r.Settings.Shards} }

// probe asks a shard for its origin and its table.
func (r *restore) probe(ctx context.Context, shard cluster.ShardID, path string) (answer protocol.RestoreAnswer, _ error) {
	err := r.Persist(ctx, func() error { return r.PostAt(ctx, r.http, path, shard, nil, &answer) })
	return answer, control.OnShard(shard, err)
}

// includeAdded extends the founders' origins to the shards that were added later, once the restore has opened any.
// Most of those are bystanders, which count as a copy of an open founder. The others were emptied while they had ranges.
func (r *restore) includeAdded(ctx context.Context) error {
	founders, hinted := r.Settings.Shards, r.Owners()
	open := slices.IndexFunc(r.origins, func(o record.Origin) bool { return o.Stage == record.Restored })
	if open < 0 {
		return nil
	}
	name, _ := splitName(r.origins[open])
	r.origins, r.bystanders = append(r.origins[:founders], make([]record.Origin, len(r.due)-founders)...), make([]bool, len(r.due))
	return parallel.Do(ctx, len(r.due)-founders, retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		shard := cluster.ShardID(founders + i)
		// One without ranges need not be up.
		if len(hinted.RangesOf(shard, cluster.AllHashes)) > 0 {
			answer, err := r.probe(ctx, shard, protocol.RestorePath)
			if begun, _ := splitName(answer.Origin); err != nil || answer.Stage == record.Empty || answer.Stage == record.Restoring && begun == name {
				r.origins[shard] = answer.Origin
				return err
			}
		}
		r.origins[shard], r.bystanders[shard] = r.origins[open], true
		return nil
	})
}

func (r *restore) isBystander(shard cluster.ShardID) bool {
	return int(shard) >= r.Settings.Shards && (r.bystanders == nil || r.bystanders[shard])
}

// isAmidFirst reports whether a shard is amid a restore that is not a variant, so that its counts are of its founding range.
func (r *restore) isAmidFirst(shard cluster.ShardID) bool {
	if r.stageOfShard(shard) != record.Restoring {
		return false
	}
	_, begun := splitName(r.origins[shard])
	return begun == variant{}
}

// route sets the targets to the latest word on each range, unless that would change the rows of a shard that isAmidFirst.
func (r *restore) route(ctx context.Context) error {
	closed := make([]bool, len(r.due))
	for i := range closed {
		closed[i] = r.stageOfShard(cluster.ShardID(i)) != record.Restored
	}
	tables, err := r.rangeTables(ctx, closed)
	if err != nil {
		return err
	}
	founders := r.founders()
	r.leftOut, r.gained, r.targets.Moved = r.leftOutEarlier(closed, tables), map[cluster.ShardID][]cluster.HashRange{}, nil
	for _, word := range cluster.Latest(tables) {
		for f := founders.Locate(word.First); f <= founders.Locate(word.Last); f++ {
			part := word
			part.HashRange = founders.RangesOf(f, word.HashRange)[0]
			switch stays := r.isAmidFirst(f) || r.isAmidFirst(word.Shard); {
			case f == word.Shard:
			case !stays:
				if r.targets.Moved = append(r.targets.Moved, part); closed[word.Shard] {
					r.gained[word.Shard] = append(r.gained[word.Shard], part.HashRange)
				}
			case closed[word.Shard]:
				r.leftOut = append(r.leftOut, part.HashRange)
			}
		}
	}
	if len(r.gained) > 0 && slices.ContainsFunc(r.Newest().Nodes, func(n admin.Node) bool { return n.Knows != 0 && n.Knows < release.Level3 }) {
		return errors.New("nodes of release 0.7.0 cannot fill ranges that had moved to a lost shard; replace their program first")
	}
	return r.nameShards()
}

var errMoreShards = errors.New("the cluster has just got more shards; run the command again")

// rangeTables asks the open shards for theirs, since the status can be from before a forced recovery. A closed shard has none.
func (r *restore) rangeTables(ctx context.Context, closed []bool) ([]cluster.RangeTable, error) {
	tables, shards, hinted := make([]cluster.RangeTable, len(closed)), r.Newest().Shards, r.Owners()
	if len(shards) > len(tables) {
		return nil, errMoreShards
	}
	if len(hinted.Moved) == 0 {
		return tables, nil
	}
	return tables, parallel.Do(ctx, len(tables), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		shard := cluster.ShardID(i)
		if closed[i] {
			return nil
		} else if i >= r.Settings.Shards && len(hinted.RangesOf(shard, cluster.AllHashes)) == 0 {
			// It need not be up.
			tables[i] = shards[i].Ranges
			return nil
		}
		answer, err := r.probe(ctx, shard, protocol.RestorePath)
		if err != nil {
			return err
		} else if answer.Locks == nil {
			return control.OnShard(shard, control.ErrNoLocks)
		}
		if tables[i] = answer.Locks.Ranges; slices.ContainsFunc(tables[i], func(o cluster.Ownership) bool { return int(o.Shard) >= len(tables) }) {
			return errMoreShards
		}
		return nil
	})
}

// orderClaims comes before the opening. A head then claims in the survey with which it opens, even if this command has ended.
func (r *restore) orderClaims(ctx context.Context) error {
	for shard := range r.gained {
		if _, err := r.probe(ctx, shard, protocol.ClaimPath); err != nil {
			return err
		}
	}
	return nil
}

// awaitClaims orders them again, since a new head knows of no order.
func (r *restore) awaitClaims(ctx context.Context) error {
	for shard, gained := range r.gained {
		err := r.Persist(ctx, func() error {
			var answer protocol.RestoreAnswer
			if err := r.Post(ctx, r.http, shard, nil, &answer); err != nil {
				return err
			} else if answer.Locks == nil {
				return control.ErrNoLocks
			}
			own := cluster.Owners{Founders: r.Settings.Shards, Moved: answer.Locks.Ranges}
			if !slices.ContainsFunc(gained, func(hashes cluster.HashRange) bool { return own.Locate(hashes.First) != shard }) {
				return nil
			}
			return cmp.Or(r.PostAt(ctx, r.http, protocol.ClaimPath, shard, nil, &answer), errors.New("it still waits to hear from every other shard"))
		})
		if err != nil {
			return takenError{fmt.Errorf("shard %d is open and has the rows of the hashes %s, but does not serve them yet: %w\n"+
				"`catena open-lost-ranges` opens them with those rows", shard, admin.Some(gained), err)}
		}
	}
	return nil
}

// leftOutEarlier returns the ranges that were last given to an open shard which does not have them. The status names
// none as lost while a shard is closed. While an open shard moves ranges, one may only be on its way.
func (r *restore) leftOutEarlier(closed []bool, tables []cluster.RangeTable) (lost []cluster.HashRange) {
	shards := r.Newest().Shards
	for i := range closed {
		if !closed[i] && shards[i].Moving {
			return nil
		}
	}
	for _, given := range cluster.Latest(tables) {
		if closed[given.Shard] {
			continue
		}
		var owned []cluster.Ownership
		for _, hashes := range (cluster.Owners{Founders: r.targets.Founders, Moved: tables[given.Shard]}).RangesOf(given.Shard, given.HashRange) {
			owned = append(owned, cluster.Ownership{HashRange: hashes, Shard: given.Shard})
		}
		gaps, _ := cluster.Unowned(owned, given.HashRange) // one table has no overlaps
		lost = append(lost, gaps...)
	}
	return lost
}

func (r *restore) errLeftOut() error {
	if r.leftOut == nil {
		return nil
	}
	return takenError{fmt.Errorf("the shards are open, but the hashes %s were in a move that a recovery has undone in part, and are not restored; "+
		"`catena open-lost-ranges` opens them with no keys, and frees the keys elsewhere that their commits hold; "+
		"`catena restore --partition P --as P` then copies a partition's, and keeps their IDs from running again", admin.Some(r.leftOut))}
}
