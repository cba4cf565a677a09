package gateway

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
)

// hugeSave needs the overdraft of a ledger with smallFloor.
const hugeSave = 3 * largeSave

// door makes a call and returns its answer, or nil if it has none.
type door func(ctx context.Context, stub api.CatenaClient, call *api.Call) *api.Answer

var doors = map[string]door{
	"single": func(ctx context.Context, stub api.CatenaClient, call *api.Call) *api.Answer {
		r, err := stub.Commit(ctx, call.GetCommit())
		if err == nil {
			return &api.Answer{Result: &api.Answer_Applied{Applied: r}}
		}
		r = api.Failure[*api.CommitResponse](err)
		return &api.Answer{Result: &api.Answer_Failure{Failure: &api.CallFailure{Outcome: r.GetOutcome(), Reason: r.GetReason(), Message: err.Error()}}}
	},
	"batch": func(ctx context.Context, stub api.CatenaClient, call *api.Call) *api.Answer {
		got, _ := stub.Batch(ctx, &api.Calls{Calls: []*api.Call{call}})
		return append(got.GetAnswers(), nil)[0]
	},
	"stream": func(ctx context.Context, stub api.CatenaClient, call *api.Call) *api.Answer {
		return append(streamed(ctx, stub, call), nil)[0]
	},
}

// streamed sends each call in a message of its own, and returns the answers as they came.
func streamed(ctx context.Context, stub api.CatenaClient, calls ...*api.Call) (answers []*api.Answer) {
	s, err := stub.Stream(ctx)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _, _ = s.CloseRequest(), s.CloseResponse() })
	go func() {
		for _, call := range calls {
			_ = s.Send(&api.Calls{Calls: []*api.Call{call}})
		}
	}()
	for len(answers) < len(calls) && err == nil {
		var got *api.Answers
		got, err = s.Receive()
		answers = append(answers, got.GetAnswers()...)
	}
	return answers
}

func gaveWayAs(a *api.Answer, outcome api.Outcome) bool {
	return a.GetFailure().GetOutcome() == outcome && a.GetFailure().GetReason() == api.Reason_OVERLOADED
}

func withinAMinute(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestAStalledSaveKeepsTheOverdraftOnlyUntilAnotherNeedsIt(t *testing.T) {
	t.Parallel()
	for name, open := range doors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, 1)
			go func() { ended <- open(ctx, n.stub(nil), patientSave(stalled, hugeSave)) }()
			n.until("the shard has the save", func() bool { return n.unanswered.Load() > 0 })
			if time.Sleep(stallTimeout + stalledAfter); len(ended) > 0 {
				t.Fatalf("a save that was in nobody's way got %v", <-ended)
			}
			if got := open(ctx, n.stub(nil), patientSave(sound, hugeSave)); got.GetApplied() == nil {
				t.Fatalf("a save to the sound shard got %v", got)
			}
			if got := <-ended; !gaveWayAs(got, api.Outcome_UNKNOWN) {
				t.Fatalf("a save that its shard has got %v", got)
			}
			n.until("all memory is back", func() bool { return n.memory.Reserved() == 0 })
		})
	}
}

func TestAStalledSaveGivesWayToTheNextOnItsStream(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, smallFloor)
	got := streamed(withinAMinute(t), n.stub(nil), patientSave(stalled, hugeSave), patientSave(sound, hugeSave))
	if len(got) != 2 || !gaveWayAs(got[0], api.Outcome_UNKNOWN) || got[1].GetApplied() == nil {
		t.Fatalf("got %v", got)
	}
	n.until("all memory is back", func() bool { return n.memory.Reserved() == 0 })
}

// wantOverdraft has something wait for the overdraft whenever it is taken, as on a busy node.
func (n *testNode) wantOverdraft(ctx context.Context) {
	go func() {
		for other := n.memory.GatewayLarge.Lease(); other.Await(ctx, 100*smallFloor) == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			other.Release()
		}
	}()
}

// If each had stallTimeout to itself, those at the end of the queue would wait for longer than a message may.
func TestAQueueOfStalledSavesHoldsTheOverdraftOnlyOnce(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, queueStalledSaves)
}

func queueStalledSaves(t *testing.T) {
	const saves = 3 * int(catena.DefaultTimeout/stallTimeout)
	n, ctx, answers := newVirtualNode(t, smallFloor), withinAMinute(t), make([]*api.Answer, saves)
	n.wantOverdraft(ctx)
	var callers sync.WaitGroup
	for i := range answers {
		call := patientSave(stalled, hugeSave)
		call.GetCommit().RequestId = &api.CommitRequest_Id{Id: strconv.Itoa(i)}
		callers.Go(func() { answers[i] = doors["single"](ctx, n.stub(nil), call) })
	}
	callers.Wait()
	// This one follows them on their connection, so the shard has read all that were sent once it is answered.
	if got := doors["single"](ctx, n.stub(nil), patientSave(sound, largeSave)); got.GetApplied() == nil {
		t.Fatalf("a save to the sound shard got %v", got)
	}
	n.until("the shard has a save", func() bool { return n.unanswered.Load() > 0 })
	for i, got := range answers {
		if _, reached := n.reached.Load(strconv.Itoa(i)); !gaveWayAs(got, api.Outcome_UNKNOWN) && (reached || !gaveWayAs(got, api.Outcome_RETRYABLE)) {
			t.Errorf("save %d got %v; it has reached the shard: %v", i, got, reached)
		}
	}
}

// Other connections have so much of the port that the calls fill it while they are within their bound.
func TestStalledCallsGiveWayOnAFullPort(t *testing.T) {
	t.Parallel()
	const calls = 20
	n, ctx := newTestNodeOn(t, &transport.Network{PortMemory: 2 << 20}, floor), withinAMinute(t)
	call := func(partition string, keepsConnection bool) *api.Answer {
		client := &http.Client{Transport: &http.Transport{DisableKeepAlives: !keepsConnection}}
		return doors["single"](ctx, api.NewCatenaClient(client, "http://"+n.address, connect.WithProtoJSON()), patientSave(partition, 0))
	}
	ended := make(chan *api.Answer, calls)
	for i := range int64(calls) {
		go func() { ended <- call(stalled, false) }()
		n.until("the call waits", func() bool { return n.unanswered.Load() > i || len(ended) > 0 })
	}
	for len(ended) == 0 && call(sound, true).GetApplied() != nil {
	}
	if got := <-ended; !gaveWayAs(got, api.Outcome_UNKNOWN) {
		t.Fatalf("a call that its shard has got %v", got)
	}
	n.until("a new caller is served", func() bool { return call(sound, false).GetApplied() != nil })
	if time.Sleep(stalledAfter); 1+len(ended) > calls-fewCalls {
		t.Fatal("the shard's first calls have ended too")
	}
}
