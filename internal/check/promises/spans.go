package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/catena"
)

// Versions order only one partition's commits, so these calls carry their order in the data. Each counter is a set:
// a write adds a bit that is its own, and whatever returns the counter shows exactly which writes came before it.
// Tokens are keys that move between the partitions, and must always be in exactly one.
const (
	spanPartitions = 12
	setsAtOnce     = 4
	bitsInSet      = 62
	tokens         = 8

	setPrefix   = "set/"
	tokenPrefix = "token/"
	neverKey    = "never"
)

// spans is the partitions of the calls that Span.
type spans struct {
	// open is set once the cluster's level allows the calls.
	open       atomic.Bool
	partitions [spanPartitions]setPartition
	// whereabouts is where each token was last heard of.
	whereabouts [tokens]atomic.Pointer[string]
}

// A setPartition goes on to new sets when one is full. So keys keep appearing in the ranges that are scanned.
type setPartition struct {
	name string
	mu   sync.Mutex
	// used counts the bits that are taken in the sets of this generation. seen has values that they have had.
	generation int
	used       [setsAtOnce]int
	seen       map[string]int64
}

func (s *spans) name(prefix string) {
	for i := range s.partitions {
		s.partitions[i].name, s.partitions[i].seen = fmt.Sprint(prefix, "span-", i), map[string]int64{}
	}
}

func generationPrefix(generation int) string { return fmt.Sprintf("%s%06d/", setPrefix, generation) }

func (p *setPartition) keyLocked(set int) string {
	return fmt.Sprint(generationPrefix(p.generation), set)
}

// known returns a set's key, and a value that it has had.
func (p *setPartition) known(set int) (key string, value int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	key = p.keyLocked(set)
	return key, p.seen[key]
}

// newBit returns an add of a bit that no other write has.
func (p *setPartition) newBit(set int) op {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.used[set] == bitsInSet {
		p.generation, p.used = p.generation+1, [setsAtOnce]int{}
		clear(p.seen)
	}
	add := unbounded(p.keyLocked(set), 1<<p.used[set])
	add.Partition = p.name
	p.used[set]++
	return add
}

func (p *setPartition) newest() look {
	p.mu.Lock()
	defer p.mu.Unlock()
	return scanOf(p.name, generationPrefix(p.generation))
}

func scanOf(partition, prefix string) look {
	keys := catena.Prefix(prefix)
	return look{Partition: partition, Start: keys.Start, End: keys.End}
}

func tokenKey(token int) string { return fmt.Sprint(tokenPrefix, token) }

// tokenValue is large for some, since a moved value travels in the commit's messages.
func tokenValue(token int) string { return fmt.Sprintf("t%d*%d", token, 40<<(token%4*3)) }

func (l *workload) dealTokens() error {
	for token := range tokens * min(l.options.Spans, 1) {
		home := l.spans.partitions[token].name
		l.spans.whereabouts[token].Store(&home)
		put := op{Kind: "put", Partition: home, Key: tokenKey(token), Value: tokenValue(token)}
		c := &call{Kind: commitCall, Spans: true, Partition: home, ID: put.Key, Bodies: []*body{{Ops: []op{put}}}}
		if err := l.insist(l.clients[0], c); err != nil {
			return err
		}
	}
	return nil
}

func (l *workload) openSpans() error {
	l.spans.open.Store(true)
	return nil
}

// auditSpans reads everything in one snapshot.
func (l *workload) auditSpans() error {
	if l.options.Spans == 0 {
		return nil
	}
	return l.insist(l.clients[0], l.readOfAllSpans())
}

func (l *workload) readOfAllSpans() *call {
	c := &call{Kind: readCall, Spans: true, Partition: l.spans.partitions[0].name}
	for i := range l.spans.partitions {
		name := l.spans.partitions[i].name
		c.Looks = append(c.Looks, scanOf(name, setPrefix), scanOf(name, tokenPrefix))
	}
	return c
}

func (w *worker) stepSpans() {
	if !w.spans.open.Load() {
		return
	}
	switch n := w.random.IntN(100); {
	case n < 45:
		w.commitSpan(w.spanCommit())
	case n < 55:
		w.moveToken()
	case n < 65:
		w.updateSpan()
	case n < 70:
		w.findTokens()
	case n < 75:
		c := w.spanCommit()
		w.together(w.timeout, c, c.again(commitCall), c.again(pick(w, []string{commitCall, resolveCall})))
	case n < 80:
		if c := pick(w, w.allSpanning()); c.Kind == commitCall {
			w.repeat(c)
		}
	default:
		w.readSpan(w.somePartitions())
	}
}

// somePartitions draws one to all of them, and the first few most often.
func (w *worker) somePartitions() (chosen []*setPartition) {
	among := pick(w, []int{4, spanPartitions})
	for _, i := range w.random.Perm(among)[:min(among, pick(w, []int{1, 1, 2, 2, 2, 2, 3, 3, 4, spanPartitions}))] {
		chosen = append(chosen, &w.spans.partitions[i])
	}
	return chosen
}

// spanWrite returns a write with no operations yet. Its home need not be among their partitions.
func (w *worker) spanWrite(kind, home string) (*call, *body) {
	if w.chance(10) {
		home = w.spans.partitions[w.random.IntN(spanPartitions)].name
	}
	c := w.newWrite(kind, &partition{name: home, receipts: true})
	c.Spans, c.Bodies = true, []*body{{Tag: w.tags.Add(1)}}
	return c, c.Bodies[0]
}

func (w *worker) spanCommit() *call {
	partitions := w.somePartitions()
	c, b := w.spanWrite(commitCall, partitions[0].name)
	for i, p := range partitions {
		for j, set := range w.random.Perm(setsAtOnce)[:1+w.random.IntN(2)] {
			key, value := p.known(set)
			// A set only grows, so this holds only if it is unchanged.
			unchanged := op{Kind: "at_most", Partition: p.name, Key: key, N: value}
			switch n := w.random.IntN(100); {
			case n < 65 || i+j == 0:
				add := p.newBit(set)
				if w.chance([]int{85, 15}[min(set, 1)]) {
					add.Kind = "credit"
				}
				b.Ops = append(b.Ops, add)
			case n < 85:
				b.Ops = append(b.Ops, op{Kind: "get", Partition: p.name, Key: key})
			case n < 92:
				b.Guards = append(b.Guards, unchanged)
			case n < 98:
				b.Ops = append(b.Ops, unchanged)
			default:
				b.Ops = append(b.Ops, op{Kind: "exists", Partition: p.name, Key: neverKey})
			}
		}
	}
	w.random.Shuffle(len(b.Ops), func(i, j int) { b.Ops[i], b.Ops[j] = b.Ops[j], b.Ops[i] })
	return c
}

// commitSpan often reads a key the moment that its write is answered, when a guest has not applied it yet.
func (w *worker) commitSpan(c *call) {
	if w.do(w.route(), c, w.timeout()).Reply.Outcome == applied && w.chance(50) {
		o := pick(w, c.Bodies[0].Ops)
		w.do(pick(w, w.clients), &call{Kind: readCall, Spans: true, Partition: o.Partition, Looks: []look{{Partition: o.Partition, Key: o.Key}}}, w.timeout())
	}
	w.followUp(c)
}

func (w *worker) moveToken() {
	token, to := w.random.IntN(tokens), &w.spans.partitions[w.random.IntN(spanPartitions)]
	from := *w.spans.whereabouts[token].Load()
	if from == to.name {
		return
	}
	c, b := w.spanWrite(commitCall, pick(w, []string{from, to.name}))
	b.Ops = []op{to.newBit(w.random.IntN(setsAtOnce)), {Kind: "move_to", Partition: from, Key: tokenKey(token), ToPartition: to.name, To: tokenKey(token)}}
	if w.commitSpan(c); c.Reply.Outcome == applied {
		w.spans.whereabouts[token].Store(&to.name)
	}
}

func (w *worker) findTokens() {
	c := &call{Kind: readCall, Spans: true, Partition: w.somePartitions()[0].name}
	for i := range w.spans.partitions {
		c.Looks = append(c.Looks, scanOf(w.spans.partitions[i].name, tokenPrefix))
	}
	for _, l := range w.do(w.route(), c, w.timeout()).Looks {
		for token := range tokens {
			if state(l.Items).get(tokenKey(token)).Kind != "" {
				w.spans.whereabouts[token].Store(&l.Partition)
			}
		}
	}
}

func (w *worker) readSpan(partitions []*setPartition) {
	c := &call{Kind: readCall, Spans: true, Partition: partitions[0].name}
	for _, p := range partitions {
		l := p.newest()
		if l.Reverse = w.chance(30); w.chance(60) {
			l = look{Partition: p.name}
			l.Key, _ = p.known(w.random.IntN(setsAtOnce))
		}
		c.Looks = append(c.Looks, l)
	}
	for i, l := range w.do(w.route(), c, w.timeout()).Looks {
		p := partitions[i]
		p.mu.Lock()
		for _, it := range l.Items {
			p.seen[it.Key] = it.Counter
		}
		p.mu.Unlock()
	}
}

// updateSpan adds bits by reading each set and storing it again, so only the guards keep it from losing others' bits.
// What each run has read is recorded as a read.
func (w *worker) updateSpan() {
	partitions := w.somePartitions()
	c, b := w.spanWrite(updateCall, partitions[0].name)
	for _, p := range partitions[:min(len(partitions), 3)] {
		b.Ops = append(b.Ops, p.newBit(w.random.IntN(setsAtOnce)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), w.timeout())
	defer cancel()
	route := pick(w, w.clients)
	c.Via, c.Start = route.label, w.now()
	c.Reply = replyOf(route.client.UpdateWithID(ctx, c.Partition, idOf(c), func(run *catena.Run) error {
		read := &call{Kind: readCall, Spans: true, Via: route.label + "-run", Partition: c.Partition, Start: w.now(), Reply: reply{Outcome: applied}}
		defer w.finish(read)
		for _, o := range b.Ops {
			value, err := run.In(o.Partition).Get(o.Key)
			if err != nil {
				return err
			}
			read.Looks = append(read.Looks, look{Partition: o.Partition, Key: o.Key, Items: []item{itemOf(o.Key, value)}})
			run.In(o.Partition).SetCounter(o.Key, value.Counter+o.N)
		}
		return nil
	}))
	if w.finish(c); !c.final() && w.chance(50) {
		w.do(w.route(), c.again(resolveCall), w.timeout())
	}
}

// tallySpans counts the calls that name several partitions.
func tallySpans(counts map[string]int, calls []*call) {
	for _, c := range calls {
		several := slices.ContainsFunc(c.Looks, func(l look) bool { return l.Partition != c.Partition })
		for _, b := range c.Bodies {
			several = several || slices.ContainsFunc(b.Ops, func(o op) bool { return o.Partition != c.Partition })
			if c.Reply.Outcome == applied && !c.Reply.Replay && b.Ops[len(b.Ops)-1].ToPartition != "" {
				counts["moves between partitions"]++
			}
		}
		if several {
			counts["spanning "+c.Kind+" "+c.Reply.Outcome]++
		}
	}
}
