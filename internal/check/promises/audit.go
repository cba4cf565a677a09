package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// patience is how long a cluster may take for anything that it has promised to do at all.
const patience = 90 * time.Second

// audit resolves every ID that one call alone has used, and then reads all the data, after which
// the history says what became of each write.
func (l *workload) audit() error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(256)
	seen := map[string]bool{}
	for i, c := range slices.Concat(l.all(), l.allSpanning()) {
		if c.hasID() && c.Name == "" && !seen[c.ID] && !strings.HasPrefix(c.ID, noID) && ctx.Err() == nil {
			seen[c.ID] = true
			group.Go(func() error { return l.insist(l.clients[i%len(l.clients)], c.again(resolveCall)) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	group = new(errgroup.Group)
	group.SetLimit(8)
	group.Go(l.auditSpans)
	group.Go(l.auditLeases)
	group.Go(l.auditOwners)
	for i, p := range l.partitions {
		routes := l.clients
		if p.archived {
			routes = routes[i%len(routes):][:1]
			// Single keys and scans are read from disk in different ways.
			gets := &call{Kind: readCall, Partition: p.name}
			for shelf := range shelfCount {
				gets.Looks = append(gets.Looks, look{Key: shelfKey(shelf)})
			}
			group.Go(func() error { return l.insist(routes[0], gets) })
		}
		for _, route := range routes {
			group.Go(func() error {
				return l.insist(route, &call{Kind: readCall, Partition: p.name, Looks: []look{p.everything()}})
			})
		}
		if p.receipts {
			group.Go(func() error { return l.scanReceipts(p) })
		}
	}
	for _, p := range l.large { // their scans stop early to fit a reply
		for _, key := range largeKeys {
			group.Go(func() error { return l.insist(l.clients[1], largeRead(p, key)) })
		}
	}
	for _, p := range l.crowds { // a page holds only some of their groups
		for i := range crowdGroups {
			span := catena.Prefix(groupPrefix(i))
			read := &call{Kind: readCall, Partition: p.name, Looks: []look{{Start: span.Start, End: span.End}}}
			group.Go(func() error { return l.insist(l.clients[1], read) })
		}
	}
	return group.Wait()
}

// insist repeats a call until it is answered.
func (l *workload) insist(r route, c *call) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		attempt := *c
		outcome := l.do(r, &attempt, 10*time.Second).Reply.Outcome
		if outcome != unknown && outcome != retryable {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no answer for %v in %s: %v", patience, c.Partition, &attempt)
		}
	}
}

func (l *workload) scanReceipts(p *partition) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c := &call{Kind: receiptsCall, Partition: p.name, Start: l.now(), Looks: []look{{}}, Reply: reply{Outcome: applied}}
	for it, err := range l.clients[1].client.Browse(ctx, p.name, catena.Prefix(receiptPrefix)) {
		if err != nil {
			return fmt.Errorf("scan the receipts of %s: %w", p.name, err)
		}
		c.Looks[0].Items = append(c.Looks[0].Items, itemOf(it.Key, it.Value))
	}
	l.finish(c)
	return nil
}

// probe demands that a write and a read succeed on every shard.
func (l *workload) probe() error {
	return l.probeShards(func(_ catena.Result, err error) error { return err })
}

// probeShards writes to enough partitions to meet every shard, has judge look at each write's end, and demands that a read succeeds.
func (l *workload) probeShards(judge func(catena.Result, error) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience/3)
	defer cancel()
	var group errgroup.Group
	for i := range 8 * shards {
		group.Go(func() error {
			client, name := l.clients[i%len(l.clients)].client, fmt.Sprint(l.prefix, "probe-", i)
			if err := judge(client.Commit(ctx, catena.NewTxn(name).WithID(catena.NamedID(fmt.Sprint(l.tags.Add(1)))).Add("n", 1))); err != nil {
				return err
			}
			_, err := client.Get(ctx, name, "n")
			return err
		})
	}
	return group.Wait()
}
