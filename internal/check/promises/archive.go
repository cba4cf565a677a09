package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

// The archive is many partitions that are checked like any other, but together do not fit in
// the nodes' memory. Each is idle for most of the time, so its calls meet data on disk.
const (
	shelfCount  = 64 // keys that give an archive partition its size
	shelfPrefix = "f/"

	archivePartitionsPerMiB = 7
)

func shelfKey(i int) string { return fmt.Sprint(shelfPrefix, i) }

// stock draws a write of about so many percent of p's shelves. Small values and counters lie
// between large ones, so that a table's blocks have anything from one key to dozens.
func (w *worker) stock(p *partition, percent int) *call {
	c, b := w.newWrite(commitCall, p), &body{Tag: w.tags.Add(1)}
	for i := range shelfCount {
		o := op{Kind: "put", Key: shelfKey(i), Value: fmt.Sprint("v", w.tags.Add(1))}
		switch {
		case !w.chance(percent):
			continue
		case w.chance(20):
			o = op{Kind: "set_counter", Key: o.Key, N: w.random.Int64N(60)}
		case w.chance(25):
			o.Value += fmt.Sprint("*", 64+w.random.IntN(23<<10))
		}
		b.Ops = append(b.Ops, o)
	}
	b.Ops = append(b.Ops, p.seal(b.Tag))
	c.Bodies = []*body{b}
	return c
}

// fillArchive stocks every shelf, and returns the call that did it for each partition.
func (l *workload) fillArchive() ([]*call, error) {
	var group errgroup.Group
	group.SetLimit(8)
	w := &worker{workload: l, random: rand.New(rand.NewPCG(l.options.Seed, 1<<32))}
	var calls []*call
	for i, p := range l.archive {
		c := w.stock(p, 100)
		c.ID, c.Expiring, c.Expiry = fmt.Sprint("stock-", i), false, 0
		calls = append(calls, c)
		group.Go(func() error { return l.insist(l.clients[i%len(l.clients)], c) })
	}
	return calls, group.Wait()
}

// flood gives one shard thousands of expiring IDs between two flushes, which
// internal/storage/store/FORMAT.md says are stored apart from a trickle. It repeats some as they age.
func (w *worker) flood(ctx context.Context) {
	p := w.partitions[hotPartitions+2*w.random.IntN(coldPartitions/2)] // one with receipts
	var calls []*call
	for i := 0; i < 20 && ctx.Err() == nil; i++ {
		batch := make([]*call, 250)
		for j := range batch {
			tag := w.tags.Add(1)
			batch[j] = w.newWrite(commitCall, p)
			batch[j].Bodies = []*body{{Tag: tag, Ops: []op{unbounded(countKey, 1), p.seal(tag)}}}
		}
		w.commitTogether(batch, time.Second)
		calls = append(calls, batch...)
	}
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end) && ctx.Err() == nil; {
		w.awaitLull()
		w.repeat(pick(w, calls))
		time.Sleep(w.options.Pause)
	}
}

// proveCold demands that gets, conditions and look-ups of IDs in the archive make the nodes
// read their disks. It makes one call at a time on a cluster that is otherwise idle.
func (l *workload) proveCold(stocked []*call) error {
	const trials = 40
	kinds := []struct {
		name string
		call func(stock *call) *call
	}{
		{"gets", func(stock *call) *call {
			return &call{Kind: readCall, Partition: stock.Partition, Looks: []look{{Key: shelfKey(7)}}}
		}},
		{"conditions", func(stock *call) *call {
			return &call{Kind: commitCall, Partition: stock.Partition, ID: stock.ID + "-guarded",
				Bodies: []*body{{Guards: []op{{Kind: "absent", Key: shelfKey(7)}}, Ops: []op{{Kind: "delete", Key: shelfKey(7)}}}}}
		}},
		{"look-ups of IDs", func(stock *call) *call { return stock.again(resolveCall) }},
	}
	for k, kind := range kinds {
		cold := 0
		for i := range trials {
			before, err := l.settledDiskReads()
			if err != nil {
				return err
			}
			if err := l.insist(l.clients[0], kind.call(stocked[(i*len(kinds)+k)*len(stocked)/(trials*len(kinds))])); err != nil {
				return err
			}
			after, err := l.total(diskReads)
			if err != nil {
				return err
			}
			if after > before {
				cold++
			}
		}
		l.logf("%d of %d %s in the archive read from disk", cold, trials, kind.name)
		if cold == 0 {
			return fmt.Errorf("the run proves too little: none of its %s came from disk", kind.name)
		}
	}
	return nil
}

// settledDiskReads waits for a pause in the reads of compactions, and returns the count.
func (l *workload) settledDiskReads() (float64, error) {
	last := -1.0
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		reads, err := l.total(diskReads)
		if err != nil || reads == last {
			return reads, err
		}
		last = reads
	}
	return 0, fmt.Errorf("an idle cluster still read its disks after %v", patience)
}
