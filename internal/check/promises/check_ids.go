package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// A violation is a broken promise, with the evidence.
type violation struct {
	Promise   string
	Partition string
	Evidence  string
}

func (v violation) String() string {
	return fmt.Sprintf("VIOLATION of %q %s: %s", v.Promise, v.Partition, v.Evidence)
}

// The promises that a history can break.
const (
	promiseFinal      = "an ID's first outcome is final and replayed field for field"
	promiseOnce       = "a write takes effect once"
	promiseNoEffect   = "a call that reports no effect has none"
	promiseReuse      = "an ID is invalid with another body, and only then"
	promiseWindow     = "an expiring ID is remembered for its window, and never run after it"
	promiseDurable    = "acknowledged writes survive"
	promiseVersions   = "versions never repeat"
	promiseSerial     = "commits are serializable"
	promiseSnapshot   = "a read sees one snapshot"
	promiseRealTime   = "the order respects real time"
	promiseTyped      = "a valid call has one of the documented outcomes"
	promiseRoom       = "a full disk turns away only new writes, as retryable"
	promiseFreeze     = "nothing is written between a freeze and its thaw"
	promiseThaw       = "a freeze turns away only new writes, and only until its thaw"
	promisePeek       = "a peek writes nothing"
	promiseSettlement = "Resolve settles an ID"
)

// A checker checks the calls of one partition.
type checker struct {
	partition string
	freezes
	receipts   map[string]item // nil if the partition has none
	violations []violation
}

func (k *checker) fail(promise, format string, args ...any) {
	k.violations = append(k.violations, violation{promise, k.partition, fmt.Sprintf(format, args...)})
}

func show(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

// check returns every violation in a history. It does not search: the versions in the
// replies name one order, and that order must explain everything. So it cannot time out.
func check(calls []*call) []violation {
	var violations []violation
	spans := freezesIn(calls)
	for _, calls := range groupBy(calls, func(c *call) string { return c.Partition }) {
		k := &checker{partition: calls[0].Partition, freezes: spans}
		k.checkPartition(calls)
		violations = append(violations, k.violations...)
	}
	return violations
}

func groupBy(calls []*call, key func(*call) string) [][]*call {
	byKey := map[string][]*call{}
	for _, c := range calls {
		byKey[key(c)] = append(byKey[key(c)], c)
	}
	var groups [][]*call
	for _, name := range slices.Sorted(maps.Keys(byKey)) {
		groups = append(groups, byKey[name])
	}
	return groups
}

func (k *checker) checkPartition(calls []*call) {
	var writes []*call
	for _, c := range calls {
		k.checkOutcome(c)
		k.checkTurnedAway(c)
		switch c.Kind {
		case receiptsCall:
			k.receipts = map[string]item{}
			for _, it := range c.Looks[0].Items {
				k.receipts[it.Key] = it
			}
		case commitCall, updateCall, resolveCall:
			writes = append(writes, c)
		}
	}
	var fates []*fate
	for _, attempts := range groupBy(writes, func(c *call) string { return c.ID }) {
		if f := k.fateOf(attempts); f != nil {
			fates = append(fates, f)
		}
	}
	k.checkNames(writes, fates)
	k.checkReceipts(fates)
	k.checkOrder(fates, calls)
}

func (k *checker) checkOutcome(c *call) {
	allowed := []string{applied, retryable, unknown}
	switch c.Kind {
	case commitCall:
		allowed = append(allowed, refused, conflict, tooOld)
	case updateCall:
		allowed = append(allowed, refused, conflict, tooOld, aborted)
	case resolveCall:
		allowed = append(allowed, refused, tooOld)
	case readCall:
		allowed = append(allowed, conflict)
	}
	reused := c.Reply.Outcome == invalid && c.Reply.Reason == idReused && len(c.Bodies) > 0
	if !reused && !slices.Contains(allowed, c.Reply.Outcome) {
		k.fail(promiseTyped, "%v", c)
	}
	if c.Reply.Reason == diskFull && (c.Kind == readCall || c.Reply.Outcome != retryable && c.Reply.Outcome != unknown) {
		k.fail(promiseRoom, "%v", c)
	}
	if c.Peek && (c.final() && !c.Reply.Replay || c.Reply.Reason == frozen || c.Reply.Reason == diskFull) || !c.Peek && c.Reply.Reason == noOutcome {
		k.fail(promisePeek, "%v", c)
	}
	if c.Reply.Outcome == tooOld && c.Name == "" && (!c.Expiring || c.End < c.Expiry-int64(clockSlack)) {
		k.fail(promiseWindow, "too old within the window: %v", c)
	}
}

// A fate is the one outcome of an ID, which took place between start and end.
type fate struct {
	reply      reply
	bodies     []*body // the one that was applied, or those that may have been refused
	start, end int64
	reported   bool // by a reply, and not only by its receipt
	calls      []*call
}

func (c *call) final() bool { return c.Reply.Outcome == applied || c.Reply.Outcome == refused }

// mayHaveRun reports whether c's outcome leaves open that it gave the ID its fate.
func (c *call) mayHaveRun() bool {
	return !c.Peek && (c.final() || c.Reply.Outcome == unknown || c.Reply.Outcome == tooOld)
}

// fateOf checks the calls of one ID against each other.
// It returns nil if they had no effect on the data and tell nothing about it.
func (k *checker) fateOf(calls []*call) *fate {
	calls = slices.DeleteFunc(calls, (*call).metAnother)
	slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.End, b.End) })
	k.checkFree(calls)
	f := &fate{start: math.MaxInt64, end: math.MaxInt64, calls: calls}
	if i := slices.IndexFunc(calls, (*call).final); i >= 0 {
		f.reply, f.end, f.reported = calls[i].Reply, calls[i].End, true
		k.checkReplays(f)
	} else if !k.findReceipt(f) {
		return nil
	}
	k.checkFrozenID(f)
	if f.reply.Reason == cancelled {
		k.checkCancelled(f)
		return nil
	}
	for _, c := range calls {
		if c.Reply.Outcome == tooOld {
			f.end = min(f.end, c.End)
		}
		if c.Reply.Outcome == aborted {
			k.fail(promiseNoEffect, "Update returned its function's error, but the ID is not cancelled: %v", calls)
		}
	}
	if !k.findBodies(f) {
		return nil
	}
	if c := calls[0]; c.Expiring && f.start > c.Expiry+int64(clockSlack) {
		k.fail(promiseWindow, "ran %d ms after it expired: %v", (f.start-c.Expiry)/1e6, calls)
	}
	return f
}

// checkFree demands that an ID counts as used only after a call that may have used it.
func (k *checker) checkFree(calls []*call) {
	for _, c := range calls {
		used := func(other *call) bool { return other.mayHaveRun() && other.Start < c.End }
		if c.Reply.Reason == idReused && !slices.ContainsFunc(calls, used) {
			k.fail(promiseReuse, "no call can have used the ID up: %v", calls)
		}
	}
}

func (k *checker) checkReplays(f *fate) {
	originals := 0
	for _, c := range f.calls {
		late := c.Start > f.end
		switch {
		case c.final() && !c.Reply.same(f.reply):
			k.fail(promiseFinal, "two outcomes: %v", f.calls)
			return
		case late && c.Reply.Outcome == conflict && c.Kind == commitCall:
			k.fail(promiseFinal, "a conflict instead of a replay: %v", f.calls)
		case late && c.Reply.Reason == noOutcome:
			k.fail(promiseFinal, "a peek has missed the outcome: %v", f.calls)
		case late && c.Reply.Reason == diskFull:
			k.fail(promiseRoom, "turned away instead of replayed: %v", f.calls)
		case late && c.Reply.Reason == frozen:
			k.fail(promiseThaw, "turned away instead of replayed: %v", f.calls)
		case c.final() && !c.Reply.Replay:
			originals++
			if late || originals > 1 {
				k.fail(promiseOnce, "a later outcome is not marked as a replay: %v", f.calls)
			}
		}
	}
}

// findReceipt learns the fate of an ID that no reply told, from the receipt that its body left.
func (k *checker) findReceipt(f *fate) bool {
	open := false
	for _, c := range f.calls {
		open = open || c.Reply.Outcome == unknown
		for _, b := range c.Bodies {
			if it, found := k.receipts[receiptKey(b.Tag)]; found {
				f.reply = reply{Outcome: applied, Op: -1, Version: it.Version, Counters: []int64{b.Tag}}
				return true
			}
		}
	}
	if open && k.receipts == nil {
		k.fail(promiseSettlement, "never settled: %v", f.calls)
	}
	return false
}

func (k *checker) checkCancelled(f *fate) {
	if !slices.ContainsFunc(f.calls, func(c *call) bool { return c.Kind != commitCall && !c.Peek && c.Start < f.end }) {
		k.fail(promiseSettlement, "cancelled though nobody resolved it: %v", f.calls)
	}
}

// findBodies works out which bodies can have earned the fate, and from when.
func (k *checker) findBodies(f *fate) bool {
	tags := map[int64]bool{}
	for _, c := range f.calls {
		for _, b := range c.Bodies {
			tags[b.Tag] = true
		}
	}
	eligible := maps.Clone(tags)
	if n := len(f.reply.Counters); len(tags) > 1 && n > 0 {
		eligible = map[int64]bool{f.reply.Counters[n-1]: true}
	}
	for _, c := range f.calls {
		if c.Kind != commitCall || c.AsRun {
			continue
		}
		own := c.Bodies[0].Tag
		if c.final() {
			maps.DeleteFunc(eligible, func(tag int64, _ bool) bool { return tag != own })
		} else if c.Reply.Reason == idReused {
			delete(eligible, own)
		}
	}
	for _, c := range f.calls {
		if c.Reply.Reason == idReused && (c.AsRun || c.Kind == updateCall) {
			k.fail(promiseReuse, "the runs of an update may differ: %v", f.calls)
		}
		for _, b := range c.Bodies {
			if eligible[b.Tag] && c.mayHaveRun() && c.Start < f.end {
				f.bodies, f.start = append(f.bodies, b), min(f.start, c.Start)
			}
		}
	}
	if len(eligible) == 0 && len(tags) > 0 {
		k.fail(promiseReuse, "the outcome belongs to no one body: %v", f.calls)
	} else if len(f.bodies) == 0 {
		k.fail(promiseNoEffect, "no call can have caused the outcome: %v", f.calls)
	}
	return len(f.bodies) > 0
}

func (f *fate) receipt() (_ item, leaves bool) {
	b := f.bodies[0]
	key := b.Ops[len(b.Ops)-1].Key
	return item{Key: key, Kind: counterKind, Counter: b.Tag, Version: f.reply.Version}, f.reply.Outcome == applied && strings.HasPrefix(key, receiptPrefix)
}

// checkReceipts demands the receipt of each applied write, at its version, and no other.
func (k *checker) checkReceipts(fates []*fate) {
	if k.receipts == nil {
		return
	}
	left := maps.Clone(k.receipts)
	for _, f := range fates {
		want, leaves := f.receipt()
		if !leaves {
			continue
		}
		if left[want.Key] != want {
			k.fail(promiseDurable, "the receipt is %+v, want %+v: %v", left[want.Key], want, f.calls)
		}
		delete(left, want.Key)
	}
	for _, it := range left {
		k.fail(promiseNoEffect, "a write that was not applied left the receipt %+v", it)
	}
}
