package torture

// The scenarios in which messages are lost.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/cli/launch"
)

var clients = fault.Peers{fault.Clients}

func links(o *Options) []trial {
	return []trial{{Settings: launch.Settings{Shards: 4}, script: func(r *rig) {
		hold := sized(o, 3*time.Second, time.Second)
		step := func(label string, begin func(chain []*process)) {
			chain := r.wholeChain()
			r.note(label, r.during(label, func() {
				begin(chain)
				r.sleep(hold)
				r.writeToEveryShard()
			}))
			r.comeBack(chain...)
			r.rest()
		}
		epochs := r.epochs()
		step("links reset in mid-stream", func(chain []*process) {
			for i := range 10 {
				r.loseInFlight(peers(chain[i%2+1]), chain[i%2], 10*time.Millisecond)
				r.sleep(100 * time.Millisecond)
			}
		})
		r.none("chain reconfigured for a reset", r.epochs()-epochs)
		step("the head cannot send to the middle", func(chain []*process) {
			r.set(func(s *fault.Switches) { s.CutOut = peers(chain[1]) }, chain[0])
		})
		step("the middle and the tail are cut apart", func(chain []*process) { r.cut(peers(chain[2]), chain[1]) })
		for _, place := range []int{0, 2} {
			step("only clients reach the "+roles[place], func(chain []*process) { r.cut(peers(r.cluster.All()...), chain[place]) })
		}
		step("the tail thaws with old news", func(chain []*process) {
			r.outage("freeze the tail", 0, r.freeze, chain[2])
			r.cut(peers(r.cluster.Members()...), chain[2])
			chain[2].Resume()
		})
		step("replies are lost, and then the head", func(chain []*process) {
			r.set(func(s *fault.Switches) { s.CutOut = clients }, chain[0])
			r.sleep(100 * time.Millisecond)
			r.resetLinks(clients, chain[0])
			r.freeze(chain[0])
		})
		step("replies are lost, and second attempts find no way in", func([]*process) {
			for range 5 {
				nodes := r.cluster.Nodes()
				r.set(func(s *fault.Switches) { s.CutOut = clients }, nodes...)
				r.sleep(30 * time.Millisecond)
				r.resetLinks(clients, nodes...)
				r.sleep(300 * time.Millisecond)
				r.restore(nodes...)
				r.sleep(300 * time.Millisecond)
			}
		})
	}}}
}

// loseInFlight resets a node's links after holding back what it sends for d, so that those bytes are lost.
func (r *rig) loseInFlight(others fault.Peers, p *process, d time.Duration) {
	r.set(func(s *fault.Switches) { s.CutOut = others }, p)
	r.sleep(d)
	r.resetLinks(others, p)
	r.sleep(5 * time.Millisecond)
	r.set(func(s *fault.Switches) { s.CutOut = nil }, p)
}

func retry(o *Options) []trial {
	settings := launch.Settings{Nodes: 4, Shards: 1, IDWindow: sized(o, time.Minute, 20*time.Second)}
	return []trial{{Settings: settings, memory: 256 * bytesize.MiB, realms: 10, rate: 1000, volatile: true, script: func(r *rig) {
		r.ballast(pastTheLog)
		orders := []*order{{id: catena.NamedID("order-8812")}, {id: catena.NewExpiringID()}}
		made := time.Now()
		repeat := func() {
			for _, each := range orders {
				r.repeatOrder(each, made)
			}
		}
		head := r.wholeChain()[0]
		r.during("the replies are lost", func() { r.commitUnseen(head, orders) })
		r.outage("kill the head", 0, r.kill, head)
		repeat()
		r.comeBack(head)

		joined := r.wholeChain()[0]
		r.during("a snapshot join", func() {
			r.wipe(joined)
			r.comeBack(joined)
		})
		if len(r.logged(snapshotInstalled, r.cluster.Nodes()...)) == 0 {
			r.must(errors.New("no snapshot was installed, so the scenario did not test one"))
		}
		others := slices.DeleteFunc(r.wholeChain(), func(p *process) bool { return len(r.logged(snapshotInstalled, p)) > 0 })
		r.outage("only the snapshot's copy is left", 0, r.kill, others...)
		repeat()
		r.comeBack(others...)
		r.blackout("a full restart", false, func() {})
		repeat()
		r.until("the expiring ID is too old", func() bool {
			r.sleep(time.Second)
			repeat()
			return orders[1].expired
		})
	}}}
}

const orderPartition = "orders"

// order adds one to a counter of its own.
type order struct {
	id      catena.ID
	version catena.Version
	expired bool
}

func (o *order) txn() *catena.Txn {
	return catena.NewTxn(orderPartition).WithID(o.id).Add(o.id.String(), 1)
}

func (r *rig) counterOf(o *order) catena.Value {
	v, err := r.client.Get(r.ctx, orderPartition, o.id.String())
	r.must(err)
	return v
}

// commitUnseen gets the orders committed without their callers hearing of it.
func (r *rig) commitUnseen(head *process, orders []*order) {
	// A connection could not be opened without replies.
	_, err := r.client.Commit(r.ctx, catena.NewTxn(orderPartition).Require(catena.Absent("nothing")))
	r.must(err)
	r.set(func(s *fault.Switches) { s.CutOut = clients }, head)
	r.sleep(100 * time.Millisecond)
	for _, o := range orders {
		ctx, cancel := context.WithCancel(r.ctx)
		answer := make(chan error, 1)
		go func() {
			_, err := r.client.Commit(ctx, o.txn())
			answer <- err
		}()
		r.until("the order is committed", func() bool {
			o.version = r.counterOf(o).Version
			return o.version != 0
		})
		cancel()
		if err := <-answer; err != nil && !errors.Is(err, catena.ErrUnknown) {
			r.violation(fmt.Errorf("a committed order was reported as failed: %w", err))
		}
	}
}

func (r *rig) repeatOrder(o *order, made time.Time) {
	result, err := r.client.Commit(r.ctx, o.txn())
	switch {
	case errors.Is(err, catena.ErrTooOld) && o.id.IsExpiring() && time.Since(made) >= r.IDWindow:
		o.expired = true
	case err != nil || !result.Replay || result.Version != o.version || !slices.Equal(result.Counters, []int64{1}):
		r.must(errors.Join(fmt.Errorf("the order %v of version %d was answered with %+v", o.id, o.version, result), err))
	}
	if v := r.counterOf(o); v.Counter != 1 {
		r.must(fmt.Errorf("the order %v took effect %d times", o.id, v.Counter))
	}
}
