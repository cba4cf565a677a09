package gateway

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/api"
)

// Each call to the sound partition is sent only once the last is answered, so the shard's line is often still.
func TestAHeldPartitionHoldsUpNoOtherOnAStream(t *testing.T) {
	t.Parallel()
	for name, othersCall := range map[string]bool{"alone": false, "while the shard answers others": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const size = 75_000
			n, ctx := newTestNode(t, floor), withinAMinute(t)
			go func() {
				for stub := n.stub(nil); othersCall && ctx.Err() == nil; time.Sleep(stalledAfter / 25) {
					_, _ = stub.Commit(ctx, save(sound, nil))
				}
			}()
			s, err := n.stub(nil).Stream(ctx)
			if err != nil {
				t.Fatal(err)
			}
			context.AfterFunc(ctx, func() { _, _ = s.CloseRequest(), s.CloseResponse() })
			// The saves would take the stream's share three times over.
			for round := range 3 * (5 * floor / 8) / (copies * size) {
				_ = s.Send(&api.Calls{Calls: []*api.Call{patientSave(held, size)}})
				_ = s.Send(&api.Calls{Calls: []*api.Call{patientSave(sound, 10)}})
				for applied := false; !applied; {
					got, err := s.Receive()
					if err != nil {
						t.Fatalf("call %d to the sound partition has no answer: %v", round, err)
					}
					for _, a := range got.GetAnswers() {
						if a.GetApplied() != nil {
							applied = true
						} else if a.GetIndex()%2 == 1 || a.GetFailure().GetOutcome() != api.Outcome_RETRYABLE {
							t.Fatalf("got %v", a)
						}
					}
				}
			}
			if n.memory.GatewayLarge.Reserved() > 2*(5*floor/8) {
				t.Fatalf("the stream holds %d bytes", n.memory.GatewayLarge.Reserved())
			}
		})
	}
}

func TestAHeldPartitionClosesItsShardToNoOther(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, 256<<10), withinAMinute(t)
	stub, ended := n.stub(nil), make(chan error, 100)
	// The partition's calls hold more than they leave free.
	for i := range int64(fewCalls) {
		go func() {
			_, err := stub.Commit(ctx, save(held, make([]byte, 40_000)))
			ended <- err
		}()
		n.until("the save waits", func() bool { return n.unanswered.Load() > i })
	}
	time.Sleep(2 * stalledAfter)
	if _, err := stub.Commit(ctx, save(held, make([]byte, 40_000))); err == nil || !strings.Contains(err.Error(), errShardFull.Error()) {
		t.Fatalf("a save to the held partition got %v", err)
	}
	if _, err := stub.Commit(ctx, save(sound, make([]byte, 40_000))); err != nil || len(ended) > 0 {
		t.Fatalf("a save to the sound partition got %v, and %d others have ended", err, len(ended))
	}
}

// keepAnswering has the first shard answer a small call again and again, and returns the longest time between two answers so far.
func (n *testNode) keepAnswering(ctx context.Context) (longestPause func() time.Duration) {
	var last moment
	var longest atomic.Int64
	last.note()
	go func() {
		for stub := n.stub(nil); ctx.Err() == nil; time.Sleep(stalledAfter / 25) {
			if _, err := stub.Commit(ctx, save(sound, nil)); err == nil {
				longest.Store(max(longest.Load(), int64(last.age())))
				last.note()
			}
		}
	}()
	return func() time.Duration { return max(time.Duration(longest.Load()), last.age()) }
}

func TestAHeldPartitionsSaveLeavesTheOverdraftToOthers(t *testing.T) {
	t.Parallel()
	for name, open := range doors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, 1)
			n.keepAnswering(ctx)
			go func() { ended <- open(ctx, n.stub(nil), patientSave(held, hugeSave)) }()
			n.until("the shard has the save", func() bool { return n.unanswered.Load() > 0 })
			if time.Sleep(stallTimeout + stalledAfter); len(ended) > 0 {
				t.Fatalf("a save that was in nobody's way got %v", <-ended)
			}
			if got := open(ctx, n.stub(nil), patientSave(sound, hugeSave)); got.GetApplied() == nil {
				t.Fatalf("a save to the sound partition got %v", got)
			}
			if got := <-ended; !gaveWayAs(got, api.Outcome_UNKNOWN) {
				t.Fatalf("a save that its shard has got %v", got)
			}
		})
	}
}

// A head keeps few large writes for a held partition, and turns the others away.
func TestASaveThatIsTurnedAwayAgainAndAgainGivesWayAsRetryable(t *testing.T) {
	t.Parallel()
	n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, 1)
	longestPause := n.keepAnswering(ctx)
	go func() { ended <- doors["single"](ctx, n.stub(nil), patientSave(crowded, hugeSave)) }()
	n.until("the shard has refused the save", func() bool { return n.refused.Load() > 0 })
	if got := doors["single"](ctx, n.stub(nil), patientSave(sound, hugeSave)); got.GetApplied() == nil {
		t.Fatalf("a save to the sound partition got %v", got)
	}
	if got := <-ended; !gaveWayAs(got, api.Outcome_RETRYABLE) && longestPause() < stallTimeout {
		t.Fatalf("the save got %v", got)
	}
}

func TestASaveInTheQueueOfAShardThatAnswersDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, 1)
	longestPause := n.keepAnswering(ctx)
	go func() { ended <- doors["single"](ctx, n.stub(nil), patientSave(queued, hugeSave)) }()
	n.until("the shard has the save", func() bool { return n.unanswered.Load() > 0 })
	n.wantOverdraft(ctx)
	if time.Sleep(2 * stallTimeout); len(ended) > 0 && longestPause() < stallTimeout {
		t.Fatalf("the save got %v", <-ended)
	}
}
