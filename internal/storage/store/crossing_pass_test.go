package store

import (
	"math"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// slowPayment leaves a credit of 5 gold held in "p", on a chain so slow that its vote waits.
func slowPayment(o *office) wire.Tag {
	tag := o.begin("home", in("p", credit("gold", 5)))
	o.slow = true
	o.carry()
	return tag
}

func TestATradePassesACreditWhoseVoteHasNotLeft(t *testing.T) {
	o := newOffice(t)
	paid := slowPayment(o)
	if got := o.want(o.begin("p", add("gold", 1)), wire.Applied, 0).Counters[0]; got != 1 {
		t.Errorf("the trade that passes sees %d", got)
	}
	if o.release(1); len(o.mail) > 0 {
		t.Fatal("the vote leaves before the trade has committed")
	}
	o.release(1)
	late := o.begin("p", add("gold", 1))
	o.want(late, 0, 0)
	o.hurry()
	o.want(paid, wire.Applied, 0)
	if got := o.want(late, wire.Applied, 0).Counters[0]; got != 7 {
		t.Errorf("the trade after the vote sees %d", got)
	}
	o.wantNothingPending()
}

func TestAPartitionsOwnCreditPassesOnlyAVoteThatHasNotLeft(t *testing.T) {
	o := newOffice(t)
	paid := slowPayment(o)
	o.want(o.begin("p", credit("gold", 1)), wire.Applied, 0)
	o.release(1)
	o.release(1)
	late := o.begin("p", credit("gold", 1))
	o.want(late, 0, 0)
	o.hurry()
	o.want(paid, wire.Applied, 0)
	o.want(late, wire.Applied, 0)
	o.wantNothingPending()
}

func TestAStreamOfTradesKeepsNoVoteBack(t *testing.T) {
	o := newOffice(t)
	paid := slowPayment(o)
	for i := 0; len(o.mail) == 0; i++ {
		o.begin("p", add("gold", 1))
		if o.release(1); i == 10 {
			t.Fatal("the vote never leaves")
		}
	}
	o.hurry()
	o.want(paid, wire.Applied, 0)
	o.wantNothingPending()
}

func TestNoTradePassesACreditThatItCouldMakeOverflow(t *testing.T) {
	o := newOffice(t)
	paid := slowPayment(o)
	huge := o.begin("p", add("gold", math.MaxInt64))
	o.hurry()
	o.want(paid, wire.Applied, 0)
	o.want(huge, wire.Refused, wire.ReasonOverflow)

	o.begin("p", wire.Op{Code: wire.OpSetCounter, Key: []byte("gold"), N: 1 << 62})
	slowPayment(o)
	o.want(o.begin("p", add("gold", 1)), wire.Applied, 0)
	beyond := o.begin("p", add("gold", 1))
	o.want(beyond, 0, 0)
	o.hurry()
	o.want(beyond, wire.Applied, 0)
	o.wantNothingPending()
}
