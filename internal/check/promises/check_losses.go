package promises

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	promiseLossBounded = "a forced recovery loses only writes that came after the folders which it goes on from"

	paymentsKept  = "payments that no recovery could lose"
	paymentsSplit = "payments that a loss has split"

	// guestLag is how long after its answer a guest of whole chains may still be applying its part.
	guestLag = 2 * time.Second
)

func (p *payment) String() string { return fmt.Sprint(show(p.call.Bodies[0].Ops), " ", p.attempts) }

func (p *payment) wasCancelled() bool {
	return slices.ContainsFunc(p.attempts, func(c *call) bool { return c.Reply.Reason == cancelled })
}

// runs returns when the payment was applied, as far as its answers tell.
func (p *payment) runs() (runs []period) {
	for _, c := range p.attempts {
		switch {
		case c.Reply.Outcome != applied:
		case !c.Reply.Replay:
			runs = append(runs, period{c.Start, c.End})
		case len(runs) == 0:
			runs = append(runs, period{p.attempts[0].Start, c.End})
		}
	}
	return runs
}

// mayLose reports whether a forced recovery can have lost a run, or a part of it that came up to lag after its answer.
func (all *payments) mayLose(run period, lag time.Duration) bool {
	return slices.ContainsFunc(all.losses, func(loss period) bool { return run.from < loss.to && run.to > loss.from-int64(lag) })
}

// check judges the payments by the counters that are stored at the end. It uses those up.
func (all *payments) check(stored map[place]int64, j *judged) {
	type homeVersion struct {
		home    string
		version uint64
	}
	all.checkNames(stored, j)
	versions := map[homeVersion]*call{}
	for _, p := range all.all {
		for _, c := range p.attempts {
			at, reused := homeVersion{c.Partition, c.Reply.Version}, p.shared && c.Reply.Reason == idReused
			switch outcome := c.Reply.Outcome; {
			case c.Start < all.imported:
			case outcome == applied && !c.Reply.Replay && versions[at] != nil:
				j.fail(promiseVersions, c.Partition, "%v and %v", versions[at], c)
			case outcome == applied && !c.Reply.Replay:
				versions[at] = c
			case outcome != applied && outcome != tooOld && !c.unanswered() && !reused && c.Reply.Reason != cancelled && c.Reply.Reason != "CLOCK_AHEAD":
				j.fail(promiseTyped, c.Partition, "%v", c)
			}
		}
		all.checkParts(p, stored, j)
	}
	for at, left := range stored {
		if left != 0 {
			j.fail(promiseSerial, at.partition, "%q has %d more than the payments explain", at.key, left)
		}
	}
}

// checkNames demands that no later call pays a partition under a name that is still kept for a payment which that partition has.
func (all *payments) checkNames(stored map[place]int64, j *judged) {
	holders := map[place]*payment{}
	for _, p := range all.all {
		for _, partition := range p.partitions {
			switch name := (place{partition, p.call.Name}); {
			case !p.shared || stored[place{partition, p.key()}] == 0:
			case holders[name] != nil && holders[name].runs()[0].to < p.attempts[0].Start:
				j.fail(promiseOnce, partition, "%v follows %v", p, holders[name])
			case p.call.Keep == longKeep && len(p.runs()) > 0:
				holders[name] = p
			}
		}
	}
}

func (all *payments) checkParts(p *payment, stored map[place]int64, j *judged) {
	var has, lacks []string
	for _, partition := range p.partitions {
		times := stored[place{partition, p.key()}]
		stored[place{partition, p.key()}] -= times
		stored[place{partition, countKey}] -= times
		if times > 1 {
			j.fail(promiseOnce, partition, "%d times: %v", times, p)
		}
		if times > 0 {
			has = append(has, partition)
		} else {
			lacks = append(lacks, partition)
		}
	}
	if len(has) > 0 && (p.wasCancelled() || !slices.ContainsFunc(p.attempts, (*call).mayHaveRun)) {
		j.fail(promiseNoEffect, has[0], "%v", p)
	}
	runs := p.runs()
	if len(runs) == 0 && len(has) == 0 {
		return
	} else if len(runs) == 0 {
		runs = []period{{p.attempts[0].Start, math.MaxInt64}}
	}
	last := runs[len(runs)-1]
	if slices.ContainsFunc(runs[:len(runs)-1], func(run period) bool { return !all.mayLose(run, 0) }) {
		j.fail(promiseOnce, p.call.Partition, "it has run again: %v, and the losses are %v", p, all.losses)
	}
	for _, partition := range lacks {
		if !all.mayLose(last, 0) && (partition == p.call.Partition || !all.mayLose(last, guestLag)) {
			j.fail(promiseLossBounded, partition, "it lacks %v, and the losses are %v", p, all.losses)
		}
	}
	if all.imported != 0 {
		return
	} else if !all.mayLose(last, guestLag) {
		j.count(paymentsKept)
	} else if len(has) > 0 && len(lacks) > 0 {
		j.count(paymentsSplit)
	}
}
