package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// No order explains a record with lost writes. So the calls that go on through the forced recoveries are payments:
// each credits a key of its own in every partition that it names, and the data tells at the end how often it ran there.
const (
	paidPartitions = 3 * shards
	paidPrefix     = "paid/"
	// A payment is judged by no time but the history's, so the clocks can be off by more than the minute that IDs allow for.
	paidClockError = 70 * time.Second
	// longKeep outlasts the forced recoveries.
	longKeep = 24 * time.Hour
)

// A payment is a commit, with all its attempts and resolves.
type payment struct {
	call *call
	// partitions are those that it credits.
	partitions []string
	// shared says that other payments have its name, so that a resolve would not be about it alone.
	shared   bool
	attempts []*call
}

func (p *payment) key() string { return fmt.Sprint(paidPrefix, p.call.Bodies[0].Tag) }

func (p *payment) foundNameInUse() bool {
	first := p.attempts[0].Reply
	return first.Reason == idReused || first.Outcome == tooOld
}

// A period is a stretch of the history's time.
type period struct{ from, to int64 }

type payments struct {
	mu  sync.Mutex
	all []*payment
	// losses go from the copy of the folders that a recovery goes back to, until all processes were killed.
	losses []period
	// imported is when they came to this cluster, whose versions are its own, or zero.
	imported int64
}

func (l *workload) paidPartition(i int) string { return fmt.Sprint(l.prefix, "paid-", i) }

func (l *workload) beginLoss() error {
	l.payments.losses = append(l.payments.losses, period{l.now(), l.now()})
	return nil
}

func (l *workload) endLoss() error {
	l.payments.losses[len(l.payments.losses)-1].to = l.now()
	return nil
}

// mayDropParts sometimes has the guests drop their parts, so that the check after the next recovery has a gap and only traces stop a repeat.
func (n *nemesis) mayDropParts() (err error) {
	if n.load.options.Payers > 0 && n.random.IntN(2) == 0 {
		n.load.logf("the guests drop their parts")
		if _, err = n.persist("feed", "--keep", "1h"); err == nil {
			_, err = n.persist("feed", "--off")
		}
	}
	return err
}

// whilePaying makes payments for as long as the faults last, and then judges them.
func (n *nemesis) whilePaying(faults step) error {
	l := n.load
	if l.options.Payers == 0 {
		return faults()
	}
	if err := n.operator.checkOlderHome(); err != nil {
		return err
	}
	stops := []step{n.wrongClocks(paidClockError)}
	for i := range l.options.Payers {
		pay := l.newWorker(-100 - i).payer()
		stops = append(stops, background(n.ctx, func(ctx context.Context) error { return repeatUntil(ctx, l.options.Pause, pay) }))
	}
	err := faults()
	for _, stop := range stops {
		err = errors.Join(err, stop())
	}
	if err != nil {
		return err
	}
	return steps(n.healed, l.repeatPayments, l.auditPayments, func() error { return n.operator.withImport(l.payAgainIn) })
}

// payAgainIn repeats the payments in a cluster that has imported them, and that remembers expiring IDs for longer than theirs did.
func (l *workload) payAgainIn(spare *cluster, _ span) error {
	there, err := newWorkload(l.options, l.history, spare.addresses(), idWindow)
	if err != nil {
		return err
	}
	defer there.close()
	there.prefix, there.payments.all, there.payments.losses, there.payments.imported = l.prefix, l.payments.all, l.payments.losses, l.now()
	return steps(there.repeatPayments, there.auditPayments)
}

// payer returns a step that makes a payment, or repeats one. The last that were applied are the likeliest to have been lost.
func (w *worker) payer() step {
	var own, paid []*payment
	var lastOfName [30]*payment
	return func() error {
		var p *payment
		switch n := w.random.IntN(100); {
		case n < 35 && len(paid) > 0:
			p = pick(w, paid[max(0, len(paid)-30):])
		case n < 50 && len(own) > 0:
			p = pick(w, own)
		case n < 75:
			last := &lastOfName[w.random.IntN(len(lastOfName))]
			if *last == nil || (*last).foundNameInUse() && w.chance(70) {
				*last = &payment{call: &call{}, partitions: w.somePaid()}
			}
			p = w.newPayment(*last)
			*last, own = p, append(own, p)
		default:
			p = w.newPayment(nil)
			own = append(own, p)
		}
		kind := commitCall
		if len(p.attempts) > 0 && !p.shared && w.chance(20) {
			kind = resolveCall
		}
		// A cancellation can be lost too, and its call would then be free to run.
		if !p.wasCancelled() {
			if c := w.attemptPayment(p, kind, w.timeout()); c.Reply.Outcome == applied && !c.Reply.Replay {
				paid = append(paid, p)
			}
		}
		return nil
	}
}

// newPayment draws one. With an earlier one, it has that one's name and partitions, whose guests so have traces of the name.
func (w *worker) newPayment(earlier *payment) *payment {
	b := &body{Tag: w.tags.Add(1)}
	p := &payment{call: &call{Kind: commitCall, Spans: true, Bodies: []*body{b}}, shared: earlier != nil}
	if p.shared {
		p.partitions = earlier.partitions
		w.named(p.call)
		p.call.Name, p.call.Began = cmp.Or(earlier.call.Name, p.call.ID), time.Now().UnixMilli()
		p.call.Keep = pick(w, []time.Duration{time.Second, longKeep})
	} else {
		p.partitions, p.call.AsRun = w.somePaid(), w.chance(15)
		w.identify(p.call, time.Now().Add(pick(w, []time.Duration{0, 0, 0, 0, -3, 3, 50})*time.Second))
	}
	for _, partition := range p.partitions {
		b.Ops = append(b.Ops, op{Kind: "credit", Partition: partition, Key: p.key(), N: 1}, op{Kind: "credit", Partition: partition, Key: countKey, N: 1})
	}
	if !p.shared && w.chance(5) {
		// It leaves its partition with no key, so that nothing but its ID tells of it.
		p.partitions, b.Ops = nil, []op{{Kind: "delete", Partition: fmt.Sprint(w.prefix, "unpaid-", b.Tag), Key: countKey}}
	}
	p.call.Partition = b.Ops[0].Partition
	w.payments.mu.Lock()
	defer w.payments.mu.Unlock()
	w.payments.all = append(w.payments.all, p)
	return p
}

func (w *worker) somePaid() (partitions []string) {
	for _, i := range w.random.Perm(paidPartitions)[:1+w.random.IntN(3)] {
		partitions = append(partitions, w.paidPartition(i))
	}
	return partitions
}

func (w *worker) attemptPayment(p *payment, kind string, timeout time.Duration) *call {
	c := p.call.again(kind)
	c.Start = w.now()
	attempt(w.routeBy(w.interfaceFor(c)), c, timeout)
	c.End, p.attempts = w.now(), append(p.attempts, c)
	return c
}

// repeatPayments sends each one that may have run until it is answered, so that none is under way afterwards.
func (l *workload) repeatPayments() error {
	var group errgroup.Group
	group.SetLimit(64)
	for i, p := range l.payments.all {
		if slices.ContainsFunc(p.attempts, (*call).mayHaveRun) && !p.wasCancelled() {
			w := l.newWorker(i)
			group.Go(func() error {
				return await(func() error {
					if c := w.attemptPayment(p, commitCall, 10*time.Second); c.unanswered() {
						return fmt.Errorf("a payment has no answer: %v", c)
					}
					return nil
				})
			})
		}
	}
	return group.Wait()
}

func (l *workload) auditPayments() error {
	stored := map[place]int64{}
	for i := range paidPartitions {
		items, err := l.storedIn(l.paidPartition(i))
		if err != nil {
			return err
		}
		for key, it := range items {
			stored[place{l.paidPartition(i), key}] = it.Counter
		}
	}
	l.payments.check(stored, &l.judged)
	return nil
}

func paymentNeeds(o *Options) []string {
	if o.Payers == 0 {
		return nil
	}
	return []string{paymentsKept, paymentsSplit}
}
