package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.com/catena/api"
	"example.com/catena/internal/base/knownbug"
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

// On a slow machine the shard may stand still for long enough that the save gives way.
func TestAHeldPartitionsSaveLeavesTheOverdraftToOthers(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
	go func() {
		for stub := n.stub(nil); ctx.Err() == nil; time.Sleep(stalledAfter / 25) {
			_, _ = stub.Commit(ctx, save(sound, nil))
		}
	}()
	go func() { _, _ = n.stub(nil).Commit(ctx, save(held, make([]byte, hugeSave))) }()
	n.until("the shard has the save", func() bool { return n.unanswered.Load() > 0 })
	_, err := n.stub(nil).Commit(ctx, save(sound, make([]byte, hugeSave)))
	knownbug.MayShow(t, "a held partition's calls keep the gateway's overdraft while their shard answers others", err)
}
