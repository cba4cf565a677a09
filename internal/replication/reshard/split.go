package reshard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

const (
	// fastestGrowth is in bytes a second. Shards are looked at as often as one could reach the limit, within these bounds.
	fastestGrowth           = 1 << 30
	soonestLook, latestLook = time.Second, time.Minute
	// splitPatience is that of each split.
	splitPatience = 5 * time.Minute
	// A shard rests after it was weighed or split, and all do after an old client was seen. The space of rows that
	// have left takes a while to come back, and a game's servers are not all connected at each moment.
	rest = time.Hour
	// weighed is how many of the largest partitions are looked at.
	weighed = 1000
)

// Halve is the goal of giving half of a shard's hashes to an empty shard. It makes one plan only.
func Halve(shard cluster.ShardID) Goal {
	planned := false
	return func(l Layout) (moves []Move) {
		if planned {
			return nil
		}
		planned = true
		left, to := slices.Clone(l[shard]), l.empty(1)[0]
		for wanted := width(left...) / 2; wanted > crumb; {
			var part cluster.HashRange
			part, left = takeEnd(left, wanted)
			moves, wanted = append(moves, Move{part, shard, to}), wanted-width(part)
		}
		return moves
	}
}

// Splitter halves the shards that outgrow a limit, one at a time.
type Splitter struct {
	Operator *admin.Client
	// Limit is in bytes, and leaves out a shard's largest partition, which no split would make smaller.
	Limit int64
	// InCharge is true on one node at a time, or nearly so. Two at once only cost needless moves.
	InCharge func() bool
	Logger   *slog.Logger

	// restsUntil is by shard.
	restsUntil map[cluster.ShardID]time.Time
}

// Run returns when ctx ends.
func (s *Splitter) Run(ctx context.Context) {
	s.restsUntil = map[cluster.ShardID]time.Time{}
	for sleep.For(ctx, min(max(time.Duration(s.Limit/fastestGrowth)*time.Second, soonestLook), latestLook)) {
		if !s.InCharge() {
			continue
		}
		view, err := s.Operator.Overview(ctx)
		if err != nil {
			continue
		}
		if shard, found := s.choose(view, time.Now()); found {
			s.restsUntil[shard] = time.Now().Add(rest)
			if err := s.split(ctx, view, shard); err != nil && ctx.Err() == nil {
				s.Logger.Warn("a shard that is too large was not split", "shard", shard, "error", err)
			}
		}
	}
}

// choose returns the largest shard above the limit, if the cluster is calm enough for a split.
func (s *Splitter) choose(view *admin.Overview, now time.Time) (largest cluster.ShardID, found bool) {
	status := view.Status
	if !status.Whole || status.WithAccess(cluster.Unrestricted) < len(status.Shards) {
		return 0, false
	}
	most := s.Limit
	for i := range status.Shards {
		if shard := &status.Shards[i]; !now.Before(s.restsUntil[shard.ID]) && sizeOf(view, shard) > most {
			largest, found, most = shard.ID, true, sizeOf(view, shard)
		}
	}
	return largest, found
}

// sizeOf returns that of the smallest copy, which has the least dead data. It is zero unless every member has answered.
func sizeOf(view *admin.Overview, shard *admin.Shard) (least int64) {
	for i, m := range shard.Members {
		r := view.Replica(m.Node, shard.ID)
		if r == nil {
			return 0
		}
		if i == 0 || r.Bytes < least {
			least = r.Bytes
		}
	}
	return least
}

func (s *Splitter) split(ctx context.Context, view *admin.Overview, shard cluster.ShardID) error {
	list, err := partitions.Cluster{Status: view.Status, Operator: s.Operator}.List(ctx, partitions.Query{Most: weighed, Largest: true})
	if err != nil {
		return err
	}
	size := sizeOf(view, &view.Status.Shards[shard])
	if i := slices.IndexFunc(list, func(p partitions.Partition) bool { return p.Shard == shard }); i >= 0 && size-list[i].Bytes <= s.Limit {
		return nil
	}
	s.Logger.Info("splitting a shard", "shard", shard, "bytes", size)
	command := Command{Operator: s.Operator, Patience: splitPatience}
	if _, err := command.Run(ctx, Halve(shard)); err != nil {
		return err
	}
	if p := command.Progress(); p.Moved < p.Planned {
		return errors.New("a command has moved ranges meanwhile")
	}
	s.restsUntil[shard] = time.Now().Add(rest)
	s.Logger.Info("a shard is split", "shard", shard, "bytes_moved", command.Progress().Bytes)
	return nil
}
