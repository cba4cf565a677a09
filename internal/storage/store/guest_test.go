package store

import (
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

func TestAGuestsKeyThatIsPastItsDeadlineGoesWithItsPart(t *testing.T) {
	o := newOffice(t)
	past := func(key string) wire.Op {
		return wire.Op{Code: wire.OpExpireAt, Key: []byte(key), N: int64(o.wallDeadline() - 1)}
	}
	o.want(o.begin("p", put("stays", nil)), wire.Applied, 0)
	tag := o.begin("home", in("p", put("written", nil)), in("p", past("written")), put("moved", nil), past("moved"), moveTo("moved", "p"))
	// A further entry would sweep, so the letters stop with the Commit.
	for range 3 {
		o.carry()
	}
	if o.want(tag, wire.Applied, 0); o.env.Expired() != 2 {
		t.Errorf("%d keys have expired", o.env.Expired())
	}
	// With poison, names that are read from a hold after its end are those of other keys.
	if left := o.keys(); len(left) != 1 || left["stays"].Kind == wire.Missing {
		t.Errorf("the guest has the keys %v", left)
	}
}
