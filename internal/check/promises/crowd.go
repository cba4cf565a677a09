package promises

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// A crowd is a partition with more keys than fit a page, which come and go in their hundreds.
// Each write also changes its first and its last key, so a scan that mixes two states fits neither.
const (
	crowdGroups = 28
	groupSize   = 900
	pageSize    = 10000 // the most keys on a page of ScanAll
)

func groupPrefix(group int) string { return fmt.Sprintf("k/%02d/", group) }

func crowdKey(group, i int) string { return fmt.Sprintf("%s%03d", groupPrefix(group), i) }

// crowdCommit fills a group of keys, or deletes it by prefix, as one run of keys or here and there.
func (w *worker) crowdCommit(p *partition, group int, fill bool) *call {
	value := fmt.Sprint("v", w.tags.Add(1))
	ops := []op{{Kind: "put", Key: "a", Value: value}}
	if !fill && w.chance(35) {
		return w.commitOf(p, append(ops, op{Kind: "delete_prefix", Key: groupPrefix(group)})...)
	}
	first, share := w.random.IntN(groupSize/2), pick(w, []int{50, 99, 100, 100})
	for i := range groupSize {
		switch {
		case fill:
			ops = append(ops, op{Kind: "put", Key: crowdKey(group, i), Value: value})
		case i >= first && w.chance(share):
			ops = append(ops, op{Kind: "delete", Key: crowdKey(group, i)})
		}
	}
	return w.commitOf(p, ops...)
}

func (l *workload) fillCrowds() error {
	w := &worker{workload: l, random: rand.New(rand.NewPCG(l.options.Seed, 1<<33))}
	for _, p := range l.crowds {
		for group := range crowdGroups {
			if err := l.insist(l.clients[0], w.named(w.crowdCommit(p, group, true))); err != nil {
				return err
			}
		}
	}
	return nil
}

// stepCrowd is slow, since the model keeps a copy of the partition for each write.
func (w *worker) stepCrowd() {
	p, group := pick(w, w.crowds), w.random.IntN(crowdGroups)
	switch n := w.random.IntN(100); {
	case n < 25:
		w.followUp(w.do(w.route(), w.crowdCommit(p, group, w.chance(45)), w.largeTimeout()))
	case n < 40: // the write lands while the scan is between its pages
		c, route := w.crowdCommit(p, group, w.chance(45)), pick(w, w.clients)
		written := make(chan struct{})
		time.AfterFunc(time.Duration(w.random.IntN(15000))*time.Microsecond, func() {
			w.do(route, c, time.Second)
			close(written)
		})
		w.scanWhole(p, p.everything(), 3*time.Second)
		<-written
	case n < 50:
		w.raceRange(p, look{Start: groupPrefix(group), End: receiptPrefix, Limit: pageSize}, w.crowdCommit(p, group, true))
	default:
		scan := look{Start: crowdKey(group, w.random.IntN(groupSize)), End: receiptPrefix, Limit: pick(w, []int{1, 10, 1000})}
		w.do(w.route(), &call{Kind: readCall, Partition: p.name, Looks: []look{scan}}, w.timeout())
	}
	time.Sleep(time.Duration(w.random.IntN(300)) * time.Millisecond)
}
