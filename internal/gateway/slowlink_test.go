package gateway

import (
	"testing"
	"time"

	"example.com/catena/api"
	"example.com/catena/internal/check/knownbug"
)

func TestASaveOnASlowLinkDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	for name, open := range doors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
			n.slow.Store(true)
			n.wantOverdraft(ctx)
			if got := open(ctx, n.stub(nil), patientSave(sound, hugeSave)); got.GetApplied() == nil {
				t.Fatalf("the save got %v", got)
			}
		})
	}
}

// The batch is padded so that it overdraws from the start.
func TestAReadWhoseAnswerIsOnASlowLinkDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
	n.slow.Store(true)
	n.wantOverdraft(ctx)
	got, err := n.stub(nil).Batch(ctx, &api.Calls{Calls: []*api.Call{patientRead(sound, hugeSave), patientSave("", hugeSave)}})
	if err != nil || got.GetAnswers()[0].GetSnapshot() == nil {
		t.Fatalf("the read got %.300v, %v", got.GetAnswers()[0].GetFailure(), err)
	}
}

func TestASaveGivesWayOnceItHasCrossedASlowLinkToAStalledShard(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
	n.slow.Store(true)
	n.wantOverdraft(ctx)
	if got := doors["single"](ctx, n.stub(nil), patientSave(stalled, hugeSave)); !gaveWayAs(got, api.Outcome_UNKNOWN) || n.unanswered.Load() == 0 {
		t.Fatalf("the save got %v, and the shard has %d calls", got, n.unanswered.Load())
	}
}

func TestAttemptsThatAreRefusedAtTheEndOfASlowLinkAreNoProgress(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
	n.slow.Store(true)
	n.wantOverdraft(ctx)
	if got := doors["single"](ctx, n.stub(nil), patientSave(crowded, hugeSave)); got.GetFailure().GetReason() != api.Reason_OVERLOADED || n.refused.Load() > 3 {
		t.Fatalf("the save got %v after %d refusals", got, n.refused.Load())
	}
}

func TestOtherCallsOnTheirWayHideNoStall(t *testing.T) {
	t.Parallel()
	n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, 1)
	n.slow.Store(true)
	n.wantOverdraft(ctx)
	go func() { ended <- doors["single"](ctx, n.stub(nil), patientSave(stalled, hugeSave)) }()
	n.until("the shard has the save", func() bool { return n.unanswered.Load() > 0 })
	// The sound shard's saves keep the same connection moving.
	for stub := n.stub(nil); len(ended) == 0 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		_, _ = stub.Commit(ctx, save(sound, make([]byte, 4*slowPiece)))
	}
	if got := <-ended; !gaveWayAs(got, api.Outcome_UNKNOWN) {
		t.Fatalf("the save got %v", got)
	}
}

func TestOtherAnswersOnTheirWayHideNoStall(t *testing.T) {
	t.Parallel()
	n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answers, 1)
	n.slow.Store(true)
	n.wantOverdraft(ctx)
	go func() {
		got, _ := n.stub(nil).Batch(ctx, &api.Calls{Calls: []*api.Call{patientRead(stalled, 1), patientSave("", hugeSave)}})
		ended <- got
	}()
	n.until("the shard has the read", func() bool { return n.unanswered.Load() > 0 })
	// The sound shard's answers keep the same connection moving.
	for stub := n.stub(nil); len(ended) == 0 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		_, _ = stub.Read(ctx, patientRead(sound, 4*slowPiece).GetRead())
	}
	if got := (<-ended).GetAnswers(); len(got) == 0 || !gaveWayAs(got[0], api.Outcome_RETRYABLE) {
		t.Fatalf("the batch got %.300v", got)
	}
}

// The save arrives at once, and then takes as long as it would on slow links between the shard's members.
func TestASaveToAShardThatIsSlowToCommitDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
	n.wantOverdraft(ctx)
	_, err := n.stub(nil).Commit(ctx, save(late, make([]byte, hugeSave)))
	knownbug.MayShow(t, "a gateway takes a shard that needs over 2 s for a commit for stalled", err)
}
