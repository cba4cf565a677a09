package promises

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// Large values have partitions of their own, which are checked like any other. They share
// their shards with the small calls. A read names one large key, since two may not fit a reply.
const (
	largePartitions = 4 * shards
	smallestLarge   = 256 << 10
	largePrefix     = "g/"
)

// largePartitions returns few for a mixed run, which copies all its data again and again.
func (o *Options) largePartitions() int {
	if o.Mixed {
		return 4
	}
	return largePartitions * min(o.Large, 1)
}

var largeKeys = []string{largePrefix + "0", largePrefix + "1", largePrefix + "2"}

// largeValue draws a size from 256 KiB to 4 MiB, each doubling as often as the next.
func (w *worker) largeValue() string {
	size := smallestLarge << w.random.IntN(4)
	if size += w.random.IntN(size); w.chance(5) {
		size = 4 * mebibyte
	}
	return fmt.Sprintf("v%d*%d", w.tags.Add(1), size)
}

// largeCommit draws a write that puts a large value, or a small one that may move or delete it.
func (w *worker) largeCommit(p *partition) *call {
	c, b := w.newWrite(commitCall, p), &body{Tag: w.tags.Add(1), Ops: []op{unbounded(countKey, 1)}}
	switch n, key := w.random.IntN(100), pick(w, largeKeys); {
	case n < 60:
		b.Ops = append(b.Ops, op{Kind: "put", Key: key, Value: w.largeValue()})
	case n < 75:
		to := pick(w, largeKeys)
		b.Ops = append(b.Ops, op{Kind: "delete", Key: to}, op{Kind: "move_to", Key: key, To: to})
	case n < 80:
		b.Ops = append(b.Ops, op{Kind: "delete", Key: key})
	}
	if w.chance(15) { // a refusal must leave nothing of the value behind
		b.Ops = append(b.Ops, op{Kind: "exists", Key: pick(w, largeKeys)})
	}
	b.Ops = append(b.Ops, p.seal(b.Tag))
	c.Bodies = []*body{b}
	return c
}

// largeTimeout often ends while a write waits for its turn, and often outlasts a failover.
func (w *worker) largeTimeout() time.Duration {
	return pick(w, []time.Duration{15, 60, 300, 1000, 3000, 3000}) * time.Millisecond
}

func (w *worker) stepLarge() {
	p := pick(w, w.large)
	switch n := w.random.IntN(100); {
	case n < 50:
		c := w.do(w.route(), w.largeCommit(p), w.largeTimeout())
		if !c.final() || w.chance(15) {
			w.do(w.route(), c.again(pick(w, []string{commitCall, commitCall, resolveCall})), w.largeTimeout())
		}
	case n < 58: // small writes and Resolve can pass a large one that waits
		c := w.largeCommit(p)
		w.together(w.largeTimeout, c, c.again(commitCall), c.again(pick(w, []string{commitCall, resolveCall})))
	case n < 66:
		calls := make([]*call, 6)
		for i := range calls {
			calls[i] = w.largeCommit(pick(w, []*partition{p, pick(w, w.large)}))
		}
		w.commitTogether(calls, w.largeTimeout())
	default:
		w.do(w.route(), largeRead(p, pick(w, largeKeys)), w.largeTimeout())
	}
	time.Sleep(time.Duration(w.random.IntN(200*largePartitions/len(w.large))) * time.Millisecond)
}

func largeRead(p *partition, key string) *call {
	return &call{Kind: readCall, Partition: p.name, Looks: []look{{Key: countKey}, {Key: key}}}
}

// probeLarge demands that large writes succeed on enough partitions to meet every shard,
// which they would not if a failure had left a node's line of large writes stuck.
func (l *workload) probeLarge() error {
	if len(l.large) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience/3)
	defer cancel()
	value := expand(fmt.Sprint("probe*", 3*mebibyte/2))
	var group errgroup.Group
	group.SetLimit(shards)
	for i := range 2 * len(l.large) {
		group.Go(func() error {
			txn := catena.NewTxn(fmt.Sprint(l.prefix, "probe-", i)).WithID(catena.NamedID(fmt.Sprint(l.tags.Add(1)))).Put("large", value)
			for {
				_, err := l.clients[i%len(l.clients)].client.Commit(ctx, txn)
				if catena.OutcomeOf(err) != catena.Retryable || ctx.Err() != nil {
					return err
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("a large write: %w", err)
	}
	return nil
}

// putsLarge reports whether c writes a large value.
func (c *call) putsLarge() bool {
	for _, b := range c.Bodies {
		for _, o := range b.Ops {
			if size, _ := sizeOf(o.Value); o.Kind == "put" && size >= smallestLarge {
				return true
			}
		}
	}
	return false
}
