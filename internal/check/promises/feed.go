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
	promiseCaughtUp  = "a feed that has caught up has all that was acknowledged before it was opened"

	fedValues = fedCall + " " + applied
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
	expired       bool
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
	// wholeUpTo is when it last opened a feed that then caught up.
	wholeUpTo int64
	// mu guards partitions while it consumes.
	mu         sync.Mutex
	partitions map[string]*mirror
	// seen has the keys of each transaction, for the history.
	seen []*call
	// owned has the commits in the owners' partitions.
	owned      []fed
	count      int
	violations []violation
}

// A mirror is one partition as the feed has left it.
type mirror struct {
	items        map[string]item
	last         fed
	transactions map[string]arrival
}

// An arrival is a transaction's version, and its consumer's wholeUpTo when it came.
type arrival struct {
	version uint64
	after   int64
}

// feedID tells the transactions of a shared name apart.
func feedID(id string, version uint64) string {
	if strings.HasPrefix(id, sharedPrefix) {
		return fmt.Sprint(id, "@", version)
	}
	return id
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
		{name: "grpc", source: l.feedInGRPC, prefixes: under("0", "10", "span-", "saves-", "rewound-0", ownedFamily, beaconFamily)},
		{name: "json", source: l.feedInJSON, prefixes: under("3", "lease-", "crowd-0", "rewound-1", "names-", ownedFamily, beaconFamily)},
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
	opened := l.now()
	err := c.source(ctx, c.cursor, c.prefixes, func(transactions []fed, cursor string, caughtUp bool) bool {
		for _, t := range transactions {
			c.take(t)
		}
		if c.cursor = cursor; caughtUp && c.wholeSince == 0 {
			c.wholeSince = l.now()
		}
		if caughtUp {
			c.wholeUpTo = opened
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
		c.partitions[partition] = &mirror{items: map[string]item{}, last: fed{snapshot: true}, transactions: map[string]arrival{}}
	}
	return c.partitions[partition]
}

func (c *consumer) item(partition, key string) item {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mirrorOf(partition).items[key]
}

// asCall returns what the transaction says of the keys that the model has.
func (t *fed) asCall(via string) *call {
	c := &call{Kind: fedCall, Via: via, Partition: t.partition, Reply: reply{Outcome: applied, Version: t.version}}
	for _, change := range t.changes {
		if change.Kind == "" {
			change.item = item{Key: change.Key}
		}
		if !change.prefix && !strings.HasPrefix(change.Key, receiptPrefix) {
			c.Looks = append(c.Looks, look{Key: change.Key, Items: []item{change.item}})
		}
	}
	return c
}

func (c *consumer) take(t fed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t.id, c.seen = feedID(t.id, t.version), append(c.seen, t.asCall("feed://"+c.name))
	m := c.mirrorOf(t.partition)
	inOrder := t.version > m.last.version && (m.last.snapshot || !t.snapshot) || t.version == m.last.version && t.snapshot && m.last.snapshot
	if !inOrder || t.time.Before(m.last.time) || !c.follows(t.partition) {
		c.violate(promiseFeedOrder, t.partition, "version %d of %v comes after version %d of %v", t.version, t.time, m.last.version, m.last.time)
	}
	if t.restored {
		clear(m.transactions) // an undone ID may run again
	}
	if earlier, twice := m.transactions[t.id]; twice {
		c.violate(promiseFeedOrder, t.partition, "the ID %q comes at the versions %d and %d", t.id, earlier.version, t.version)
	} else if t.id != "" {
		m.transactions[t.id] = arrival{t.version, c.wholeUpTo}
	}
	if t.expired {
		c.checkExpiry(&t, m)
	} else if !t.snapshot && strings.Contains(t.partition, ownedFamily) {
		c.owned = append(c.owned, t)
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
		l.checkOwned(c)
		l.keepFed(c)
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

// keepFed adds a consumer's transactions to the history. A small disk may drop large values, unless the run needs them for its restores.
func (l *workload) keepFed(c *consumer) {
	modelled := map[string]bool{}
	for _, p := range l.partitions {
		modelled[p.name] = true
	}
	for _, seen := range c.seen {
		seen.Looks = slices.DeleteFunc(seen.Looks, func(got look) bool { return got.Items[0].Kind == omittedKind && !l.options.Restores })
		if modelled[seen.Partition] {
			l.keep(seen)
		}
	}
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
		got, seen := c.mirrorOf(call.Partition).transactions[feedID(call.sentID(), call.Reply.Version)]
		due := c.wholeSince > 0 && began[[2]string{call.Partition, call.ID}] > c.wholeSince
		if r := &call.Reply; r.Outcome == applied && (seen || due) && got.version != r.Version || r.Outcome == refused && seen {
			c.violate(promiseFeedOrder, call.Partition, "the feed has the version %d for %v", got.version, call)
		} else if r.Outcome == applied && call.End < got.after {
			c.violate(promiseCaughtUp, call.Partition, "one that was opened at %v lacked %v", time.Duration(got.after), call)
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
