package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// A lease is a key that expires. Each has one worker, which waits for one call on it before it makes the next.
// So an answer is judged as it arrives, against this machine's clock, which is the true one of its own cluster.
const (
	promiseNotEarly  = "a key lasts for its lifetime"
	promiseDeadline  = "a key shows the deadline of its last write"
	promiseStaysAway = "an expired key never comes back"
	promiseExpires   = "a key that is due goes"

	leasesOfWorker  = 200
	leasePartitions = 2 * shards
)

type lease struct {
	partition, key string
	// deadline is that of the last write, or zero if the key is not to expire. gone says that some call has found it missing.
	deadline time.Time
	gone     bool

	// write has no final outcome yet. It was first sent at sent, with the lifetime ttl, or zero for none.
	write *call
	sent  time.Time
	ttl   time.Duration
}

type leases struct {
	mu  sync.Mutex
	all []*lease
}

func (l *workload) failLease(promise string, k *lease, format string, args ...any) {
	l.judged.fail(promise, k.partition, "%s, with the deadline %v, at %v: %s", k.key, k.deadline, time.Now(), fmt.Sprintf(format, args...))
}

// clockDoubt is how far the cluster's right clocks may be from this program's.
func (l *workload) clockDoubt() time.Duration {
	if l.options.Binary != "" {
		return time.Millisecond
	}
	return clockSlack
}

// leaseKeeper returns a worker's step. It keeps leases for a while after they are gone, to see whether they return.
func (w *worker) leaseKeeper() func() {
	var own []*lease
	return func() {
		if !w.spans.open.Load() {
			return
		}
		if len(own) == 0 || w.chance(15) {
			own = append(own[max(len(own)-leasesOfWorker, 0):], w.newLease())
		}
		// The newest are the likeliest to be near their deadlines.
		k := pick(w, own[max(len(own)-pick(w, []int{1, 4, leasesOfWorker}), 0):])
		if k.write == nil && w.chance(20) {
			w.renew(k)
		}
		if k.write != nil {
			w.sendLease(w.route(), k, w.timeout())
		} else {
			w.lookAtLease(w.route(), k, w.chance(50))
		}
	}
}

func (w *worker) drawLifetime() time.Duration {
	return time.Duration(1+w.random.IntN(pick(w, []int{300, 300, 1500, 1500, 20_000}))) * time.Millisecond
}

// beginWrite makes one of a single operation, with the lease's lifetime.
func (w *worker) beginWrite(k *lease, kind string) {
	ops := []op{{Kind: kind, Key: k.key, Value: k.key, N: k.ttl.Milliseconds()}, {Kind: "get", Key: k.key}}
	k.sent, k.write = time.Now(), w.named(&call{Kind: commitCall, Partition: k.partition, Bodies: []*body{{Ops: ops}}})
}

func (w *worker) newLease() *lease {
	k := &lease{partition: fmt.Sprint(w.prefix, "lease-", w.random.IntN(leasePartitions)), key: fmt.Sprint("k", w.tags.Add(1)), ttl: w.drawLifetime()}
	w.beginWrite(k, "ttl_ms")
	w.leases.mu.Lock()
	defer w.leases.mu.Unlock()
	w.leases.all = append(w.leases.all, k)
	return k
}

func (w *worker) renew(k *lease) {
	if w.chance(10) {
		k.ttl = 0
		w.beginWrite(k, "persist")
	} else {
		k.ttl = w.drawLifetime()
		w.beginWrite(k, "renew_ms")
	}
}

// sendLease sends the write once more.
func (l *workload) sendLease(r route, k *lease, timeout time.Duration) {
	switch c := attempt(r, k.write.again(commitCall), timeout); {
	case c.Reply.Outcome == applied && len(c.Reply.Got) == 1:
		l.judgeDeadline(k, c.Reply.Got[0].expiresAt())
		l.judged.count("lifetimes by " + interfaceOf(c))
	case c.unanswered():
		return
	case c.Reply.Reason == "MISSING":
		l.judgeMissing(k)
	default:
		l.failLease(promiseTyped, k, "%v", c)
	}
	k.write = nil
}

// promptAnswer bounds how much too long a lifetime can be, and still end before one that counts from the answer.
const promptAnswer = 500 * time.Millisecond

func (l *workload) judgeDeadline(k *lease, deadline time.Time) {
	if k.gone {
		l.failLease(promiseStaysAway, k, "it was renewed")
	}
	latest := time.Now().Add(k.ttl + l.clockDoubt())
	switch k.deadline = deadline; {
	case (k.ttl == 0) != deadline.IsZero(), deadline.After(latest.Add(patience)): // a message about the time may have waited that long
		l.failLease(promiseDeadline, k, "the write of %v gave it a lifetime of %v", k.sent, k.ttl)
	case k.ttl > 0 && deadline.Before(k.sent.Add(k.ttl-l.clockDoubt())):
		l.failLease(promiseNotEarly, k, "the write of %v gave it a lifetime of %v", k.sent, k.ttl)
	case l.options.Clocks && deadline.After(latest.Add(l.options.nodeClockError()/2)):
		l.judged.count("lifetimes from a wrong clock")
	case k.ttl > 0 && !deadline.After(latest) && time.Since(k.sent) < promptAnswer:
		l.judged.count("lifetimes that are no longer than asked")
	}
	l.judged.count("lifetimes")
}

func (l *workload) judgeMissing(k *lease) {
	if k.deadline.IsZero() || time.Now().Add(l.clockDoubt()).Before(k.deadline) {
		l.failLease(promiseNotEarly, k, "it is missing")
	}
	if !k.gone {
		l.judged.count("expiries")
	}
	k.gone = true
}

// lookAtLease reports whether it had an answer.
func (l *workload) lookAtLease(r route, k *lease, scans bool) bool {
	c := &call{Kind: readCall, Partition: k.partition, Looks: []look{{Key: k.key}}}
	if scans {
		c.Looks[0] = look{Start: k.key, End: k.key + "\x00"}
	}
	if attempt(r, c, time.Second); c.Reply.Outcome != applied {
		if !c.unanswered() {
			l.failLease(promiseTyped, k, "%v", c)
		}
		return false
	}
	var found item
	if items := c.Looks[0].Items; len(items) > 0 {
		found = items[0]
	}
	switch {
	case found.Kind == "":
		l.judgeMissing(k)
	case k.gone:
		l.failLease(promiseStaysAway, k, "a read has found it")
	case !found.expiresAt().Equal(k.deadline) || found.Value != k.key:
		l.failLease(promiseDeadline, k, "a read has found %q with the deadline %v", found.Value, found.expiresAt())
	}
	return true
}

// auditLeases settles every write, and demands that each key which is due goes with no call that names it.
func (l *workload) auditLeases() error {
	client, giveUp := l.clients[1], time.Now().Add(patience)
	for _, k := range l.leases.all {
		for k.write != nil && time.Now().Before(giveUp) {
			l.sendLease(client, k, 10*time.Second)
		}
	}
	open, due := slices.Clone(l.leases.all), time.Now()
	for ; len(open) > 0 && time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
		open = slices.DeleteFunc(open, func(k *lease) bool {
			return l.lookAtLease(client, k, true) && (k.gone || k.deadline.IsZero() || k.deadline.After(due))
		})
	}
	for _, k := range open {
		l.failLease(promiseExpires, k, "it is still there, or no call was answered")
	}
	return nil
}

// nodeClockError is small enough for expiring IDs, which go by the head's clock, to keep within clockSlack.
func (o *Options) nodeClockError() time.Duration {
	if o.Clocks {
		return clockSlack * 7 / 10
	}
	return 0
}

// wrongClocks gives one node after another, and one of the members, a wrong clock until stop is called.
func (n *nemesis) wrongClocks(nodeError time.Duration) (stop func() error) {
	o := n.load.options
	// A node goes on from a member's last time for as long as it has no contact. If both were behind, that would be two wrong clocks.
	member, errs := n.members[o.Seed%uint64(len(n.members))], []time.Duration{nodeError, -nodeError}
	memberError := time.Hour
	if o.Seed%2 == 0 {
		memberError, errs = -time.Hour, errs[:1]
	}
	return background(n.ctx, func(ctx context.Context) (err error) {
		for turn := 0; o.Clocks && err == nil && ctx.Err() == nil; turn++ {
			p, wrongBy := member, memberError
			if place := turn % (len(n.nodes) + 1); place < len(n.nodes) {
				p, wrongBy = n.nodes[place], errs[turn/(len(n.nodes)+1)%len(errs)]
			}
			err = p.setSwitch("ClockError", wrongBy)
			time.Sleep(2 * time.Second)
			err = errors.Join(err, p.setSwitch("ClockError", 0))
		}
		return err
	})
}

func leaseNeeds(o *Options) (needs []string) {
	if o.Leases > 0 {
		needs = append(needs, "expiries", "lifetimes that are no longer than asked", attemptsTooLate)
	}
	if o.Clocks {
		needs = append(needs, "lifetimes from a wrong clock")
	}
	return needs
}
