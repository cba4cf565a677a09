package catena

import (
	"context"
	"errors"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

var errTooPoor = errors.New("too poor")

// buy reads gold, and spends it if there is any.
func buy(run *Run) error {
	gold, err := run.Get("gold")
	if err != nil {
		return err
	}
	if gold.Counter == 0 {
		return errTooPoor
	}
	run.SetCounter("gold", gold.Counter-1)
	return nil
}

func counter(n int64) wire.Value { return wire.Value{Kind: wire.Counter, Version: 3, Counter: n} }

func firstKey(ops []byte) string {
	_, key := keyOf(ops, 0)
	return key
}

// beginUpdate calls Update for the zero ID.
func beginUpdate(t *testing.T, id ID, fn func(*Run) error) (*pending, *fakeNode) {
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	return begin(t, func(ctx context.Context) (Result, error) {
		if id.IsZero() {
			return c.Update(ctx, "p", fn)
		}
		return c.UpdateWithID(ctx, "p", id, fn)
	}), f.nodes[0]
}

func TestRunsShareOneID(t *testing.T) {
	p, node := beginUpdate(t, ID{}, buy)
	node.next().answer(applied, counter(2))
	first := node.next()
	first.answer(conflict)
	node.next().answer(applied, counter(1))
	second := node.next()
	second.answer(applied)
	if p.expect(Applied); first.Expiring != second.Expiring || second.Kind != wire.KindUpdate || firstKey(second.Guards) != "gold" {
		t.Fatalf("the runs were %+v and %+v", first.Request, second.Request)
	}
}

func TestAFailureAfterALostRunIsResolvedFirst(t *testing.T) {
	for _, verdict := range []wire.Outcome{cancelled, replayed} {
		p, node := beginUpdate(t, ID{}, buy)
		node.next().answer(applied, counter(1))
		lost := node.next()
		_ = lost.conn.Close()
		node.next().answer(conflict)
		node.next().answer(applied, counter(0))
		resolve := node.next()
		if resolve.Kind != wire.KindResolve || resolve.Expiring != lost.Expiring {
			t.Fatalf("got %+v", resolve.Request)
		}
		resolve.answer(verdict)
		if p.expect(Outcome(verdict.Status)); errors.Is(p.err, errTooPoor) != (verdict.Status == wire.Refused) {
			t.Fatalf("after %+v got %v", verdict, p.err)
		}
	}
}

func TestAnUpdateThatEndsAfterALostRunIsUnknown(t *testing.T) {
	p, node := beginUpdate(t, ID{}, buy)
	node.next().answer(applied, counter(1))
	lost := node.next()
	_ = lost.conn.Close()
	node.next().answer(conflict)
	node.next()
	p.cancel()
	if e, _ := errors.AsType[*Error](p.expect(Unknown).err); e.ID != ExpiringID(lost.Expiring) {
		t.Fatalf("the error has the ID %v", e.ID)
	}
}

func TestARepeatedUpdateFindsItsOwnEarlierCommit(t *testing.T) {
	p, node := beginUpdate(t, NamedID("order-1"), buy)
	node.next().answer(applied, counter(0))
	node.next().answer(replayed)
	if !p.expect(Applied).result.Replay {
		t.Fatal("not a replay")
	}
}

func TestAnUpdateReportsAnEarlierCancellation(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		p, node := beginUpdate(t, NamedID("order-1"), buy)
		node.next().answer(applied, counter(0))
		verdict := cancelled
		verdict.Replay = earlier
		node.next().answer(verdict)
		if p.expect(Refused); errors.Is(p.err, ErrRefused) != earlier || !errors.Is(p.err, errTooPoor) {
			t.Fatalf("after %+v got %v", verdict, p.err)
		}
	}
}

func TestAnInvalidArgumentInAnUpdateLeavesItsIDFree(t *testing.T) {
	mistake := errors.Join(errTooPoor, &Error{Outcome: Invalid, Reason: ReasonBadRequest})
	for _, verdict := range []wire.Outcome{conflict, replayed} {
		p, node := beginUpdate(t, NamedID("order-1"), func(*Run) error { return mistake })
		asked := node.next()
		if asked.Kind == wire.KindResolve {
			t.Fatal("the ID is cancelled")
		}
		if asked.answer(verdict); verdict.Replay {
			p.expect(Applied)
		} else if !errors.Is(p.expect(Invalid).err, errTooPoor) {
			t.Fatalf("got %v", p.err)
		}
	}
}

func TestAFailedFunctionSendsNothing(t *testing.T) {
	p, node := beginUpdate(t, ID{}, buy)
	node.next().answer(applied, counter(0))
	if p.expect(Refused); !errors.Is(p.err, errTooPoor) || len(node.arrivals) > 0 {
		t.Fatalf("error %v, and %d more calls", p.err, len(node.arrivals))
	}
}

func TestASwallowedConflictStillReruns(t *testing.T) {
	p, node := beginUpdate(t, ID{}, func(run *Run) error {
		_, _ = run.Get("a")
		_, _ = run.Get("b")
		run.Delete("a")
		return nil
	})
	for _, second := range []wire.Outcome{conflict, applied} {
		if a := node.next(); a.Kind != wire.KindRead || len(a.Guards) > 0 {
			t.Fatalf("a run began with %+v", a.Request)
		} else {
			a.answer(applied, counter(1))
		}
		b := node.next()
		if b.answer(second, counter(1)); firstKey(b.Guards) != "a" {
			t.Fatal("the second read does not revalidate the first")
		}
	}
	node.next().answer(applied)
	p.expect(Applied)
}

func TestASharedUpdateThatCannotAskIsUnknown(t *testing.T) {
	for name, reads := range map[string][]wire.Outcome{"in a read": nil, "after a conflict": {conflict}} {
		t.Run(name, func(t *testing.T) {
			p, node := beginUpdate(t, NamedID("order-1"), buy)
			for _, o := range reads {
				node.next().answer(o)
			}
			node.next()
			p.cancel()
			if e, _ := errors.AsType[*Error](p.expect(Unknown).err); e.ID != NamedID("order-1") || !errors.Is(e, context.Canceled) {
				t.Fatalf("got %+v", e)
			}
		})
	}
}
