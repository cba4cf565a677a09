package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/catena"
)

const (
	promiseFeedOrder = "the change feed has each applied transaction once, in its partition's order"
	promiseFeedState = "replaying the change feed gives the stored state"
	// omittedKind stands for a large value that the feed no longer has.
	omittedKind = "omitted"
)

// A fed is a transaction of the change feed, or a part of its snapshot.
type fed struct {
	partition, id string
	version       uint64
	time          time.Time
	snapshot      bool
	restored      bool
	changes       []fedChange
}

type fedChange struct {
	item
	prefix bool
	// added is set if the feed says by how much a counter has changed.
	added *int64
}

// A feedSource passes take what follows the cursor, or a snapshot if that is empty, until take returns false or something fails.
type feedSource func(ctx context.Context, cursor string, prefixes []string, take func(_ []fed, cursor string, caughtUp bool) bool) error

// errFeedFinal marks a failure that says more than "try again".
var errFeedFinal = errors.New("the change feed has failed for good")

// A consumer starts from a snapshot amid the calls and faults, and comes back with its cursor again and again.
type consumer struct {
	name     string
	source   feedSource
	prefixes []string

	cursor string
	// wholeSince is when it first caught up. Every call that began later must be among its transactions, if it was applied.
	wholeSince int64
	partitions map[string]*mirror
	count      int
	violations []violation
}

// A mirror is one partition as the feed has left it.
type mirror struct {
	items        map[string]item
	last         fed
	transactions map[string]uint64
}

// startConsumers turns the feed on. They go on until stop, and again in auditFeed.
func (l *workload) startConsumers(c *cluster) (stop func() error, _ error) {
	if !l.options.Feed || l.options.Disk > 0 {
		return func() error { return nil }, nil
	}
	if _, err := c.tool("feed", "--keep", "24h"); err != nil {
		return nil, err
	}
	under := func(families ...string) (prefixes []string) {
		for _, family := range families {
			prefixes = append(prefixes, l.prefix+family)
		}
		return prefixes
	}
	l.consumers = []*consumer{
		{name: "go", source: l.feedInGo, prefixes: under("")},
		{name: "grpc", source: l.feedInGRPC, prefixes: under("0", "10", "span-", "saves-", "rewound-0")},
		{name: "json", source: l.feedInJSON, prefixes: under("3", "lease-", "crowd-0", "rewound-1")},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	failures := make([]error, len(l.consumers))
	for i, c := range l.consumers {
		c.partitions = map[string]*mirror{}
		running.Go(func() {
			for ctx.Err() == nil && failures[i] == nil {
				failures[i] = l.consume(ctx, c, func(bool) bool { return rand.IntN(100) > 0 })
			}
		})
	}
	return func() error {
		cancel()
		running.Wait()
		return errors.Join(failures...)
	}, nil
}

// consume reads from one opening of the feed, while more says so. It returns only failures that are final.
func (l *workload) consume(ctx context.Context, c *consumer, more func(caughtUp bool) bool) error {
	err := c.source(ctx, c.cursor, c.prefixes, func(transactions []fed, cursor string, caughtUp bool) bool {
		for _, t := range transactions {
			c.take(t)
		}
		if c.cursor = cursor; caughtUp && c.wholeSince == 0 {
			c.wholeSince = l.now()
		}
		return more(caughtUp)
	})
	if errors.Is(err, errFeedFinal) {
		return fmt.Errorf("the consumer by %s: %w", c.name, err)
	} else if err != nil {
		time.Sleep(20 * time.Millisecond)
	}
	return nil
}

func (c *consumer) violate(promise, partition, format string, args ...any) {
	c.violations = append(c.violations, violation{promise, partition, "by " + c.name + ", " + fmt.Sprintf(format, args...)})
}

func (c *consumer) follows(partition string) bool {
	return slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(partition, prefix) })
}

func (c *consumer) mirrorOf(partition string) *mirror {
	if c.partitions[partition] == nil {
		c.partitions[partition] = &mirror{items: map[string]item{}, last: fed{snapshot: true}, transactions: map[string]uint64{}}
	}
	return c.partitions[partition]
}

func (c *consumer) take(t fed) {
	m := c.mirrorOf(t.partition)
	inOrder := t.version > m.last.version && (m.last.snapshot || !t.snapshot) || t.version == m.last.version && t.snapshot && m.last.snapshot
	if !inOrder || t.time.Before(m.last.time) || !c.follows(t.partition) {
		c.violate(promiseFeedOrder, t.partition, "version %d of %v comes after version %d of %v", t.version, t.time, m.last.version, m.last.time)
	}
	if t.restored {
		clear(m.transactions) // an undone ID may run again
	}
	if earlier, twice := m.transactions[t.id]; twice {
		c.violate(promiseFeedOrder, t.partition, "the ID %q comes at the versions %d and %d", t.id, earlier, t.version)
	} else if t.id != "" {
		m.transactions[t.id] = t.version
	}
	for _, change := range t.changes {
		if before := m.items[change.Key]; change.added != nil && !t.changes[0].prefix && before.Counter+*change.added != change.Counter {
			c.violate(promiseFeedState, t.partition, "version %d adds %d to %+v, and leaves %d", t.version, *change.added, before, change.Counter)
		}
		switch {
		case change.prefix:
			maps.DeleteFunc(m.items, func(key string, _ item) bool { return strings.HasPrefix(key, change.Key) })
		case change.Kind == "":
			delete(m.items, change.Key)
		default:
			m.items[change.Key] = change.item
		}
	}
	t.changes = nil
	m.last = t
	c.count++
}

// catchUp reads all that has committed.
func (l *workload) catchUp(c *consumer) error {
	for done, count, movedAt := false, c.count, time.Now(); !done; {
		ctx, cancel := context.WithTimeout(context.Background(), patience/3)
		err := l.consume(ctx, c, func(caughtUp bool) bool { done = caughtUp; return !done })
		if cancel(); err != nil {
			return err
		}
		if c.count > count {
			count, movedAt = c.count, time.Now()
		} else if !done && time.Since(movedAt) > patience {
			return fmt.Errorf("the consumer by %s has got nothing for %v, and has not caught up", c.name, patience)
		}
	}
	return nil
}

// auditFeed follows the audit, so the history has every ID's outcome.
func (l *workload) auditFeed() error {
	for _, c := range l.consumers {
		if err := l.catchUp(c); err != nil {
			return err
		}
		c.checkAgainst(slices.Concat(l.all(), l.allSpanning()))
		for _, p := range l.partitions {
			if c.follows(p.name) {
				c.mirrorOf(p.name)
			}
		}
		for _, partition := range slices.Sorted(maps.Keys(c.partitions)) {
			if err := l.compare(c, partition); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *consumer) checkAgainst(calls []*call) {
	began := map[[2]string]int64{}
	for _, call := range calls {
		if id := [2]string{call.Partition, call.ID}; began[id] == 0 || call.Start < began[id] {
			began[id] = call.Start
		}
	}
	for _, call := range calls {
		// An update that only reads commits nothing.
		if !call.hasID() || call.Kind == updateCall || strings.HasPrefix(call.ID, noID) || !c.follows(call.Partition) {
			continue
		}
		version, seen := c.mirrorOf(call.Partition).transactions[call.ID]
		due := c.wholeSince > 0 && began[[2]string{call.Partition, call.ID}] > c.wholeSince
		if r := &call.Reply; r.Outcome == applied && (seen || due) && version != r.Version || r.Outcome == refused && seen {
			c.violate(promiseFeedOrder, call.Partition, "the feed has the version %d for %v", version, call)
		}
	}
}

// compare looks again for as long as keys that expire change the partition.
func (l *workload) compare(c *consumer, partition string) error {
	for m := c.partitions[partition]; ; {
		stored, err := l.storedIn(partition)
		if err != nil || maps.Equal(stored, m.items) {
			return err
		}
		compared := m.last.version
		if err := l.catchUp(c); err != nil {
			return err
		} else if m.last.version > compared {
			continue
		}
		for _, key := range slices.Concat(slices.Collect(maps.Keys(stored)), slices.Collect(maps.Keys(m.items))) {
			if stored[key] != m.items[key] {
				c.violate(promiseFeedState, partition, "%+v is stored, and the feed leaves %+v", stored[key], m.items[key])
				break
			}
		}
		return nil
	}
}

func (l *workload) storedIn(partition string) (map[string]item, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	stored := map[string]item{}
	for it, err := range l.clients[0].client.Browse(ctx, partition, catena.Range{}) {
		if err != nil {
			return nil, fmt.Errorf("scan %s: %w", partition, err)
		}
		stored[it.Key] = itemOf(it.Key, it.Value)
	}
	return stored, nil
}

// tallyFeed counts what the consumers have had, and returns their violations and what a run must show of them.
func (h *history) tallyFeed(counts map[string]int) (violations []violation, needs []string) {
	for _, c := range h.consumers {
		name := "transactions fed by " + c.name
		for _, m := range c.partitions {
			counts[name] += len(m.transactions)
		}
		violations, needs = append(violations, c.violations...), append(needs, name)
	}
	return violations, needs
}
