package catena

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

func TestEveryAttemptSaysWhenItsCallBegan(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, id := f.client(nil), NamedID("order").KeptFor(time.Hour)
	answer := func(o wire.Outcome) int64 {
		a := f.nodes[0].next()
		time.Sleep(2 * time.Millisecond)
		a.answer(o)
		return a.Began
	}

	p := begin(t, func(ctx context.Context) (Result, error) {
		return c.UpdateWithID(ctx, "p", id, func(r *Run) error { r.Add("gold", 1); return nil })
	})
	if first, again, rerun := answer(unknown), answer(conflict), answer(applied); again != first || rerun != first {
		t.Fatalf("one update began at %d, %d and %d", first, again, rerun)
	}
	p.expect(Applied)

	txn := put("p").WithID(id)
	commit := func(want Outcome, answers ...wire.Outcome) (began int64) {
		p := beginCommit(t, c, txn)
		for _, o := range answers {
			began = answer(o)
		}
		p.expect(want)
		return began
	}
	failed, inDoubt, repeat := commit(Conflict, conflict), commit(Unknown, unknown, conflict), commit(Applied, applied)
	if inDoubt != failed || repeat != inDoubt {
		t.Fatalf("a failed commit began at %d, one in doubt at %d, and its repeat at %d", failed, inDoubt, repeat)
	}
}

func TestACallBeginsAgainOnlyIfNoAttemptIsInDoubt(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, txn := f.client(nil), put("p").WithID(NamedID("order").KeptFor(time.Hour))
	later := time.Now().Add(time.Minute).UnixMilli()
	askFor := func(at int64) int64 {
		a := f.nodes[0].next()
		a.send(wire.AppendBeginAt((&wire.Outcome{Status: wire.TooOld}).Append(nil), at))
		return a.Began
	}

	p := beginCommit(t, c, txn)
	askFor(later)
	f.nodes[0].next().answer(unknown)
	f.nodes[0].next().answer(conflict)
	p.expect(Unknown)
	p = beginCommit(t, c, txn)
	if began := askFor(later + 1); began != later {
		t.Fatalf("the repeat began at %d, and the attempt in doubt at %d", began, later)
	}
	p.expect(TooOld)

	p = beginCommit(t, c, put("p").WithID(txn.ID()).BegunAt(time.Now()))
	askFor(later)
	if e, _ := errors.AsType[*Error](p.expect(TooOld).err); e.BeginAt.UnixMilli() != later {
		t.Fatal("a caller that dates its attempts is not told the time that would do")
	}
}

func TestACallTakesOneOfferAtMost(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, id := f.client(nil), NamedID("order").KeptFor(time.Hour)
	later := time.Now().Add(time.Minute).UnixMilli()
	offer := func(at int64) {
		f.nodes[0].next().send(wire.AppendBeginAt((&wire.Outcome{Status: wire.TooOld}).Append(nil), at))
	}

	p := beginCommit(t, c, put("p").WithID(id))
	offer(later)
	offer(later + 1)
	p.expect(TooOld)

	for _, commit := range []func(context.Context, *Txn) (Result, error){c.Commit, asBlocking(c)} {
		txn := put("p").WithID(id)
		again := func(ctx context.Context) (Result, error) { return commit(ctx, txn) }
		p = begin(t, again)
		offer(later)
		f.nodes[0].next().answer(conflict)
		p.expect(Conflict)
		p = begin(t, again)
		offer(later + 1)
		p.expect(TooOld)
	}

	p = begin(t, func(ctx context.Context) (Result, error) {
		return c.UpdateWithID(ctx, "p", id, func(r *Run) error { r.Add("gold", 1); return nil })
	})
	offer(later)
	f.nodes[0].next().answer(conflict)
	offer(later + 1)
	p.expect(TooOld)
}

// asBlocking returns CommitAsync in the form of Commit.
func asBlocking(c *Client) func(context.Context, *Txn) (Result, error) {
	return func(ctx context.Context, txn *Txn) (Result, error) {
		ended := make(chan error, 1)
		if err := c.CommitAsync(ctx, txn, func(_ Result, err error) { ended <- err }); err != nil {
			return Result{}, err
		}
		return Result{}, <-ended
	}
}

func TestAnIDThatEndsIsResolvedLikeAnyOther(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, id := f.client(nil), NamedID("order").KeptFor(time.Hour)
	for _, ask := range []func(context.Context, string, ID) (Result, error){c.Resolve, c.Peek} {
		p := begin(t, func(ctx context.Context) (Result, error) { return ask(ctx, "p", id) })
		a := f.nodes[0].next()
		if a.answer(applied); a.Keep != 0 {
			t.Errorf("its cancellation would end after %d ms, when an attempt may still run", a.Keep)
		}
		p.expect(Applied)
	}
}

func TestAnUpdateThatGivesUpFindsItsRunUnderAnIDThatEnds(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, ends := f.client(nil), []error{nil, errors.New("sold out")}
	p := begin(t, func(ctx context.Context) (Result, error) {
		return c.UpdateWithID(ctx, "p", NamedID("order").KeptFor(time.Hour), func(r *Run) (err error) {
			r.Add("gold", 1)
			err, ends = ends[0], ends[1:]
			return err
		})
	})
	run := f.nodes[0].next()
	run.answer(unknown)
	f.nodes[0].next().answer(conflict)
	resolve := f.nodes[0].next()
	if resolve.answer(applied); resolve.Kind != wire.KindResolve || resolve.Began != run.Began || resolve.Keep != run.Keep {
		t.Errorf("%+v does not settle %+v", resolve.Request, run.Request)
	}
	p.expect(Applied)
}

func TestATxnKeepsTheBeginningAndTheDoubtOfCommitAsync(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, txn := f.client(nil), put("p").WithID(NamedID("order").KeptFor(time.Hour))
	earlier, ended := time.Now().Add(-time.Minute).UnixMilli(), make(chan error, 1)
	if err := c.CommitAsync(t.Context(), txn, func(_ Result, err error) { ended <- err }); err != nil {
		t.Fatal(err)
	}
	f.nodes[0].next().send(wire.AppendBeginAt((&wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead}).Append(nil), earlier))
	f.nodes[0].next().answer(unknown)
	f.nodes[0].next().answer(conflict)
	if err := <-ended; !errors.Is(err, ErrUnknown) {
		t.Fatal(err)
	}
	for _, want := range []Outcome{Unknown, Conflict} {
		p := beginCommit(t, c, txn)
		a := f.nodes[0].next()
		if a.answer(conflict); (a.Began == earlier) != (want == Unknown) {
			t.Errorf("a commit of %v began at %d, and the one in doubt at %d", string(a.Name), a.Began, earlier)
		}
		p.expect(want)
		txn.WithID(NamedID("next").KeptFor(time.Hour))
	}
}

func TestAnUpdateBeginsBeforeItsFunctionRuns(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, ran := f.client(nil), make(chan int64, 1)
	p := begin(t, func(ctx context.Context) (Result, error) {
		return c.UpdateWithID(ctx, "p", NamedID("order").KeptFor(time.Hour), func(r *Run) error {
			ran <- time.Now().UnixMilli()
			time.Sleep(2 * time.Millisecond)
			r.Add("gold", 1)
			return nil
		})
	})
	a := f.nodes[0].next()
	if a.answer(applied); a.Began > <-ran {
		t.Error("a function that outlasts its ID would apply it again")
	}
	p.expect(Applied)
}

func TestACallThatHasWaitedForAnHourDoesNotBeginAgain(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	txn := put("p").WithID(NamedID("order").KeptFor(time.Hour))
	txn.began = time.Now().Add(-time.Hour).UnixMilli()
	p := beginCommit(t, f.client(nil), txn)
	f.nodes[0].next().send(wire.AppendBeginAt((&wire.Outcome{Status: wire.TooOld}).Append(nil), time.Now().UnixMilli()))
	p.expect(TooOld)
}

func TestATxnIsOneCallWhateverItsCommitsEndAs(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	for _, answer := range []wire.Outcome{applied, {Status: wire.TooOld}} {
		txn := put("p").WithID(NamedID("order").KeptFor(time.Hour))
		p := beginCommit(t, c, txn)
		first := f.nodes[0].next()
		time.Sleep(2 * time.Millisecond)
		first.answer(answer)
		p.expect(Outcome(answer.Status))
		p = beginCommit(t, c, txn)
		second := f.nodes[0].next()
		second.send(wire.AppendBeginAt((&wire.Outcome{Status: wire.TooOld}).Append(nil), time.Now().UnixMilli()))
		if p.expect(TooOld); second.Began != first.Began {
			t.Errorf("it began at %d and at %d", first.Began, second.Began)
		}
	}
}

func TestATxnBeginsAgainUntilItIsAnsweredAndKeepsThatBeginning(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, earlier := f.client(nil), time.Now().Add(-time.Minute).UnixMilli()
	for _, commit := range []func(context.Context, *Txn) (Result, error){c.Commit, asBlocking(c)} {
		txn := put("p").WithID(NamedID("order").KeptFor(time.Hour))
		again := func(ctx context.Context) (Result, error) { return commit(ctx, txn) }
		p := begin(t, again)
		f.nodes[0].next().answer(conflict)
		p.expect(Conflict)
		p = begin(t, again)
		f.nodes[0].next().send(wire.AppendBeginAt((&wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead}).Append(nil), earlier))
		f.nodes[0].next().answer(applied)
		p.expect(Applied)
		p = begin(t, again)
		a := f.nodes[0].next()
		a.answer(applied)
		if p.expect(Applied); a.Began != earlier {
			t.Errorf("it was applied with the beginning %d, and then sent with %d", earlier, a.Began)
		}
	}
}

func TestAResolvedCallTakesNoOffer(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, txn := f.client(nil), put("p").WithID(NamedID("order").KeptFor(time.Hour))
	p := beginCommit(t, c, txn)
	f.nodes[0].next().answer(conflict)
	p.expect(Conflict)
	for _, call := range []func(context.Context, *Txn) (Result, error){c.ResolveTxn, c.Commit} {
		p = begin(t, func(ctx context.Context) (Result, error) { return call(ctx, txn) })
		f.nodes[0].next().send(wire.AppendBeginAt((&wire.Outcome{Status: wire.TooOld}).Append(nil), time.Now().UnixMilli()))
		p.expect(TooOld)
	}
}

func TestAnotherKeepMakesNoOtherID(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, txn := f.client(nil), put("p").WithID(NamedID("order").KeptFor(time.Hour))
	p := beginCommit(t, c, txn)
	f.nodes[0].next().answer(unknown)
	f.nodes[0].next().answer(conflict)
	p.expect(Unknown)
	p = beginCommit(t, c, txn.WithID(NamedID("order").KeptFor(2*time.Hour)))
	f.nodes[0].next().answer(conflict)
	p.expect(Unknown)
}

func TestANewCallBeginsAnewAfterCommitAsync(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, txn := f.client(nil), put("p").WithID(NamedID("order").KeptFor(time.Hour))
	var began [2]int64
	for i := range began {
		p := begin(t, func(ctx context.Context) (Result, error) { return asBlocking(c)(ctx, txn.AsNewCall()) })
		a := f.nodes[0].next()
		a.answer(applied)
		p.expect(Applied)
		began[i] = a.Began
		time.Sleep(2 * time.Millisecond)
	}
	if began[0] == began[1] {
		t.Errorf("both calls began at %d", began[0])
	}
}
