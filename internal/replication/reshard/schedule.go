package reshard

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	// A move has one piece under way, so its chains' round trips set its speed. Each node takes part in as many
	// moves as bring it to nodeRate bytes a second. mostForNode bounds the pieces that a trade can wait behind.
	nodeRate    = 32 << 20
	mostForNode = 8
	// paceEvery is how often the moves' speed is measured.
	paceEvery = time.Second
)

// schedule says which moves run at once. No two of them share a shard.
type schedule struct {
	waiting []Move
	running map[Move]bool
	// forNode is how many a node may take part in.
	forNode int
}

// newSchedule puts a move the earlier the more others of its shards must follow it, so that no long row of them is left for the end.
func newSchedule(moves []Move) *schedule {
	row, rows := map[Move]int{}, map[cluster.ShardID]int{}
	for _, m := range slices.Backward(moves) {
		rows[m.From]++
		rows[m.To]++
		row[m] = max(rows[m.From], rows[m.To])
	}
	waiting := slices.SortedStableFunc(slices.Values(moves), func(a, b Move) int { return cmp.Compare(row[b], row[a]) })
	return &schedule{waiting: waiting, running: map[Move]bool{}, forNode: 1}
}

// pace takes the bytes a second of all running moves. It allows one more at a time, since a move sends nothing at first.
func (s *schedule) pace(rate float64) {
	wanted := math.Ceil(nodeRate * float64(len(s.running)) / max(rate, 1))
	s.forNode = max(int(min(wanted, float64(s.forNode+1), mostForNode)), 1)
}

// start returns the moves that may begin now, and counts them as running.
func (s *schedule) start(status *admin.Status) (started []Move) {
	busy, load := map[cluster.ShardID]bool{}, map[cluster.NodeName]int{}
	count := func(m Move) {
		busy[m.From], busy[m.To] = true, true
		for _, node := range nodesOf(status, m) {
			load[node]++
		}
	}
	for m := range s.running {
		count(m)
	}
	full := func(node cluster.NodeName) bool { return load[node] >= s.forNode }
	s.waiting = slices.DeleteFunc(s.waiting, func(m Move) bool {
		if busy[m.From] || busy[m.To] || slices.ContainsFunc(nodesOf(status, m), full) {
			return false
		}
		count(m)
		s.running[m], started = true, append(started, m)
		return true
	})
	return started
}

// nodesOf returns the source's head, which reads the copy, and the target's members, which load it.
// All chains that the status lacks count as one node with no name.
func nodesOf(status *admin.Status, m Move) []cluster.NodeName {
	chain := func(shard cluster.ShardID) []admin.Member {
		if int(shard) >= len(status.Shards) || len(status.Shards[shard].Members) == 0 {
			return make([]admin.Member, 1)
		}
		return status.Shards[shard].Members
	}
	nodes := []cluster.NodeName{chain(m.From)[0].Node}
	for _, member := range chain(m.To) {
		if member.Node != nodes[0] {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// moveAll ends at the first error, unless that is only of one range's copies. The others then move first.
func (c *Command) moveAll(ctx context.Context, moves []Move) error {
	type result struct {
		Move
		givenUp error
	}
	group, ctx := errgroup.WithContext(ctx)
	s, ended, ticker := newSchedule(moves), make(chan result, len(moves)), time.NewTicker(paceEvery)
	defer ticker.Stop()
	var givenUp error
	for copied := c.Progress().Bytes; len(s.waiting)+len(s.running) > 0 && ctx.Err() == nil; {
		// The running moves keep the view fresh.
		for _, m := range s.start(c.view.Load().Status) {
			group.Go(func() error {
				err := c.move(ctx, m)
				if err != nil && !errors.Is(err, errGivenUp) {
					return err
				}
				ended <- result{m, err}
				return nil
			})
		}
		select {
		case r := <-ended:
			delete(s.running, r.Move)
			givenUp = cmp.Or(givenUp, r.givenUp)
		case <-ticker.C:
			before := copied
			copied = c.Progress().Bytes
			s.pace(float64(copied-before) / paceEvery.Seconds())
		case <-ctx.Done():
		}
	}
	stopped := context.Cause(ctx)
	return cmp.Or(group.Wait(), stopped, givenUp)
}
