package catena

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// spelled lists the guards and operations of a request that has arrived, each as PARTITION:KEY.
func spelled(t *testing.T, a *arrival) string {
	t.Helper()
	ops, guards, err := a.Parse(nil)
	if err != nil {
		t.Fatal(err)
	}
	words := []string{string(a.Partition)}
	for i, op := range ops {
		word := fmt.Sprintf("%s:%s", op.Partition, op.Key)
		if i < guards {
			word = "?" + word
		}
		if len(op.ToPartition) > 0 {
			word += fmt.Sprintf(">%s:%s", op.ToPartition, op.Value)
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

func TestInLeavesItsReceiverWhereItIs(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	txn := NewTxn("h")
	guest := txn.In("g").Credit("a", 1).Guard(Exists("b"), (&Page{Partition: "h", Covered: Range{Start: "c"}}).Unchanged())
	txn.Delete("d").MoveTo("e", "h", "f")
	p := beginCommit(t, f.client(nil), guest.MoveTo("i", "h", "j").In("h").Delete("k").WithID(NamedID("id")))
	a := f.nodes[0].next()
	if got := spelled(t, a); got != "h ?g:b ?:c g:a :d :e g:i>h:j :k" || string(a.Name) != "id" || guest.ID() != txn.ID() {
		t.Errorf("the request is %s, with the ID %s", got, a.Name)
	}
	a.answer(wire.Outcome{Status: wire.Refused, Reason: wire.ReasonMissing, Op: 3})
	if e, _ := errors.AsType[*Error](p.expect(Refused).err); e.Error() != `refused: operation 3 on "i" in "g": missing` {
		t.Errorf("got %v", e)
	}
}

func TestAReadThatIsHeldOrSpansGoesToTheHead(t *testing.T) {
	f := newFakeCluster(t, 2, 1)
	c, head, tail := f.client(nil), f.nodes[0], f.nodes[1]
	tail.always(wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonHeld})
	for _, q := range []*Query{NewQuery("h").Get("k"), NewQuery("h").Count(Range{}, 0), NewQuery("h").In("g").Get("k")} {
		p := begin(t, func(ctx context.Context) (Result, error) {
			_, err := c.Read(ctx, q)
			return Result{}, err
		})
		a := head.next()
		if a.answer(conflict); !a.Queued {
			t.Errorf("the head got %+v", a.Request)
		}
		p.expect(Conflict)
	}
}

func TestARunFollowsAMoveAndGuardsEveryPartition(t *testing.T) {
	p, node := beginUpdate(t, ID{}, func(run *Run) error {
		guest := run.In("g")
		guest.MoveTo("a", "p", "b")
		guest.Credit("c", 2)
		moved, _ := run.Get("b")
		values, _ := guest.GetMany("a", "c")
		other, err := run.Get("a")
		if moved.Counter != 5 || moved.Version != 0 || values[0].Exists() || values[1].Counter != 9 || other.Counter != 1 {
			t.Errorf("the run saw %v, %v and %v", moved, values, other)
		}
		return err
	})
	for i, want := range []string{"p g:a", "g ?:a :c", "p ?g:a ?g:c :a", "p ?:a ?g:a ?g:c g:a>p:b g:c"} {
		a := node.next()
		if got := spelled(t, a); got != want {
			t.Errorf("call %d is %s, not %s", i, got, want)
		}
		a.answer(applied, counter([]int64{5, 7, 1, 0}[i]))
	}
	p.expect(Applied)
}
