package promises

import (
	"fmt"
	"slices"
	"time"
)

const (
	ownedFamily     = "owned-"
	ownedPartitions = 3
	ownedWrites     = "applied writes of owners"
)

// An owner alone writes to its partitions. It settles each write, and then reads all their keys, before it makes the next.
// So its model is exact, but for when a key that is due goes.
type owner struct {
	partitions []string
	// pages are the last read, and state is what it found, with flat keys.
	pages []look
	state state

	// write is the one since that read, if any. doubtful says that an attempt of it may yet run.
	write    *deed
	doubtful bool
	// deeds has the writes that may have been applied, by ID.
	deeds map[string]*deed
}

func newOwner(prefix string, number int) *owner {
	o := &owner{deeds: map[string]*deed{}}
	for i := range ownedPartitions {
		o.partitions = append(o.partitions, fmt.Sprint(prefix, ownedFamily, number, "-", i))
	}
	return o
}

// stepOwner makes one call.
func (w *worker) stepOwner(o *owner, timeout time.Duration) {
	switch d := o.write; {
	case d == nil && o.pages != nil:
		o.write, o.doubtful = &deed{call: w.combine(o), before: o.state, start: w.now(), sent: time.Now().UnixMilli(), doubt: w.clockDoubt().Milliseconds()}, false
		w.sendOwned(o, commitCall, timeout)
	case d != nil && !d.settled:
		w.sendOwned(o, pick(w, []string{commitCall, commitCall, resolveCall}), timeout)
	case d != nil && d.call.final() && w.chance(15):
		if c := w.attemptOf(d, commitCall, timeout); c.mustBeBelieved() && (!c.Reply.same(d.call.Reply) || !c.Reply.Replay) {
			w.judged.fail(promiseFinal, c.Partition, "%v follows %v", c, d)
		}
	default:
		w.readOwned(o, timeout)
	}
}

func (w *worker) attemptOf(d *deed, kind string, timeout time.Duration) *call {
	c := d.call.again(kind)
	c.Start = w.now()
	attempt(w.routeBy(w.interfaceFor(c)), c, timeout)
	c.End = w.now()
	var k checker
	k.checkOutcome(c)
	for _, v := range k.violations {
		w.judged.fail(v.Promise, c.Partition, "%s, of %v", v.Evidence, d)
	}
	return c
}

func (c *call) mustBeBelieved() bool { return !c.unanswered() && c.Reply.Outcome != tooOld }

// sendOwned makes one more attempt of o's write, or resolves it.
func (w *worker) sendOwned(o *owner, kind string, timeout time.Duration) {
	d := o.write
	c := w.attemptOf(d, kind, timeout)
	if c.Reply.Outcome == unknown || o.doubtful && (c.Reply.Outcome == retryable || c.Reply.Outcome == conflict) {
		o.doubtful = true
		return
	}
	d.call.Reply, d.call.Via, d.call.Start, d.call.End = c.Reply, c.Via, d.start, c.End
	if d.settle(time.Now().UnixMilli()); len(d.after) == 0 {
		w.judged.fail(promiseSerial, c.Partition, "nothing explains %v", d)
	}
	if c.Reply.Outcome == applied || c.Reply.Outcome == tooOld {
		o.deeds[c.sentID()] = d
	}
	if c.Reply.Outcome == applied && !c.Reply.Replay {
		if w.judged.count(ownedWrites); w.pairs.note(d.call, interfaceOf(c), d.before, d.sent) && !w.judged.has(allPairs) {
			w.judged.count(allPairs)
		}
	}
}

func (w *worker) readOwned(o *owner, timeout time.Duration) {
	c := &call{Kind: readCall, Spans: true, Partition: pick(w, o.partitions)}
	for _, partition := range o.partitions {
		c.Looks = append(c.Looks, look{Partition: partition, Reverse: w.chance(30)})
	}
	if attempt(w.routeBy(pick(w, w.options.interfaces())), c, timeout); c.Reply.Outcome != applied {
		if !c.unanswered() {
			w.judged.fail(promiseTyped, c.Partition, "%v", c)
		}
		return
	}
	found := flatState(c.Looks)
	if d := o.write; d != nil && len(d.after) > 0 && !d.leaves(found, time.Now().UnixMilli()) {
		w.judged.fail(promiseOnlyNamed, c.Partition, "a read by %s found %s after %v", c.Via, show(found), d)
	}
	o.pages, o.state, o.write = c.Looks, found, nil
}

// auditOwners brings each last write to its end, and tells which pairs the run has met.
func (l *workload) auditOwners() error {
	if len(l.owners) == 0 {
		return nil
	}
	w := l.newWorker(-5)
	for _, o := range l.owners {
		for giveUp := time.Now().Add(patience); o.write != nil; time.Sleep(5 * time.Millisecond) {
			if w.stepOwner(o, 2*time.Second); time.Now().After(giveUp) && o.write != nil {
				return fmt.Errorf("no answer for %v to %v", patience, o.write)
			}
		}
	}
	valid, missing := len(l.options.validPairs()), l.pairs.missing
	l.logf("applied writes have had %d of %d pairs of properties; the first of the others: %q", valid-len(missing), valid, missing[:min(len(missing), 5)])
	return nil
}

func (l *workload) ownerOf(partition string) *owner {
	if i := slices.IndexFunc(l.owners, func(o *owner) bool { return slices.Contains(o.partitions, partition) }); i >= 0 {
		return l.owners[i]
	}
	return nil
}

func ownerNeeds(o *Options) (needs []string) {
	if o.Owners > 0 {
		needs = append(needs, ownedWrites)
	}
	if o.AllPairs {
		needs = append(needs, allPairs)
	}
	return needs
}
