package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/catena/api"
)

func TestAStalledGuestHoldsUpNoOtherCallOfAStream(t *testing.T) {
	n := newTestNode(t, floor)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := n.stub(nil).Stream(ctx)
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(ctx, func() { _, _ = s.CloseRequest(), s.CloseResponse() })
	// Another caller shows that the homes' shard answers.
	go func() {
		for other := n.stub(nil); ctx.Err() == nil; time.Sleep(stalledAfter / 50) {
			_, _ = other.Commit(ctx, save(sound, nil))
		}
	}()
	// The trades would take the stream's share twice over.
	const size = 1000
	pairs := 2 * (5 * floor / 8) / (copies*size + callOverhead)
	go func() {
		for i := range pairs {
			home := partitionOn(0, fmt.Sprint(i))
			trade := patientSave(home, size)
			trade.GetCommit().Ops[0].Partition = &stalled
			_ = s.Send(&api.Calls{Calls: []*api.Call{trade, patientSave(home, size)}})
		}
	}()
	for applied := 0; applied < pairs; {
		got, err := s.Receive()
		if err != nil {
			t.Fatalf("%d of %d calls to the sound shard were applied: %v", applied, pairs, err)
		}
		for _, a := range got.GetAnswers() {
			if a.GetApplied() != nil {
				applied++
			} else if a.GetIndex()%2 == 1 || a.GetFailure().GetOutcome() != api.Outcome_RETRYABLE {
				t.Fatalf("got %v", a)
			}
		}
	}
}
