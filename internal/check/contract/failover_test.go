package contract

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// A call that is sent again may come back as a replay, or as unknown if its answer is one that is not recorded.
// Its caller then sends it again too. All else must be as on a cluster without faults.
func TestScriptsAcrossChangesOfHead(t *testing.T) {
	const changes = 3
	c := testcluster.New(t, testcluster.Options{FirstPort: 22000, Settings: launch.Settings{Nodes: 5, Shards: 1}})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	head := func() *testcluster.Process {
		chain, err := c.Chain(ctx, 0)
		if err != nil {
			t.Fatal(err)
		}
		return chain[0]
	}
	// The callers' node is never stopped.
	gateway := c.Nodes()[0]
	if gateway == head() {
		gateway = c.Nodes()[1]
	}

	var ending atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer ending.Store(true)
	for door, call := range doors(gateway.Address) {
		for name, steps := range scripts() {
			callers.Go(func() {
				// One round of the greatest requests takes as long as many of the others.
				for round := 0; round == 0 || !ending.Load() && name != "limits"; round++ {
					if err := followThroughFaults(ctx, t, call, steps); err != nil {
						t.Errorf("%s/%s: %v", door, name, err)
						return
					}
				}
			})
		}
	}
	for range changes {
		old := head()
		if old == gateway {
			break
		}
		old.Pause()
		for head() == old {
			time.Sleep(10 * time.Millisecond)
		}
		old.Resume()
		if err := c.WaitWhole(ctx); err != nil {
			t.Fatal(err)
		}
	}
}

func followThroughFaults(ctx context.Context, t *testing.T, call caller, steps []step) error {
	partition := newPartition()
	for i, s := range steps {
		request := s.document(partition)
		reply, err := call(ctx, s.call, request)
		for err == nil && (outcomeIn(reply) == "UNKNOWN" || outcomeIn(reply) == "RETRYABLE") {
			reply, err = call(ctx, s.call, request)
		}
		want := strings.ReplaceAll(s.reply, `,"replay":null`, "")
		if err != nil || !contains(parse(t, reply), parse(t, []byte(want))) {
			return fmt.Errorf("step %d: %.300s\ngot  %.600s %w\nwant %.300s", i, s.request, reply, err, want)
		}
	}
	return nil
}

// The head has done the work, and waits for its chain for longer than a client puts up with silence.
func TestAFirstAttemptThatTakesLongIsNoReplay(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{FirstPort: 22000, Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService})
	chain, err := c.Chain(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	call := doors(chain[0].Address)["JSON"]
	if _, err := call(t.Context(), "commit", seed.document("p")); err != nil {
		t.Fatal(err)
	}
	chain[2].Pause()
	resumed := time.AfterFunc(3*time.Second, chain[2].Resume)
	defer resumed.Stop()
	reply, err := call(t.Context(), "commit", seed.document("p"))
	if err != nil || !contains(parse(t, reply), parse(t, []byte(`{"outcome":"APPLIED","replay":null}`))) {
		t.Fatalf("got %s, %v", reply, err)
	}
}
