package contract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/gateway"
)

// amongBadCalls returns a message in which the call has the index 1.
func amongBadCalls(call string, request []byte) []byte {
	return fmt.Appendf(nil, `{"calls":[{},{%q:%s},{"commit":{"partition":"p"}}]}`, call, request)
}

// replyIn returns the call's answer as the single call's reply would be.
func replyIn(a *api.Answer, call string) ([]byte, error) {
	switch {
	case a.GetFailure() != nil && a.GetFailure().GetOutcome() != api.Outcome_APPLIED:
		return gateway.Marshal(a.GetFailure())
	case call == "read" && a.GetSnapshot().GetOutcome() == api.Outcome_APPLIED:
		return gateway.Marshal(a.GetSnapshot())
	case call != "read" && a.GetApplied().GetOutcome() == api.Outcome_APPLIED:
		return gateway.Marshal(a.GetApplied())
	}
	return nil, fmt.Errorf("the answer is neither a success nor a failure: %v", a)
}

func viaJSONBatch(ctx context.Context, address, call string, request []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v1/batch", bytes.NewReader(amongBadCalls(call, request)))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var got api.Answers
	body, err := io.ReadAll(resp.Body)
	if err != nil || gateway.Unmarshal(body, &got) != nil || len(got.GetAnswers()) != 3 {
		return body, errors.Join(err, errors.New("these are not three answers"))
	}
	return replyIn(got.GetAnswers()[1], call)
}

func viaStream(address string) caller {
	stub := newStub(address)
	return func(ctx context.Context, call string, request []byte) ([]byte, error) {
		var calls api.Calls
		if err := gateway.Unmarshal(amongBadCalls(call, request), &calls); err != nil {
			return nil, err
		}
		answers, err := stream(ctx, stub, calls.GetCalls())
		if err != nil {
			return nil, err
		}
		return replyIn(answers[1], call)
	}
}

// stream makes the calls as fast as the node takes them, and returns the answers in their order.
func stream(ctx context.Context, stub api.CatenaClient, calls []*api.Call) ([]*api.Answer, error) {
	s, err := stub.Stream(ctx)
	if err != nil {
		return nil, err
	}
	go func() {
		for part := range slices.Chunk(calls, 250) {
			_ = s.Send(&api.Calls{Calls: part}) // Receive reports a failure
		}
		_ = s.CloseRequest()
	}()
	answers := make([]*api.Answer, len(calls))
	for {
		got, err := s.Receive()
		if err != nil {
			if errors.Is(err, io.EOF) && !slices.Contains(answers, nil) {
				return answers, nil
			}
			return nil, fmt.Errorf("the stream ended early: %w", err)
		}
		for _, a := range got.GetAnswers() {
			if answers[a.GetIndex()] != nil {
				return nil, fmt.Errorf("a second answer: %v", a)
			}
			answers[a.GetIndex()] = a
		}
	}
}

// Every order is sent twice, all at once, and the gold pays for only some.
func TestEachCallAmongManyHasItsOwnOutcome(t *testing.T) {
	const orders, gold = 500, 300
	stub := newStub(address)
	for name, send := range map[string]func([]*api.Call) ([]*api.Answer, error){
		"stream": func(calls []*api.Call) ([]*api.Answer, error) { return stream(t.Context(), stub, calls) },
		"batch": func(calls []*api.Call) ([]*api.Answer, error) {
			got, err := stub.Batch(t.Context(), &api.Calls{Calls: calls})
			return got.GetAnswers(), err
		},
	} {
		p := newPartition()
		commit(t, catena.NewTxn(p).SetCounter("gold", gold))
		var calls []*api.Call
		for i := range 2 * orders {
			calls = append(calls, &api.Call{TimeoutMs: 60_000, Request: &api.Call_Commit{Commit: &api.CommitRequest{
				Partition: p, RequestId: &api.CommitRequest_Id{Id: fmt.Sprint(i % orders)},
				Ops: []*api.Operation{{Subject: &api.Operation_Key{Key: "gold"}, Action: &api.Operation_Spend{Spend: 1}}},
			}}})
		}
		answers, err := send(calls)
		if err != nil {
			t.Fatal(name, err)
		}
		balances := map[int64]bool{}
		for i, a := range answers[:orders] {
			switch again := answers[orders+i]; {
			case a.GetApplied() != nil && a.GetApplied().GetVersion() == again.GetApplied().GetVersion():
				balances[a.GetApplied().GetCounters()[0]] = true
			case a.GetFailure().GetReason() != api.Reason_BELOW_FLOOR || again.GetFailure().GetReason() != api.Reason_BELOW_FLOOR:
				t.Fatalf("%s: an order got %v, and again %v", name, a, again)
			}
		}
		if left := read(t, catena.NewQuery(p).Get("gold")).Values[0].Counter; len(balances) != gold || left != 0 {
			t.Errorf("%s: %d orders were applied, and left %d gold", name, len(balances), left)
		}
	}
}

func TestTheReadsOfABatchCannotFillTheNode(t *testing.T) {
	p := newPartition()
	commit(t, catena.NewTxn(p).Put("save", make([]byte, 1<<20)))
	call := &api.Call{TimeoutMs: 60_000, Request: &api.Call_Read{Read: &api.ReadRequest{Partition: p, Get: []string{"save"}}}}
	got, err := newStub(address).Batch(t.Context(), &api.Calls{Calls: slices.Repeat([]*api.Call{call}, 40)})
	answered := 0
	for _, a := range got.GetAnswers() {
		if a.GetSnapshot() != nil {
			answered++
		} else if a.GetFailure().GetOutcome() != api.Outcome_RETRYABLE {
			t.Errorf("a read got %v", a)
		}
	}
	if err != nil || answered == 0 || answered > 16 {
		t.Fatalf("%d reads of 1 MiB were answered; error %v", answered, err)
	}
}
