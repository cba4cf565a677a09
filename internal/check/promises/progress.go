package promises

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Every consumer follows the beacons, which are enough partitions to meet every shard.
const (
	beaconFamily = "beacon-"
	beacons      = 8 * shards
	beaconKey    = "round"
)

// probeProgress demands, in a mixed run, that the workers and the consumers get on in the present situation.
func (l *workload) probeProgress() error {
	if !l.options.Mixed || l.consumers == nil {
		return nil
	}
	since, round := l.now(), l.tags.Add(1)
	var group errgroup.Group
	for i := range beacons {
		w := l.newWorker(int(round) + i)
		c := w.named(&call{Kind: commitCall, Partition: l.beacon(i), Bodies: []*body{{Ops: []op{{Kind: "set_counter", Key: beaconKey, N: round}}}}})
		group.Go(func() error { return l.settleBy(func() route { return l.clients[0] }, c) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	took := func() time.Duration { return time.Duration(l.now() - since).Round(time.Millisecond) }
	report := fmt.Sprint("progress: beacons after ", took())
	if err := await(func() error { return demandWrites(slices.Concat(l.all(), l.allSpanning()), since) }); err != nil {
		return err
	}
	report += fmt.Sprint(", all interfaces ", took())
	for _, c := range l.consumers {
		if err := await(func() error { return l.demandBeacons(c, round) }); err != nil {
			return err
		}
		report += fmt.Sprint(", the consumer by ", c.name, " ", took())
	}
	l.logf("%s", report)
	return nil
}

func (l *workload) demandBeacons(c *consumer, round int64) error {
	for i := range beacons {
		if c.item(l.beacon(i), beaconKey).Counter != round {
			return fmt.Errorf("the consumer by %s lacks the last write to %s", c.name, l.beacon(i))
		}
	}
	return nil
}

func (l *workload) beacon(i int) string { return fmt.Sprint(l.prefix, beaconFamily, i) }

// demandWrites wants a write since that time through each interface, and one over several partitions.
func demandWrites(calls []*call, since int64) error {
	const several = "several partitions"
	lacking := map[string]bool{"go": true, "json": true, "grpc": true, "batch": true, "stream": true, several: true}
	for _, c := range calls {
		if c.Start < since || c.Kind != commitCall || c.Reply.Outcome != applied || c.Reply.Replay {
			continue
		}
		if delete(lacking, interfaceOf(c)); c.Spans && slices.ContainsFunc(c.Bodies[0].Ops, func(o op) bool { return o.Partition != c.Partition }) {
			delete(lacking, several)
		}
	}
	if len(lacking) > 0 {
		return fmt.Errorf("no write was applied of these kinds: %q", slices.Sorted(maps.Keys(lacking)))
	}
	return nil
}
