package chain

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// forEachOrder gives test a chain of one full member, and an order of each kind for a host that has left it.
func forEachOrder(t *testing.T, test func(t *testing.T, holder, leaver *testHost, order *cluster.Config)) {
	for _, kind := range []string{"drop", "discard"} {
		t.Run(kind, func(t *testing.T) {
			c := newTestChain(full, full)
			c.configure(full)
			order := *c.hosts[0].config
			if order.Drop = []cluster.Peer{c.hosts[1].self}; kind == "discard" {
				order.Drop, order.Discard = nil, order.Drop
			}
			test(t, c.hosts[0], c.hosts[1], &order)
		})
	}
}

// askAgain lets the time pass after which h repeats its question.
func (h *testHost) askAgain() {
	for range retryTicks {
		h.Tick()
	}
	h.chain.run()
}

func TestALateOrderErasesNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(holder *testHost){
		"the full copy is lost":    func(h *testHost) { h.Replica = New(0, h.self, Disk{}, h, UsualLimits) },
		"the full copy is damaged": func(h *testHost) { h.Damaged() },
		"the shard is sealed": func(h *testHost) {
			h.Configure(&cluster.Config{Epoch: h.epoch() + 1, Recovery: new(cluster.Recovery)})
		},
		"the order is taken back": func(h *testHost) { h.Configure(&cluster.Config{Epoch: h.epoch(), Members: h.config.Members}) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachOrder(t, func(t *testing.T, holder, leaver *testHost, order *cluster.Config) {
				holder.Configure(order)
				meanwhile(holder)
				leaver.Configure(order)
				if leaver.askAgain(); leaver.gone {
					t.Fatal("the copy is erased")
				}
			})
		})
	}
}

func TestAnOrderIsCarriedOutOnceAFullCopyAnswers(t *testing.T) {
	forEachOrder(t, func(t *testing.T, holder, leaver *testHost, order *cluster.Config) {
		leaver.Configure(order)
		leaver.askAgain()
		holder.Configure(order)
		if leaver.askAgain(); !leaver.gone {
			t.Fatal("the copy is kept")
		}
	})
}

func TestAnAnswerCountsOnlyForTheOrderThatItFollowed(t *testing.T) {
	forEachOrder(t, func(t *testing.T, holder, leaver *testHost, order *cluster.Config) {
		takenBack := leaver.config
		holder.Configure(order)
		leaver.Configure(order)
		leaver.step()
		holder.step()
		holder.Damaged()
		for _, c := range []*cluster.Config{takenBack, order} {
			leaver.Configure(c)
			leaver.Flush()
		}
		if leaver.askAgain(); leaver.gone {
			t.Fatal("the copy is erased")
		}
	})
}
