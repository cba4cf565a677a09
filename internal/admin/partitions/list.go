package partitions

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/heat"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
)

// A node that takes longer is passed over. Weighing may wait for a flush, and for others who ask.
const (
	heatTimeout  = 2 * time.Second
	weighTimeout = 30 * time.Second
)

// Partition is one line of a list.
type Partition struct {
	Size
	Shard cluster.ShardID
	Calls float64
}

// Query chooses the named partitions, or else the Most hottest or largest.
type Query struct {
	Named   [][]byte
	Most    int
	Largest bool
}

// Cluster is whom List asks.
type Cluster struct {
	Status   *admin.Status
	Operator *admin.Client
}

// List returns the partitions in order. It leaves out those of a shard that no member could weigh, and then also returns an error.
func (c Cluster) List(ctx context.Context, q Query) ([]Partition, error) {
	named, largest, tally := q.Named, 0, new(heat.Tally)
	if len(q.Named) == 0 {
		if !q.Largest {
			tally = c.heat(ctx, question{Most: q.Most}, func(cluster.NodeName) bool { return true })
		}
		for _, spot := range tally.Hottest(q.Most, 0).Partitions {
			named = append(named, spot.Partition)
		}
		// Idle partitions follow the hot ones, the largest first.
		if len(named) < q.Most {
			largest = q.Most
		}
	}
	list, err := c.weigh(ctx, named, largest)
	if len(q.Named) == 0 {
		q.order(list, tally)
		list = list[:min(len(list), q.Most)]
	}
	// A partition's reads go to several nodes, and it need not be among the hottest of each.
	var listed question
	serving := map[cluster.NodeName]bool{}
	for _, p := range list {
		listed.Named = append(listed.Named, p.Partition)
		for _, m := range c.Status.Shards[p.Shard].Members {
			serving[m.Node] = true
		}
	}
	q.order(list, c.heat(ctx, listed, func(name cluster.NodeName) bool { return serving[name] }))
	return list, cmp.Or(ctx.Err(), err)
}

// order gives each partition its calls, and sorts them.
func (q Query) order(list []Partition, tally *heat.Tally) {
	for i := range list {
		list[i].Calls = tally.Of(list[i].Partition)
	}
	slices.SortFunc(list, func(a, b Partition) int {
		if !q.Largest && a.Calls != b.Calls {
			return cmp.Compare(b.Calls, a.Calls)
		}
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), bytes.Compare(a.Partition, b.Partition))
	})
}

// eachNode calls ask for all nodes that are not down, side by side.
func (c Cluster) eachNode(ctx context.Context, ask func(admin.Node)) {
	_ = parallel.Do(ctx, len(c.Status.Nodes), quota.OpenFiles().Questions(), func(_ context.Context, i int) error {
		if n := c.Status.Nodes[i]; n.State != cluster.NodeDown {
			ask(n)
		}
		return nil
	})
}

// heat passes over a node that does not answer, as the calls do.
func (c Cluster) heat(ctx context.Context, q question, asked func(cluster.NodeName) bool) *heat.Tally {
	var (
		mu    sync.Mutex
		tally heat.Tally
	)
	c.eachNode(ctx, func(n admin.Node) {
		if !asked(n.Name) {
			return
		}
		if a, err := c.ask(ctx, n, q, heatTimeout); err == nil {
			mu.Lock()
			defer mu.Unlock()
			tally.Add(a.Hot)
		}
	})
	return &tally
}

// weigh asks each shard's head, then the next member for those that failed, and so on.
func (c Cluster) weigh(ctx context.Context, named [][]byte, largest int) (list []Partition, _ error) {
	owners, open := c.Status.Owners(), map[cluster.ShardID]*question{}
	for _, s := range c.Status.Shards {
		open[s.ID] = &question{Shard: &s.ID, Most: largest}
	}
	for _, partition := range named {
		q := open[owners.Locate(cluster.HashOfBytes(partition))]
		q.Named = append(q.Named, partition)
	}
	maps.DeleteFunc(open, func(_ cluster.ShardID, q *question) bool { return q.Most+len(q.Named) == 0 })
	var mu sync.Mutex
	failure := errors.New("no full member is up")
	for place := range c.Status.Settings.Replicas {
		due := map[cluster.NodeName][]*question{}
		for shard, q := range open {
			if members := c.Status.Shards[shard].Members; place < len(members) && members[place].State == cluster.Full {
				due[members[place].Node] = append(due[members[place].Node], q)
			}
		}
		c.eachNode(ctx, func(n admin.Node) {
			for _, q := range due[n.Name] {
				a, err := c.ask(ctx, n, *q, weighTimeout)
				mu.Lock()
				if err != nil {
					failure = fmt.Errorf("node %s: %w", n.Name, err)
				} else {
					delete(open, *q.Shard)
				}
				for _, size := range a.Sizes {
					// A shard may still have the rows of a range that has left it.
					if owners.Locate(cluster.HashOfBytes(size.Partition)) == *q.Shard {
						list = append(list, Partition{Size: size, Shard: *q.Shard})
					}
				}
				if mu.Unlock(); errors.Is(err, context.DeadlineExceeded) {
					return
				}
			}
		})
	}
	if len(open) > 0 {
		return list, fmt.Errorf("the list lacks the partitions of some shards (%s): %w", admin.Some(slices.Sorted(maps.Keys(open))), failure)
	}
	return list, nil
}

func (c Cluster) ask(ctx context.Context, n admin.Node, q question, timeout time.Duration) (a answer, _ error) {
	if err := c.Operator.Post(ctx, c.Status.Cluster, n.Address, path, timeout, q, &a); err != nil {
		return answer{}, err
	}
	return a, nil
}
