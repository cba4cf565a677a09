package promises

import (
	"maps"
	"slices"
	"strings"
)

// A restored state is a call whose start and end enclose its time. It is no read: it may have a write that was still on its way down the chain.
const (
	promiseRestored = "a restore has the state of its time"
	promiseRecalled = "a restore has the request IDs of its time"
	promiseNoHalves = "a restore has whole commits, each with all that came before it"
)

// checkRestored demands a position of the timeline for a restored partition. The events are placed.
func (k *checker) checkRestored(line timeline, events []*event, restored *call, calls []*call) {
	floor := 0
	for _, e := range events {
		if e.end < restored.Start {
			floor = max(floor, e.position)
		}
	}
	sight := func(it item) item {
		if !keepsVersions(restored.Via) {
			it.Version = 0
		}
		return it
	}
	var keys state
	receipts := map[string]item{}
	for _, it := range restored.Looks[0].Items {
		if keys.set(it); strings.HasPrefix(it.Key, receiptPrefix) {
			receipts[it.Key] = sight(it)
		}
	}
	// A write may change nothing but its receipt, or its ID.
	for i, f := range line.commits {
		if f.start > restored.End {
			break // a write that follows this one is too late as well, however early it was sent
		}
		if it, leaves := f.receipt(); leaves && receipts[it.Key] == sight(it) || restored.Recalled[f.calls[0].ID].Outcome == applied {
			floor = max(floor, i+1)
		}
	}
	e := &event{end: restored.End, explains: func(s state) bool {
		return slices.EqualFunc(s, keys, func(a, b item) bool { return sight(a) == sight(b) })
	}}
	if !line.search(e, floor) {
		k.fail(promiseRestored, "%v has %s\n  but the state at that time is %s", restored, show(keys), show(line.states[floor]))
		return
	}
	want := map[string]item{}
	for _, f := range line.commits[:e.position] {
		if it, leaves := f.receipt(); leaves {
			want[it.Key] = sight(it)
		}
	}
	if !maps.Equal(receipts, want) {
		k.fail(promiseRestored, "%v has %d receipts, which are not the %d of its state", restored, len(receipts), len(want))
	}
	k.checkIDs(restored, line.commits[:e.position], calls)
}

// checkIDs judges what a restored state, which has these writes, knows of the calls.
func (k *checker) checkIDs(restored *call, present []*fate, calls []*call) {
	has := map[string]bool{}
	for _, f := range present {
		has[f.calls[0].ID] = true
		if got, sent := restored.Repeated[f.calls[0].ID]; sent && !staysDone(f.reply, got) {
			k.fail(promiseOneCall, "%v has the write, and answers %+v to one more attempt of %v", restored, got, f.calls)
		}
	}
	asked := slices.DeleteFunc(slices.Clone(calls), func(c *call) bool { return restored.Recalled[c.ID].Outcome == "" })
	for _, attempts := range groupBy(asked, func(c *call) string { return c.ID }) {
		if got := restored.Recalled[attempts[0].ID]; !recalls(restored, attempts, got, has[attempts[0].ID]) {
			k.fail(promiseRecalled, "%v answers %+v for %v", restored, got, attempts)
		}
	}
}

// recalls reports whether a restored cluster may give this answer to a peek at an ID, whose write it has or lacks.
func recalls(restored *call, attempts []*call, got reply, hasWrite bool) bool {
	some := func(holds func(*call) bool) bool { return slices.ContainsFunc(attempts, holds) }
	switch {
	case got.Outcome == tooOld:
		return attempts[0].Expiring
	case got.Reason == noOutcome:
		return !hasWrite && !some(func(c *call) bool { return c.final() && c.End < restored.Start })
	case got.Outcome == applied && hasWrite, got.Outcome == refused && !hasWrite:
		return some(func(c *call) bool { return c.Start <= restored.End }) && !some(func(c *call) bool { return c.final() && !c.Reply.same(got) })
	}
	return false
}

// checkRestored judges a restored state of all the partitions. The graph has what the answers show, and no real time yet.
func (k *spanChecker) checkRestored(restored *call, writes map[*fate]*node, calls []*call) {
	sets := countersIn(restored)
	var present []*fate
	has := map[*node]bool{}
	for f, n := range writes {
		found, bits := 0, 0
		for _, o := range f.bodies[0].Ops {
			if at := (place{o.Partition, o.Key}); addsBit(o) {
				if bits++; sets[at]&o.N != 0 {
					found, sets[at] = found+1, sets[at]&^o.N
				}
			}
		}
		if has[n] = found == bits; has[n] {
			present = append(present, f)
		}
		switch {
		case found > 0 && found < bits:
			k.fail(promiseNoHalves, "%v has %d of the %d parts of %s", restored, found, bits, n.about())
		case has[n] && f.start > restored.End:
			k.fail(promiseRestored, "%v has the later %s", restored, n.about())
		case !has[n] && f.end < restored.Start:
			k.fail(promiseRestored, "%v lacks the earlier %s", restored, n.about())
		}
	}
	if maps.DeleteFunc(sets, func(_ place, bits int64) bool { return bits == 0 }); len(sets) > 0 {
		k.fail(promiseRestored, "%v has bits of no applied write: %v", restored, sets)
	}
	for n := range has {
		if i := slices.IndexFunc(n.later, func(next *node) bool { return has[next] || next.end < restored.Start }); !has[n] && i >= 0 {
			k.fail(promiseNoHalves, "%v lacks %s\n  which came before %s", restored, n.about(), n.later[i].about())
		}
	}
	k.checkIDs(restored, present, calls)
	k.checkTokens(restored)
	k.checkMoves(present, restored)
}
