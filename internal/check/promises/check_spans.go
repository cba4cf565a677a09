package promises

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	promiseAtomic = "a commit over several partitions is atomic, and one order that respects real time explains all answers"
	promiseMove   = "a moved key is always in exactly one partition, with its value"
)

// A place is a key of a partition.
type place struct{ partition, key string }

// A bitWriter is the applied write that added a bit to a set.
type bitWriter struct {
	bit  int64
	node *node
}

// A spanChecker checks the calls of spans.go. Each answer says of every write to the sets that it
// shows whether that came before it. The history is sound if those facts and real time have no cycle.
type spanChecker struct {
	checker
	graph   graph
	writers map[place][]bitWriter
	// sets has each partition's keys that have a writer, in order.
	sets map[string][]string
}

// checkSpans takes calls whose last is a read of everything.
func checkSpans(calls []*call, frozen freezes) []violation {
	if len(calls) == 0 {
		return nil
	}
	k := &spanChecker{checker: checker{freezes: frozen}, writers: map[place][]bitWriter{}, sets: map[string][]string{}}
	last := calls[len(calls)-1]
	k.findReceipts(calls, last)
	var writes []*call
	for _, c := range calls {
		k.checkOutcome(c)
		if k.checkTurnedAway(c); c.hasID() {
			writes = append(writes, c)
		}
	}
	nodes, fates := map[*fate]*node{}, []*fate(nil)
	for _, attempts := range groupBy(writes, func(c *call) string { return c.ID }) {
		if f := k.fateOf(attempts); f != nil {
			if fates = append(fates, f); f.reply.Outcome == applied {
				nodes[f] = k.addWrite(f)
			}
		}
	}
	k.checkNames(writes, fates)
	for _, keys := range k.sets {
		slices.Sort(keys)
	}
	for _, f := range fates {
		if f.reply.Outcome == applied {
			k.checkApplied(f, nodes[f])
		} else {
			k.checkFailure(f.bodies[0].Ops, f.reply, f.end, f.calls)
		}
	}
	for _, c := range calls {
		if c.Kind == readCall && c.Reply.Outcome == applied {
			k.checkRead(c)
		} else if c.Kind == commitCall && c.Reply.Outcome == conflict {
			k.checkFailure(c.Bodies[0].Guards, c.Reply, c.End, c)
		}
	}
	k.checkMoves(fates, last)
	for _, c := range calls {
		if c.Kind == restoredCall {
			k.checkRestored(c, nodes, writes)
		}
	}
	if cycle := k.graph.cycle(); cycle != nil {
		k.fail(promiseAtomic, "each of these came before the next, and the last before the first:\n  %s", strings.Join(cycle, "\n  "))
	}
	return k.violations
}

func addsBit(o op) bool { return o.Kind == "add" || o.Kind == "credit" }

func countersIn(read *call) map[place]int64 {
	counters := map[place]int64{}
	for _, l := range read.Looks {
		for _, it := range l.Items {
			counters[place{l.Partition, it.Key}] = it.Counter
		}
	}
	return counters
}

// findReceipts takes a bit in the last read for its write's receipt.
func (k *spanChecker) findReceipts(calls []*call, last *call) {
	final := countersIn(last)
	k.receipts = map[string]item{}
	for _, c := range calls {
		for _, b := range c.Bodies {
			if slices.ContainsFunc(b.Ops, func(o op) bool { return addsBit(o) && final[place{o.Partition, o.Key}]&o.N != 0 }) {
				k.receipts[receiptKey(b.Tag)] = item{}
			}
		}
	}
}

func (k *spanChecker) addWrite(f *fate) *node {
	n := k.graph.add(f.start, f.end, func() string { return fmt.Sprint(f.calls, " ", show(f.bodies[0])) })
	for _, o := range f.bodies[0].Ops {
		if at := (place{o.Partition, o.Key}); addsBit(o) {
			if k.writers[at] = append(k.writers[at], bitWriter{o.N, n}); len(k.writers[at]) == 1 {
				k.sets[o.Partition] = append(k.sets[o.Partition], o.Key)
			}
		}
	}
	return n
}

// saw notes that a set had a value at n's place in the order.
func (k *spanChecker) saw(n *node, at place, value int64) {
	for _, w := range k.writers[at] {
		switch {
		case w.node == n:
			continue
		case value&w.bit != 0:
			w.node.precedes(n)
		default:
			n.precedes(w.node)
		}
		value &^= w.bit
	}
	if value != 0 {
		k.fail(promiseNoEffect, "in %v no other applied write has the bits %#x, which this saw: %s", at, value, n.about())
	}
}

func (k *spanChecker) checkApplied(f *fate, n *node) {
	b, counters, got := f.bodies[0], f.reply.Counters, f.reply.Got
	for _, o := range slices.Concat(b.Guards, b.Ops) {
		switch at := (place{o.Partition, o.Key}); {
		case o.Kind == "exists":
			k.fail(promiseSerial, "applied although a condition cannot hold: %s", n.about())
		case o.Kind == "at_most":
			k.saw(n, at, o.N)
		case !f.reported:
		case o.Kind == "add" && len(counters) > 0:
			k.saw(n, at, counters[0]-o.N)
			counters = counters[1:]
		case o.Kind == "get" && len(got) > 0:
			k.saw(n, at, got[0].Counter)
			got = got[1:]
		case o.Kind == "add" || o.Kind == "get":
			k.fail(promiseSerial, "too few results: %s", n.about())
		}
	}
	if f.reported && len(counters)+len(got) > 0 {
		k.fail(promiseSerial, "too many results: %s", n.about())
	}
}

// checkFailure demands that the operation or guard which a reply names can have been the first to fail.
func (k *spanChecker) checkFailure(ops []op, r reply, end int64, about any) {
	earned := r.Op >= 0 && r.Op < len(ops) && !slices.ContainsFunc(ops[:r.Op], func(o op) bool { return o.Kind == "exists" })
	if earned {
		o := ops[r.Op]
		grew := func(w bitWriter) bool { return o.N&w.bit == 0 && w.node.start < end }
		earned = (o.Kind == "exists" || o.Kind == "move_to") && r.Reason == "MISSING" ||
			o.Kind == "at_most" && r.Reason == "ABOVE_CEILING" && slices.ContainsFunc(k.writers[place{o.Partition, o.Key}], grew)
	}
	if !earned {
		k.fail(promiseSerial, "nothing explains %v\n  of %s", about, show(ops))
	}
}

func (k *spanChecker) checkRead(c *call) {
	n := k.graph.add(c.Start, c.End, func() string { return show(c) })
	for _, l := range c.Looks {
		items := state(slices.SortedFunc(slices.Values(l.Items), func(a, b item) int { return cmp.Compare(a.Key, b.Key) }))
		switch {
		case l.Next != "":
			k.fail(promiseSnapshot, "a short scan ended early: %s", show(c))
		case l.Start != tokenPrefix && !strings.HasPrefix(l.Key, tokenPrefix):
			for _, key := range k.setsUnder(l, items) {
				k.saw(n, place{l.Partition, key}, items.get(key).Counter)
			}
		}
	}
	k.checkTokens(c)
}

// checkTokens demands each token once of a call that has looked for them.
func (k *spanChecker) checkTokens(c *call) {
	found := map[string]int{}
	for _, l := range c.Looks {
		if l.Start == tokenPrefix {
			found[""]++
			for _, it := range l.Items {
				found[it.Key+" "+it.Value]++
			}
		}
	}
	want := map[string]int{"": spanPartitions}
	for token := range tokens {
		want[tokenKey(token)+" "+tokenValue(token)] = 1
	}
	if len(found) > 0 && !maps.Equal(found, want) {
		k.fail(promiseMove, "%s", show(c))
	}
}

// setsUnder returns the keys that a look has found, or has found missing although they have a writer.
func (k *spanChecker) setsUnder(l look, found state) (keys []string) {
	for _, it := range found {
		keys = append(keys, it.Key)
	}
	if l.Key == "" {
		all := k.sets[l.Partition]
		first, _ := slices.BinarySearch(all, l.Start)
		end, _ := slices.BinarySearch(all, l.End)
		keys = append(keys, all[first:end]...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// checkMoves demands that each token has ended where the applied moves leave it.
func (k *spanChecker) checkMoves(fates []*fate, last *call) {
	balance := map[place]int{}
	for _, f := range fates {
		for _, o := range f.bodies[0].Ops {
			switch {
			case f.reply.Outcome != applied:
			case o.Kind == "put":
				balance[place{o.Partition, o.Key}]++
			case o.Kind == "move_to":
				balance[place{o.Partition, o.Key}]--
				balance[place{o.ToPartition, o.To}]++
			}
		}
	}
	for _, l := range last.Looks {
		for _, it := range l.Items {
			if l.Start == tokenPrefix {
				balance[place{l.Partition, it.Key}]--
			}
		}
	}
	if maps.DeleteFunc(balance, func(_ place, n int) bool { return n == 0 }); len(balance) > 0 {
		k.fail(promiseMove, "the applied moves leave so many more than %v found: %v", last, balance)
	}
}
